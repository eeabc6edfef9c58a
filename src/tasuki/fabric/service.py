"""A deployment's service: its ports on the fabric, its demand, and its other requirements."""

from dataclasses import dataclass

TAG_BYTES = 2
STOCK_TAG_BYTES = 14
"""Between stock switches the tag is a whole Ethernet header."""
NO_VNI = -1
MOST_PASSES = 16
_USUAL_PASSES = 2


@dataclass(frozen=True, slots=True)
class Port:
    """The CPU port is routed as any other is. It has `NO_VNI`, so no host can send on it."""

    port: int
    endpoint: str
    vni: int
    deliver_to: str | None = None

    @property
    def is_cpu(self) -> bool:
        return self.vni == NO_VNI


@dataclass(frozen=True, slots=True)
class Demand:
    from_port: int
    to_port: int
    pps: float
    packet_bytes: int
    fan_out: float = 1.0
    """How many packets each becomes. Room for them all is reserved along the whole route."""

    def mbps(self, added_bytes: int) -> float:
        """Return the load of its packets and their copies, with `added_bytes` added to each."""
        return self.pps * self.fan_out * (self.packet_bytes + added_bytes) * 8e-6


@dataclass(frozen=True, slots=True)
class Service:
    """All of a deployment but its name, program and entries."""

    ports: tuple[Port, ...]
    demand: tuple[Demand, ...] = ()
    max_hops: int | None = None
    copies: int = 2
    max_passes: int | None = None
    min_copies: int = 1
    stock: bool = False
    """Whether it runs on stock switches, where some promises are weaker."""
    max_metadata_bytes: int | None = None

    def budget_bytes(self, fabric_budget_bytes: int) -> int:
        """Return the most that may be added to one of its packets, tag included."""
        return min(fabric_budget_bytes, self.max_metadata_bytes or fabric_budget_bytes)

    @property
    def tag_bytes(self) -> int:
        return STOCK_TAG_BYTES if self.stock else TAG_BYTES

    @property
    def host_ports(self) -> tuple[Port, ...]:
        return tuple(port for port in self.ports if not port.is_cpu)

    @property
    def cpu_port(self) -> Port | None:
        """The port by which the program reaches its controller."""
        return next((port for port in self.ports if port.is_cpu), None)

    def passes(self, *, can_ask_for_more: bool, parses_clones_again: bool = False) -> int:
        """Return the most passes of a packet, given whether the program can ask for another pass.

        Where clones are parsed again, each pass but the first is followed by a pass for its clones.
        """
        own = (self.max_passes or _USUAL_PASSES) if can_ask_for_more else 1
        return 2 * own - 1 if parses_clones_again else own
