"""How full the fabric is, what would still fit, and what each large failure would cost."""

from typing import Literal

from tasuki.api.base import Document
from tasuki.api.fabric import Resource, Use


class ResourceCapacity(Use):
    """`used` is what the latest versions take of the switches. Tenants may grow by `left`."""

    charged: int
    """Each table and array, once for each copy that its deployment asks for."""
    held_back: int
    """The room that is reserved for maintenance and for a lost domain."""
    left: int


class DomainCapacity(Document):
    name: str
    switches: int
    idle_switches: int
    resources: dict[Resource, Use]


class TenantCapacity(Document):
    name: str | None
    """None for the operator's own deployments."""
    deployments: int
    used: dict[Resource, int]


class Loss(Document):
    """What the failure of one domain or machine would do. The lists name deployments."""

    kind: Literal["domain", "machine"]
    name: str
    switches: int
    ports_cut_off: tuple[str, ...]
    """The deployments with a port on a rack that would fail too."""
    stopped: tuple[str, ...]
    """The deployments with other flows that would have no backup route."""
    without_room: tuple[str, ...]
    """The deployments with a copy that no other switch has room for, unless other copies move."""


class Capacity(Document):
    """All of it is as it will be once the present rollouts have ended."""

    switches: int
    idle_switches: int
    """`switches` and `idle_switches` count only switches that have stages."""
    resources: dict[Resource, ResourceCapacity]
    domains: tuple[DomainCapacity, ...]
    tenants: tuple[TenantCapacity, ...]
    largest_segment: dict[Resource, int]
    """The most of each resource that two switches in service both have free."""
    largest_program: dict[Resource, int]
    """The most that a new program with two copies may need in all. A plan says whether one really fits."""
    losses: tuple[Loss, ...]
