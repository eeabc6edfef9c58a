"""The state machine that every node runs. It does no I/O, and reads a clock only for leases."""

from tasuki.forwarding.machine.checks import check_routes
from tasuki.forwarding.machine.core import Changed, NodeMachine, Notice
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, LinkOutbox, PacketBatch
from tasuki.forwarding.machine.registers import TrackedCells
from tasuki.forwarding.machine.sessions import HangUp, Invited
from tasuki.forwarding.machine.traffic import Delivery, Grown, MayGrow, Outgrown, Rewritten, TooBig

__all__ = [
    "NO_DEPLOYMENT",
    "Changed",
    "Delivery",
    "Grown",
    "HangUp",
    "Invited",
    "LinkOutbox",
    "MayGrow",
    "NodeMachine",
    "Notice",
    "Outgrown",
    "PacketBatch",
    "Rewritten",
    "TooBig",
    "TrackedCells",
    "check_routes",
]
