"""The room that tenants may not grow into, so that a drain or a lost domain has somewhere to move to.

A deployment is charged for each of its tables and arrays once for each of its `copies`. A table that the
compiler repeats, or a copy that the placer adds, is the system's own choice and costs the tenant nothing.
Only a new version is held to the reserve, and only in a resource of which it wants more than the last
version.
"""

from collections import Counter
from collections.abc import Iterable

from tasuki import p4
from tasuki.fabric import Fabric, Needs, Reason, StageUse, Switch, table_blocks
from tasuki.place.model import Chain
from tasuki.split.parsing import PREFIX

UNITS = ("table slots", "SRAM blocks", "TCAM blocks", "arrays")
"""The unit of each resource, in the order of `StageUse`."""

_MAINTENANCE_SHARE = 0.05
_LARGEST_USUAL_SHARE = 0.15


def total(parts: Iterable[StageUse]) -> StageUse:
    return StageUse(*map(sum, zip(*parts, strict=True)))


def capacity_of(switches: Iterable[Switch]) -> StageUse:
    counts = Counter(switch.model for switch in switches)
    return total(_times(count, model.totals) for model, count in counts.items())


def charge_of(chain: Chain) -> StageUse:
    """Return what a deployment counts for."""
    tables = {table.name: table for segment in chain.segments for table in segment.needs.tables}
    own = tuple(table for name, table in tables.items() if not name.startswith(PREFIX))
    arrays = tuple(array for segment in chain.segments for array in segment.needs.arrays)
    return _times(chain.service.copies, Needs(own, arrays).totals())


def held_back_share(fabric: Fabric) -> float:
    """Return the share of each resource that is held back.

    Unless the fabric says otherwise, that is the largest domain and a twentieth more, and 15% at most. A
    fabric whose largest domain alone has more than that cannot spare it, and holds nothing back.
    """
    if fabric.reserve_percent is not None:
        return fabric.reserve_percent / 100
    stages = Counter[str]()
    for switch in fabric.switches.values():
        stages[switch.domain] += switch.model.stages
    domain_share = max(stages.values()) / (stages.total() or 1)
    if domain_share > _LARGEST_USUAL_SHARE:
        return 0.0
    return min(domain_share + _MAINTENANCE_SHARE, _LARGEST_USUAL_SHARE)


def held_back(fabric: Fabric) -> StageUse:
    share = held_back_share(fabric)
    return StageUse(*(int(share * amount) for amount in capacity_of(fabric.switches.values())))


def growth_faults(
    capacity: StageUse, reserve: StageUse, *, wanted: StageUse, before: StageUse, others: StageUse
) -> tuple[Reason, ...]:
    """Say why a deployment's charge may not go from `before` to `wanted`, beside that of the `others`."""
    reasons = []
    for unit, limit, kept, needed, had, taken in zip(
        UNITS, capacity, reserve, wanted, before, others, strict=True
    ):
        available = max(had, limit - kept - taken)
        if kept and needed > available:
            message = (
                f"Its copies need {needed:,} {unit}, and {available:,} are left for it. A further {kept:,},"
                f" or {kept / limit:.0%} of the fabric's, are held back for maintenance and a lost domain."
            )
            remedy = "Shrink or delete tables, add switches, or lower the fabric's `reserve_percent`."
            reasons.append(Reason("reserve", message, needed, available, remedy=remedy))
    return tuple(reasons)


def memory_faults(program: p4.Program, copies: int, left: StageUse, capacity: StageUse) -> tuple[Reason, ...]:
    """Say why no split could fit what is `left`.

    A program that exceeds the whole `capacity` is left to the splitter's proof.
    """
    blocks = total(StageUse(0, *table_blocks(table, program)) for table in program.tables().values())
    reasons = []
    for unit, needed, available, limit in zip(UNITS, _times(copies, blocks), left, capacity, strict=True):
        if max(0, available) < needed <= limit:
            message = (
                f"Its copies need {needed:,} {unit}, and the other deployments leave {available:,} in all."
            )
            remedy = "Shrink the largest tables, or free or add switches."
            reasons.append(Reason("fabric_full", message, needed, available, remedy=remedy))
    return tuple(reasons)


def _times(count: int, amounts: StageUse) -> StageUse:
    return StageUse(*(count * amount for amount in amounts))
