"""Takes a large request apart without parsing it, and puts a large answer together.

An empty message is two bytes on the wire, and a hundred bytes once it is parsed. So 64 MiB parsed at once
could hold the leader for seconds, and take gigabytes. Instead its parts are found by their lengths, and each
is parsed when its turn comes, or in a worker.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from google.protobuf.message import Message
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.pacing import Pace
from tasuki.entries import MOST_UPDATES
from tasuki.entries._reading import cut_protobuf
from tasuki.p4runtime.values import WITH_LENGTH, field_head, invalid
from tasuki.wire.p4runtime import calls

LARGEST_PART_BYTES = 2 << 20
"""The most bytes of one update, or of one entity that a read asks for."""

_PARTS_IN_A_STEP = 5000
_VARINT = 0
_FIXED_BYTES = {1: 8, 5: 4}
_LONGEST_VARINT_BITS = 70

Request = TypeVar("Request", bound=Message)
Part = TypeVar("Part", bound=Message)


@dataclass(frozen=True, slots=True)
class Parts(Generic[Part]):
    """A batch's updates or entities, each parsed only when it is reached."""

    kind: type[Part]
    encoded: Sequence[bytes]

    def __post_init__(self) -> None:
        if max(map(len, self.encoded), default=0) > LARGEST_PART_BYTES:
            raise _too_much(f"One part of a batch may have {LARGEST_PART_BYTES >> 20} MiB.")

    def __len__(self) -> int:
        return len(self.encoded)

    def __iter__(self) -> Iterator[Part]:
        return (calls.parse(self.kind, each) for each in self.encoded)


async def take_apart(kind: type[Request], encoded: bytes, field: str) -> tuple[Request, list[bytes]]:
    """Parse all of a request but one field. Return that too, as the messages that it is given as."""
    wanted_tag = kind.DESCRIPTOR.fields_by_name[field].number << 3 | WITH_LENGTH
    rest, parts, at, pace = bytearray(), [], 0, Pace()
    while at < len(encoded):
        tag, content_at, end = _field_at(encoded, at)
        if tag == wanted_tag:
            parts.append(encoded[content_at:end])
        else:
            rest += encoded[at:end]
        if len(parts) > MOST_UPDATES:
            raise _too_much(f"A batch may have {MOST_UPDATES} {field}.")
        if len(rest) > calls.LARGEST_IN_A_STREAM_BYTES:
            raise _too_much(
                f"Beside its {field}, a request may have {calls.LARGEST_IN_A_STREAM_BYTES >> 10} KiB."
            )
        at = cut_protobuf(encoded, end, wanted_tag, min(_PARTS_IN_A_STEP, MOST_UPDATES - len(parts)), parts)
        await pace.step()
    return calls.parse(kind, bytes(rest)), parts


def as_field(kind: type[Message], field: str, encoded: bytes) -> bytes:
    """Encode a message that has just one field, given that field's encoded message."""
    return field_head(kind.DESCRIPTOR.fields_by_name[field].number, len(encoded)) + encoded


def _field_at(encoded: bytes, at: int) -> tuple[int, int, int]:
    """Return a field's tag, where its content begins, and where it ends."""
    tag, at = _varint_at(encoded, at)
    wire_type = tag & 7
    if wire_type == WITH_LENGTH:
        length, at = _varint_at(encoded, at)
    elif wire_type == _VARINT:
        length = _varint_at(encoded, at)[1] - at
    else:
        length = _FIXED_BYTES.get(wire_type, len(encoded))  # No message of P4Runtime has any other type.
    if at + length > len(encoded):
        raise _malformed()
    return tag, at, at + length


def _varint_at(encoded: bytes, at: int) -> tuple[int, int]:
    number = shift = 0
    while at < len(encoded) and shift < _LONGEST_VARINT_BITS:
        byte, at = encoded[at], at + 1
        number |= (byte & 0x7F) << shift
        if byte < 0x80:
            return number, at
        shift += 7
    raise _malformed()


def _malformed() -> GRPCError:
    return invalid("The message is not a protocol buffer.")


def _too_much(message: str) -> GRPCError:
    return GRPCError(Status.RESOURCE_EXHAUSTED, message)
