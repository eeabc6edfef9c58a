"""How a deployment is attached to the fabric, and what it expects of it."""

from dataclasses import dataclass

NO_VNI = -1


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


@dataclass(frozen=True, slots=True)
class Service:
    """All of a deployment but its name, program and entries."""

    ports: tuple[Port, ...]
    demand: tuple[Demand, ...] = ()
    max_hops: int | None = None
    copies: int = 2

    @property
    def host_ports(self) -> tuple[Port, ...]:
        return tuple(port for port in self.ports if not port.is_cpu)

    @property
    def cpu_port(self) -> Port | None:
        """The port by which the program reaches its controller."""
        return next((port for port in self.ports if port.is_cpu), None)
