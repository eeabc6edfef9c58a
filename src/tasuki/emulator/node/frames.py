"""The byte stream of a session: frames of a kind and a length."""

import struct

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding import Batch, Message
from tasuki.forwarding.packets import ORIGIN_BYTES, RECORD_HEADER

PACKETS, MESSAGE, PROBE, ALIVE = range(4)
_HEADER = struct.Struct("<BI")
_LENGTH_BYTES = RECORD_HEADER.size - TAG_BYTES
_LARGEST_FRAME_BYTES = 1 << 28

PROBE_FRAME, ALIVE_FRAME = _HEADER.pack(PROBE, 0), _HEADER.pack(ALIVE, 0)
_encode = msgspec.msgpack.Encoder().encode
_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def encode(items: list[Batch | Message]) -> tuple[bytes, int]:
    """The frames, and how many bytes a real link would carry for them: it needs no lengths."""
    parts: list[bytes] = []
    charged_bytes = 0
    for item in items:
        if isinstance(item, Batch):
            kind, body = PACKETS, item.records
            charged_bytes -= len(item.origins) // ORIGIN_BYTES * _LENGTH_BYTES
        else:
            kind, body = MESSAGE, _encode(item)
        parts += (_HEADER.pack(kind, len(body)), body)
        charged_bytes += len(body)
    return b"".join(parts), charged_bytes


def decode_message(body: memoryview) -> Message:
    try:
        return _decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"A neighbour sent a message that cannot be read: {error}.") from error


class FrameReader:
    def __init__(self) -> None:
        self._partial = bytearray()
        self._needed_bytes = 0

    def feed(self, data: memoryview) -> list[tuple[int, memoryview]]:
        """The frames that are now complete. They may be views of `data`."""
        if self._partial:
            self._partial += data
            if len(self._partial) < self._needed_bytes:
                return []
            data, self._partial = memoryview(self._partial), bytearray()
        frames, at, end = [], 0, len(data)
        while at < end:
            self._needed_bytes = _HEADER.size
            if end - at >= _HEADER.size:
                kind, length = _HEADER.unpack_from(data, at)
                if kind > ALIVE or length > _LARGEST_FRAME_BYTES:
                    raise InputError(f"A neighbour sent a frame of kind {kind} and {length} bytes.")
                self._needed_bytes += length
            if end - at < self._needed_bytes:
                self._partial += data[at:]
                break
            frames.append((kind, data[at + _HEADER.size : at + self._needed_bytes]))
            at += self._needed_bytes
        return frames
