"""Memory that the leader shares with one worker, for the messages of a job.

A socket takes 200 kB at a time, and each piece waits for a turn of the leader's event loop. An edit moves
4 MB. So only a message's length goes by the socket. A job's request lies at the start of the mailbox. The
worker reads all of it, and then writes its replies from the start again, one behind the other.
"""

import os
import socket
import weakref

_KEPT_BYTES = 2 << 20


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

    def put_request(self, request: memoryview) -> None:
        self._position = 0
        self.write(request)
        self._position = 0

    def take_request(self, length: int) -> bytes:
        self._position = 0
        request = self.read(length)
        self._position = 0
        return request

    def write(self, message: memoryview) -> None:
        while message:
            count = os.pwrite(self._descriptor, message, self._position)
            message, self._position = message[count:], self._position + count

    def read(self, length: int) -> bytes:
        pieces, end = [], self._position + length
        while piece := os.pread(self._descriptor, end - self._position, self._position):
            pieces.append(piece)
            self._position += len(piece)
        return b"".join(pieces)

    def shrink(self) -> None:
        """Give back the memory that a long message took."""
        os.ftruncate(self._descriptor, _KEPT_BYTES)
