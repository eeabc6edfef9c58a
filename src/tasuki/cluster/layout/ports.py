"""Loopback ports that stay a cluster's own, even while the process behind one is dead.

They lie outside the range that the kernel gives to outgoing connections. Clusters keep apart by
claiming blocks of them. A claim is a socket bound to an abstract name, so it holds across users, and
ends with its holder however that dies.
"""

import os
import socket
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tasuki.errors import UnavailableError

LOOPBACK = "127.0.0.1"
_BLOCK_PORTS = 32
_FIRST_BLOCK = 10240 // _BLOCK_PORTS


class PortClaims:
    def __init__(self) -> None:
        self._claims: dict[int, socket.socket] = {}
        self._free_ports = self._find_free_ports()

    def take(self, _machine: str = "") -> int:
        return take_first(self._free_ports)

    def reclaim(self, port: int) -> bool:
        """Take back a port of a cluster that was stopped. Say whether nothing else has taken it meanwhile."""
        block = port // _BLOCK_PORTS
        return (block in self._claims or self._claim(block)) and is_free(port, reusing=True)

    def close(self) -> None:
        for claim in self._claims.values():
            claim.close()

    def _find_free_ports(self) -> Iterator[int]:
        """Blocks are handed out in rotation, so that a stopped cluster finds its own free when it resumes."""
        cursor = Path(tempfile.gettempdir()) / f"tasuki-last-port-block-{os.getuid()}"
        last = 0
        with suppress(OSError, ValueError):
            last = int(cursor.readlink().name)
        for block in sorted(_usable_blocks(), key=lambda block: block <= last):
            if self._claim(block):
                with suppress(OSError):
                    cursor.unlink(missing_ok=True)
                    cursor.symlink_to(str(block))
                yield from filter(is_free, range(block * _BLOCK_PORTS, (block + 1) * _BLOCK_PORTS))

    def _claim(self, block: int) -> bool:
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0tasuki-ports-{block}")
        except OSError:
            claim.close()
            return False
        self._claims[block] = claim
        return True


def keep_from_other_users(host: str, port: int) -> socket.socket:
    """Return a socket that keeps a TCP port for this user's listeners, which must set SO_REUSEPORT.

    It does not listen itself, so connections are still refused while none of them does.
    """
    keeper = socket.socket()
    try:
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, True)
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)  # past connections that linger
        keeper.bind((host, port))
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, False)  # or anyone could do the same
    except OSError:
        keeper.close()
        raise
    return keeper


def _usable_blocks() -> list[int]:
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    blocks = range(_FIRST_BLOCK, 65536 // _BLOCK_PORTS)
    outside = [block for block in blocks if not low // _BLOCK_PORTS <= block <= high // _BLOCK_PORTS]
    return outside or list(blocks)  # some servers make every port ephemeral


def take_first(free_ports: Iterator[int]) -> int:
    if (port := next(free_ports, None)) is None:
        raise UnavailableError("This machine has too few free ports outside its ephemeral range.")
    return port


def is_free(port: int, host: str = LOOPBACK, *, reusing: bool = False) -> bool:
    """When `reusing`, connections that linger from the port's last listener are no obstacle."""
    try:
        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with socket.socket(socket.AF_INET, kind) as probe:
                probe.setsockopt(
                    socket.SOL_SOCKET, socket.SO_REUSEADDR, reusing and kind == socket.SOCK_STREAM
                )
                probe.bind((host, port))
    except OSError:
        return False
    return True
