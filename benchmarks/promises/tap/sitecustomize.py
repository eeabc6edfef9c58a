"""Python runs this at the start of each process of a tapped cluster. See `../sightings.py`."""

import mmap
import os
import re
import socket
import time
from collections.abc import Callable
from pathlib import Path

_SERIALS = re.compile(rb"oath.{4}(.{8})", re.DOTALL)  # `traffic.MARK`

with Path(os.environ["PROMISES_SIGHTINGS"]).open("r+b") as _file:
    _last_seen = memoryview(mmap.mmap(_file.fileno(), 0)).cast("d")


def _tapped(call: Callable[..., int]) -> Callable[..., int]:
    """The time is taken first, so that a process which stalls here makes no packet seem to live longer."""

    def tapped(connection: socket.socket, data: bytes, *options: int) -> int:
        now = time.time()
        size = call(connection, data, *options)
        serials = _SERIALS.findall(data, 0, size)
        # Only links are Unix sockets. A capture's copy of a packet goes by TCP, and is no sighting.
        if serials and connection.family == socket.AF_UNIX:
            for serial in map(int.from_bytes, serials):
                if serial < len(_last_seen):
                    _last_seen[serial] = now
        return size

    return tapped


socket.socket.send = _tapped(socket.socket.send)
socket.socket.recv_into = _tapped(socket.socket.recv_into)
