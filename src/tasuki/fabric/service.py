"""How a deployment is attached to the fabric, and what it expects of it."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Port:
    port: int
    endpoint: str
    vni: int
    deliver_to: str | None = None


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
