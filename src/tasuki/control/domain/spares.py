"""Keeps connections to nodes open across a change of leader, so the new leader needs no TLS handshakes.

Only the transport is kept. The old stream and calls are reset on it before the next bid is sent, so the node
sees them end first, as if the connection had closed.
"""

import asyncio

from tasuki.net.grpc_channel import NodeChannel
from tasuki.wire.directory import Address

_KEPT_FOR_S = 5.0


class SpareChannels:
    def __init__(self) -> None:
        self._kept: dict[Address, tuple[NodeChannel, asyncio.TimerHandle]] = {}
        self._is_closed = False

    def keep(self, address: Address, channel: NodeChannel) -> None:
        self._drop(address)
        if self._is_closed:
            channel.close()
        else:
            expiry = asyncio.get_running_loop().call_later(_KEPT_FOR_S, self._drop, address)
            self._kept[address] = channel, expiry

    def take(self, address: Address) -> NodeChannel | None:
        """A channel whose path has failed is closed, and so dials afresh: TCP may be slow to try again."""
        if address not in self._kept:
            return None
        channel, expiry = self._kept.pop(address)
        expiry.cancel()
        if channel.has_no_path:
            channel.close()
        return channel

    def close(self) -> None:
        self._is_closed = True
        for address in list(self._kept):
            self._drop(address)

    def _drop(self, address: Address) -> None:
        if channel := self.take(address):
            channel.close()
