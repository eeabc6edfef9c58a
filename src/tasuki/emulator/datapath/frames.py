"""The byte stream of a session: frames of a kind and a length."""

import struct
from collections.abc import Sequence

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding import Message, PacketBatch
from tasuki.forwarding.messages import CellsReceipt, CellsUpdate, CellWrites, Goodbye, LeaseProbe, LeaseReply
from tasuki.forwarding.packets import ORIGIN_BYTES, RECORD_HEADER
from tasuki.forwarding.terms import Stamp

PACKETS, MESSAGE, PROBE, ALIVE, STREAM, LEASE, IN_RING = range(7)
"""A `STREAM` frame has `CellWrites` or a `CellsReceipt`.

Packets may overtake it, and a datapath may serve it.
The same goes for a `LEASE` frame, which has a `LeaseProbe` or a `LeaseReply`.

An `IN_RING` frame says where packets are in the link's ring. Only a receiver that has taken a ring gets one.
"""
FENCED = b"\xfffenced"
"""The last bytes of a session that is ended because the neighbour was silent. No frame begins with them."""

HEADER = struct.Struct("<BI")
STREAM_HEAD = struct.Struct("<HQ??")
"""The tag, the generation, whether it goes back, and whether it is a receipt."""
LEASE_HEAD = struct.Struct("<QHHdQH??")
"""The generation, the lane, the time, the weight, the tag, whether it is a reply, and its last field.

The way back follows, with two bytes for each link.
"""
URGENCY_UNIT = 1 << 13
"""The top bits of a group say how far its lane is behind. Only datapaths use them: see native/leases.c."""
LENGTH_BYTES = RECORD_HEADER.size - TAG_BYTES
_LARGEST_FRAME_BYTES = 1 << 28


class Challenge(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Asks the neighbour to prove again that it knows the cluster's secret."""

    nonce: bytes


class Proof(msgspec.Struct, frozen=True, array_like=True, tag=True):
    proof: bytes


SessionMessage = Goodbye | Challenge | Proof
"""These are for the links, and no forwarding machine sees them."""

PROBE_FRAME, ALIVE_FRAME = HEADER.pack(PROBE, 0), HEADER.pack(ALIVE, 0)
_encode = msgspec.msgpack.Encoder().encode
_decoder: msgspec.msgpack.Decoder[Message | SessionMessage] = msgspec.msgpack.Decoder(
    Message | SessionMessage
)
decode_updates = msgspec.msgpack.Decoder(tuple[CellsUpdate, ...]).decode
_decode_receipt = msgspec.msgpack.Decoder(tuple[Stamp, float]).decode


def encode(items: Sequence[PacketBatch | Message | SessionMessage]) -> tuple[bytes, int]:
    """The frames, and how many bytes a real link would carry for them: it needs no lengths."""
    parts: list[bytes] = []
    charged_bytes = 0
    for item in items:
        if isinstance(item, PacketBatch):
            kind, body = PACKETS, item.records
            charged_bytes -= len(item.origins) // ORIGIN_BYTES * LENGTH_BYTES
        elif isinstance(item, CellWrites | CellsReceipt):
            head = STREAM_HEAD.pack(item.tag, item.generation, item.goes_back, isinstance(item, CellsReceipt))
            rest = item.updates if isinstance(item, CellWrites) else (item.stamp, item.bytes_per_s)
            kind, body = STREAM, head + _encode(rest)
        elif isinstance(item, LeaseProbe | LeaseReply):
            kind, body = LEASE, _encode_lease(item)
        else:
            kind, body = MESSAGE, _encode(item)
        parts += (HEADER.pack(kind, len(body)), body)
        charged_bytes += len(body)
    return b"".join(parts), charged_bytes


def _encode_lease(item: LeaseProbe | LeaseReply) -> bytes:
    own = (0, True, item.is_granted) if isinstance(item, LeaseReply) else (item.tag, False, item.ends_here)
    head = LEASE_HEAD.pack(item.generation, item.ingress_tag, item.group, item.sent_s, item.weight, *own)
    return head + struct.pack(f"<{len(item.way_back)}H", *item.way_back)


def decode_lease(body: bytes) -> LeaseProbe | LeaseReply:
    try:
        generation, ingress_tag, group, sent_s, weight, tag, is_reply, last = LEASE_HEAD.unpack_from(body)
        way_back = tuple(link for (link,) in struct.iter_unpack("<H", body[LEASE_HEAD.size :]))
    except struct.error as error:
        raise InputError(f"A neighbour sent a probe or an answer that cannot be read: {error}.") from error
    about = generation, ingress_tag, group % URGENCY_UNIT, sent_s, weight, way_back
    return LeaseReply(*about, last) if is_reply else LeaseProbe(*about, tag, last)


def decode_message(body: bytes) -> Message | SessionMessage:
    try:
        return _decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"A neighbour sent a message that cannot be read: {error}.") from error


def decode_stream(body: bytes) -> CellWrites | CellsReceipt:
    try:
        tag, generation, goes_back, is_receipt = STREAM_HEAD.unpack_from(body)
        rest = memoryview(body)[STREAM_HEAD.size :]
        if is_receipt:
            return CellsReceipt(tag, generation, goes_back, *_decode_receipt(rest))
        return CellWrites(tag, generation, goes_back, decode_updates(rest))
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"A neighbour sent writes or a receipt that cannot be read: {error}.") from error


def split_frame(stream: bytearray) -> tuple[int, bytes | None]:
    """Returns the first frame's kind, and its body unless that is cut short. Its header must be whole."""
    kind, length = HEADER.unpack_from(stream)
    if kind > LEASE or length > _LARGEST_FRAME_BYTES:
        raise InputError(f"A neighbour sent a frame of kind {kind} and {length} bytes.")
    end = HEADER.size + length
    return kind, bytes(stream[HEADER.size : end]) if end <= len(stream) else None
