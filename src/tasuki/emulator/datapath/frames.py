"""The byte stream of a session: frames of a kind and a length."""

import struct
from collections.abc import Sequence

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding import Batch, Message
from tasuki.forwarding.messages import Goodbye, Update, Writes
from tasuki.forwarding.packets import ORIGIN_BYTES, RECORD_HEADER

PACKETS, MESSAGE, PROBE, ALIVE, WRITES = range(5)
"""`WRITES` is a message too, but packets may overtake it. It starts with its tag, which each hop swaps."""
FENCED = b"\xfffenced"
"""The last bytes of a session that is ended because the neighbour was silent. No frame begins so."""

HEADER = struct.Struct("<BI")
TAG = struct.Struct("<H")
LENGTH_BYTES = RECORD_HEADER.size - TAG_BYTES
_LARGEST_FRAME_BYTES = 1 << 28

PROBE_FRAME, ALIVE_FRAME = HEADER.pack(PROBE, 0), HEADER.pack(ALIVE, 0)
_encode = msgspec.msgpack.Encoder().encode
_decoder: msgspec.msgpack.Decoder[Message | Goodbye] = msgspec.msgpack.Decoder(Message | Goodbye)
_writes_decoder = msgspec.msgpack.Decoder(tuple[int, bool, tuple[Update, ...]])


def encode(items: Sequence[Batch | Message | Goodbye]) -> tuple[bytes, int]:
    """The frames, and how many bytes a real link would carry for them: it needs no lengths."""
    parts: list[bytes] = []
    charged_bytes = 0
    for item in items:
        if isinstance(item, Batch):
            kind, body = PACKETS, item.records
            charged_bytes -= len(item.origins) // ORIGIN_BYTES * LENGTH_BYTES
        elif isinstance(item, Writes) and not item.goes_back:
            tag, *rest = msgspec.structs.astuple(item)
            kind, body = WRITES, TAG.pack(tag) + _encode(rest)
        else:
            kind, body = MESSAGE, _encode(item)
        parts += (HEADER.pack(kind, len(body)), body)
        charged_bytes += len(body)
    return b"".join(parts), charged_bytes


def decode_message(body: bytes) -> Message | Goodbye:
    try:
        return _decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"A neighbour sent a message that cannot be read: {error}.") from error


def decode_writes(body: bytes) -> Writes:
    try:
        return Writes(TAG.unpack_from(body)[0], *_writes_decoder.decode(memoryview(body)[TAG.size :]))
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"A neighbour sent register writes that cannot be read: {error}.") from error


def split_frame(stream: bytearray) -> tuple[int, bytes | None]:
    """Returns the first frame's kind, and its body unless that is cut short. Its header must be whole."""
    kind, length = HEADER.unpack_from(stream)
    if kind > WRITES or length > _LARGEST_FRAME_BYTES:
        raise InputError(f"A neighbour sent a frame of kind {kind} and {length} bytes.")
    end = HEADER.size + length
    return kind, bytes(stream[HEADER.size : end]) if end <= len(stream) else None
