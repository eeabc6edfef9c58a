"""What the packet loop has put out for hosts and controllers, and not for a neighbour."""

from dataclasses import dataclass

from tasuki.fabric import Port
from tasuki.forwarding.cpu_port import PacketsIn
from tasuki.forwarding.node import NodeRoutes


@dataclass(frozen=True, slots=True)
class Delivery:
    """Frames, as records, that leave the fabric by a port."""

    port: Port
    records: bytes
    deployment: str
    count: int


@dataclass(frozen=True, slots=True)
class TooBig:
    """Frames, as records, that a port's host sent and that should be answered with ICMP."""

    port: Port
    records: bytes
    tenant_mtu_bytes: int


@dataclass(frozen=True, slots=True)
class MayGrow:
    """Copies of frames that have entered by a port, and that their program could make too large."""

    port: Port
    records: bytes
    packets: int


@dataclass(frozen=True, slots=True)
class Rewritten:
    """Traces of frames that have left a step so large that a later one could make them too large."""

    deployment: str
    step: int
    records: bytes
    packets: int


@dataclass(frozen=True, slots=True)
class Outgrown:
    """Packets that had waited here. Any over `most_bytes` are too large for the link that they have got."""

    routes: NodeRoutes
    records: bytes
    most_bytes: int


@dataclass(frozen=True, slots=True)
class Grown:
    """Traces of frames that a step has made too large for their link: counted, and yet to be answered."""

    routes: NodeRoutes
    step: int
    records: bytes


ForHosts = Delivery | TooBig | MayGrow | Rewritten | Grown | Outgrown | PacketsIn
