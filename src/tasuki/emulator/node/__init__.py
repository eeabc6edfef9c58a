"""The data plane of one switch or endpoint: the forwarding machine, joined to sockets and a clock."""

from tasuki.emulator.node.capacity import CATCH_UP_S, EXACT_CATCH_UP_S
from tasuki.emulator.node.core import Node
from tasuki.emulator.node.link import FENCE_S

__all__ = ["CATCH_UP_S", "EXACT_CATCH_UP_S", "FENCE_S", "Node"]
