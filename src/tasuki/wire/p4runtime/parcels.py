"""Delivers packet-ins and digests from a leader to a relay exactly once, across changes of leader.

Messages travel in *parcels*, each with the positions in the nodes' queues that it reaches. A relay takes a
parcel whole or not at all, and acknowledges the positions once it has passed the messages on. It begins every
stream by acknowledging all that it has taken, so the next leader goes on from there.

Acknowledgements are also flow control. A leader sends no parcel while `WINDOW_BYTES` are unacknowledged, so
a relay can read on however slow its controller is, and packet-outs' confirmations wait behind nothing.
"""

from collections.abc import Mapping, MutableMapping, Sequence
from typing import Annotated

import msgspec
from cachetools import LRUCache
from finsy.proto import p4r

from tasuki.p4runtime.values import invalid

_PARCEL, _ACKNOWLEDGEMENT = "tasuki/parcel", "tasuki/positions"
WINDOW_BYTES = 1 << 20
_BYTES_TO_HOLD_A_PARCEL = 512
_MOST_POSITIONS = 1024

Positions = Mapping[str, int]
"""For each kind of message in each queue, the number of the last one that a controller has."""

_Acknowledged = dict[Annotated[str, msgspec.Meta(max_length=32)], Annotated[int, msgspec.Meta(ge=0)]]


def new_positions() -> MutableMapping[str, int]:
    """Return an empty LRU map of positions, which forgets the queues that have long been silent."""
    return LRUCache(_MOST_POSITIONS)


def advance(known: MutableMapping[str, int], reached: Positions) -> None:
    for key, number in reached.items():
        known[key] = max(number, known.get(key, 0))


def held_bytes(responses: Sequence[bytes]) -> int:
    """Say how much of the window a parcel with these messages takes."""
    return _BYTES_TO_HOLD_A_PARCEL + sum(map(len, responses))


def parcel(responses: Sequence[bytes], reached: Positions) -> p4r.StreamMessageResponse:
    message = p4r.StreamMessageResponse()
    message.other.type_url, message.other.value = _PARCEL, msgspec.msgpack.encode((responses, reached))
    return message


def parcel_in(response: p4r.StreamMessageResponse) -> tuple[list[bytes], Positions] | None:
    """Return the encoded messages and the positions in a `parcel`, or None for any other message."""
    if response.other.type_url != _PARCEL:
        return None
    return msgspec.msgpack.decode(response.other.value, type=tuple[list[bytes], dict[str, int]])


def acknowledgement(reached: Positions) -> bytes:
    request = p4r.StreamMessageRequest()
    request.other.type_url, request.other.value = _ACKNOWLEDGEMENT, msgspec.msgpack.encode(dict(reached))
    return bytes(request.SerializeToString())


def acknowledged_in(request: p4r.StreamMessageRequest) -> Positions | None:
    """Return the positions in an `acknowledgement`, or None for any other message."""
    if request.other.type_url != _ACKNOWLEDGEMENT:
        return None
    try:
        return msgspec.msgpack.decode(request.other.value, type=_Acknowledged)
    except msgspec.DecodeError as error:
        raise invalid(f"The positions are malformed: {error}.") from None
