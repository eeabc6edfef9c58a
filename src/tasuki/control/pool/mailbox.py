"""Memory that the leader shares with one worker, for the messages of a job.

A socket takes 200 kB at a time, and each piece waits for a turn of the leader's event loop. An edit moves
4 MB. So only a message's length goes by the socket. A job's request lies at the start of the mailbox. The
worker reads all of it, and then writes its replies from the start again, one behind the other.
"""

import os
import pickle
import socket
import weakref
from multiprocessing.reduction import ForkingPickler

KEPT_BYTES = 4 << 20


class Pickled(list[bytes]):
    """A message in pieces. Its long strings of bytes are among them as they are, and are not copied."""

    def __init__(self, message: object) -> None:
        ForkingPickler(self, pickle.HIGHEST_PROTOCOL).dump(message)
        self.size_bytes = sum(map(len, self))

    def write(self, piece: bytes) -> None:
        self.append(bytes(piece))  # This copies only a buffer that could change.


class Mailbox:
    """One process's end of the shared memory."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._position = descriptor, 0
        weakref.finalize(self, os.close, descriptor)

    @classmethod
    def shared_through(cls, sock: socket.socket) -> "Mailbox":
        mailbox = cls(os.memfd_create("tasuki-worker"))
        socket.send_fds(sock, [b"."], [mailbox._descriptor])
        return mailbox

    @classmethod
    def received_through(cls, sock: socket.socket) -> "Mailbox":
        return cls(socket.recv_fds(sock, 1, 1)[1][0])

    def rewind(self) -> None:
        self._position = 0

    def write(self, message: Pickled) -> None:
        for piece in message:
            written = 0
            while written < len(piece):
                written += os.pwrite(self._descriptor, memoryview(piece)[written:], self._position + written)
            self._position += written

    def load(self) -> object:
        """Unpickle the next message. Its long strings of bytes are read straight into their objects."""
        return pickle.load(self)

    def shrink(self) -> None:
        """Give back the memory that a long message took."""
        os.ftruncate(self._descriptor, KEPT_BYTES)

    # What `pickle` asks of a file

    def read(self, size_bytes: int) -> bytes:
        content = os.pread(self._descriptor, size_bytes, self._position)
        self._position += len(content)
        return content

    def readinto(self, buffer: memoryview) -> int:
        filled = 0
        while count := os.preadv(self._descriptor, [buffer[filled:]], self._position + filled):
            filled += count
        self._position += filled
        return filled

    def readline(self) -> bytes:
        raise pickle.UnpicklingError("A message is in a binary protocol, and has no lines.")
