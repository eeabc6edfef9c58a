"""What a family of programs is asked for, and what it gives."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from random import Random

from tasuki import p4
from tasuki.fabric import Fabric, Service
from tasuki.workload.vectors import Packet

SHARE_OF_ENTRY_EDITS = 0.5


@dataclass(frozen=True, slots=True)
class FamilyTenant:
    """A tenant that wants a program of about `tables` tables.

    `edits` are the positions of its edits among all tenants'.

    `route` is the switches along which its demand is known to be served, where a family has planted any.
    A tenant that `reworks` its program also renames tables, reorders them, or writes it anew.
    """

    name: str
    service: Service
    tables: int
    edits: tuple[int, ...]
    seed: int
    route: tuple[str, ...] = ()
    reworks: bool = False


@dataclass(frozen=True, slots=True)
class FamilyVersion:
    """One version of a tenant's deployment. All versions have the same `packets`.

    `files` go beside the program, by their suffix. One with the suffix `.json` is the program itself.
    """

    program: p4.Program
    entries: p4.Entries
    packets: Sequence[Packet]
    counter_at: int | None = None
    files: Mapping[str, bytes] = field(default_factory=dict)


def _as_drawn(tenants: Sequence[FamilyTenant], _: Fabric) -> Sequence[FamilyTenant]:
    return tenants


@dataclass(frozen=True, slots=True)
class Family:
    """`versions` yields a tenant's first version, and then edits without end.

    An edit of entries alone yields the very same program object. `attach` may first change how the tenants
    are attached to the fabric.
    """

    versions: Callable[[FamilyTenant, Fabric, Random], Iterator[FamilyVersion]]
    attach: Callable[[Sequence[FamilyTenant], Fabric], Sequence[FamilyTenant]] = _as_drawn
    needs_p4c: bool = False
