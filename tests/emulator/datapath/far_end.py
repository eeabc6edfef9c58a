"""A neighbour's end of a link with shared rings, as engine/native/shared_rings.h lays them out.

A test writes and reads frames as on a plain socket. Whole frames of packets travel in the rings.
"""

import contextlib
import fcntl
import mmap
import os
import socket
import struct

from tasuki.emulator.datapath import frames

HEADER_BYTES, RING_BYTES = 64 << 10, 32 << 20
GIVEN_BYTES, TAIL, IS_MAPPED = range(3)
PLACE = struct.Struct("=QI")

uses_rings = False
"""conftest.py runs each test of this folder with both values."""


def place_frame(position, length):
    return frames.HEADER.pack(frames.IN_RING, PLACE.size) + PLACE.pack(position, length)


def offer(sock, *, size_bytes=HEADER_BYTES + RING_BYTES, seals=fcntl.F_SEAL_SHRINK):
    with os.fdopen(os.memfd_create("test-ring", os.MFD_ALLOW_SEALING), "r+b") as file:
        file.truncate(size_bytes)
        fcntl.fcntl(file, fcntl.F_ADD_SEALS, seals)
        socket.send_fds(sock, [frames.ALIVE_FRAME], [file.fileno()])
        return Ring(file.fileno())


class Ring:
    def __init__(self, descriptor):
        self.file = os.fdopen(os.dup(descriptor), "r+b")
        memory = memoryview(mmap.mmap(descriptor, 0))
        self.words, self.bytes = memory[:HEADER_BYTES].cast("Q"), memory[HEADER_BYTES:]

    @property
    def resident_bytes(self):
        return os.fstat(self.file.fileno()).st_blocks * 512


class RingEnd:
    """It offers its ring at once, so the datapath must be polled before any frame is sent."""

    def __init__(self, sock):
        self._socket, self.outward, self.inward = sock, offer(sock), None
        self._head = self.batches_in_ring = 0
        self._unparsed, self._parsed = bytearray(), bytearray()

    def __getattr__(self, name):
        return getattr(self._socket, name)

    def close(self):
        self._socket.close()
        for ring in filter(None, (self.outward, self.inward)):
            ring.file.close()

    def sendall(self, data):
        """Data that is not just whole frames is sent as it is."""
        parts, rest = [], bytes(data)
        while len(rest) >= frames.HEADER.size:
            kind, length = frames.HEADER.unpack_from(rest)
            parts.append((kind, length, rest[frames.HEADER.size : frames.HEADER.size + length]))
            rest = rest[frames.HEADER.size + length :]
        if rest or any(length != len(body) for _, length, body in parts):
            self._socket.sendall(data)
        else:
            self._socket.sendall(b"".join(self._frame(kind, body) for kind, _, body in parts))

    def _frame(self, kind, body):
        position = self._head
        if position % RING_BYTES + len(body) > RING_BYTES:
            position += -position % RING_BYTES
        if kind != frames.PACKETS or position + len(body) > self.outward.words[TAIL] + RING_BYTES:
            return frames.HEADER.pack(kind, len(body)) + body
        start, self._head = position % RING_BYTES, position + len(body)
        self.outward.bytes[start : start + len(body)] = body
        self.outward.words[GIVEN_BYTES] += len(body)
        return place_frame(position, len(body))

    def recv(self, most_bytes):
        while not self._parsed:
            data, descriptors, _, _ = socket.recv_fds(self._socket, 1 << 20, 1)
            if not data:
                return b""
            for descriptor in descriptors:
                self.inward, data = Ring(descriptor), data.removesuffix(frames.ALIVE_FRAME)
                self.inward.words[IS_MAPPED] = 1
                os.close(descriptor)
            self._unparsed += data
            self._parse()
        data, self._parsed = bytes(self._parsed[:most_bytes]), self._parsed[most_bytes:]
        return data

    def _parse(self):
        with contextlib.suppress(struct.error):
            while True:
                kind, length = frames.HEADER.unpack_from(self._unparsed)
                (body,) = struct.unpack_from(f"{length}s", self._unparsed, frames.HEADER.size)
                del self._unparsed[: frames.HEADER.size + length]
                if kind == frames.IN_RING:
                    position, length = PLACE.unpack(body)
                    kind, body = frames.PACKETS, bytes(self.inward.bytes[position % RING_BYTES :][:length])
                    self.inward.words[TAIL] = position + length
                    self.batches_in_ring += 1
                self._parsed += frames.HEADER.pack(kind, length) + body
