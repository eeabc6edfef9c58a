"""Notices from a node that cannot keep up, to the endpoints at which its packets enter.

A notice is one datagram, sent straight to the port number of the endpoint's links. It does not travel back
along the routes, where it would wait in the very queues that it tells of. One that is lost is followed by
another, and a wrong one can only make an endpoint shed packets, which it counts.
"""

import contextlib
import functools
import socket
import struct
import time
from collections.abc import Sequence

from tasuki.forwarding import NodeRoutes
from tasuki.wire.directory import Directory
from tasuki.wire.keyring import PROOF_BYTES

# When it was sent, by the wall clock, and how long the queue had stood. The deployment follows.
_NOTICE = struct.Struct("!dd")
_LARGEST_DATAGRAM_BYTES = 1024
# An older notice is taken for a replay. This leaves room for clocks that differ.
_GOOD_FOR_S = 10.0
_MOST_AT_ONCE = 1024


def heaviest(arrivals: Sequence[tuple[NodeRoutes, int]]) -> list[NodeRoutes]:
    """Returns the generations that bring a node at least half of an equal share of its packets."""
    total = sum(packets for _, packets in arrivals)
    return [routes for routes, packets in arrivals if 2 * packets * len(arrivals) >= total]


def send_notices(directory: Directory, generations: Sequence[NodeRoutes], stood_s: float) -> None:
    for routes in generations:
        notice = _NOTICE.pack(time.time(), stood_s) + routes.deployment.encode()
        datagram = directory.keyring.prove(b"overload", notice) + notice
        for endpoint in filter(directory.nodes.__contains__, routes.ingresses):
            address = directory.nodes[endpoint].link
            with contextlib.suppress(OSError):
                _sender(address.family).sendto(datagram, (address.host, address.port))


class NoticeListener:
    """An endpoint's side. Notices wait in its socket until they are taken."""

    def __init__(self, endpoint: str, directory: Directory) -> None:
        self._directory = directory
        address = directory.nodes[endpoint].link
        self.socket = _new_socket(address.family)
        self.socket.bind((address.host, address.port))

    def take(self) -> dict[str, float]:
        """Returns the deployments that are to slow down, each with the longest that a queue has stood."""
        notices: dict[str, float] = {}
        with contextlib.suppress(OSError):
            for _ in range(_MOST_AT_ONCE):
                datagram = self.socket.recv(_LARGEST_DATAGRAM_BYTES)
                notice = datagram[PROOF_BYTES:]
                if not self._directory.keyring.accepts(datagram[:PROOF_BYTES], b"overload", notice):
                    continue
                sent_at, stood_s = _NOTICE.unpack_from(notice)
                deployment = notice[_NOTICE.size :].decode()
                if abs(time.time() - sent_at) < _GOOD_FOR_S:
                    notices[deployment] = max(stood_s, notices.get(deployment, 0))
        return notices


@functools.cache
def _sender(family: socket.AddressFamily) -> socket.socket:
    return _new_socket(family)


def _new_socket(family: socket.AddressFamily) -> socket.socket:
    return socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
