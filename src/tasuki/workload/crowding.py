"""Draws tenants until they fill a share of the fabric's SRAM, and edits by which they swell and shrink.

Every version is placed by `greedy.py` as it is drawn, and is left out if that finds no room. Now and then an
edit asks for more SRAM than the others leave in the whole fabric, and so must be refused.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from random import Random

from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import Fabric, needs_of
from tasuki.place import Network, Placed, first_limits
from tasuki.workload.families import Family, FamilyTenant, FamilyVersion
from tasuki.workload.greedy import GreedyPlacer
from tasuki.workload.sizing import Sizes, Sizing, draw_sizes, handed_down, redraw_sizes, resized, spread_over

_SWING = 0.01
"""Edits keep the fabric within about this share of all SRAM below the fill."""

_MOST_MISSES = 30
_ONE_IMPOSSIBLE_IN = 25
_BEYOND_ALL_ROOM = 1.25
_UNEVENNESS = 0.6


@dataclass(frozen=True, slots=True)
class Sized:
    """One file of a tenant: its family's version of this `number`, with other sizes.

    It has a `witness`, or else the reason why it cannot fit.
    """

    number: int
    sizes: Sizes
    witness: Placed | str


@dataclass(slots=True)
class _Resident:
    tenant: FamilyTenant
    upcoming: Iterator[FamilyVersion]
    program: p4.Program
    sizes: Sizes
    number: int = 0
    blocks: int = 0
    files: list[Sized] = field(default_factory=list)


def crowd(
    fabric: Fabric,
    fill: float,
    sizing: Sizing,
    edits: int,
    family: Family,
    draw_tenant: Callable[[int], FamilyTenant],
    random: Random,
) -> dict[FamilyTenant, list[Sized]]:
    """Return each tenant with its files. `draw_tenant` is given the number of tenants so far."""
    crowding = _Crowding(fabric, fill, family, random)
    crowding.fill_up(draw_tenant, sizing)
    for place in range(1, edits + 1):
        crowding.edit(place)
    return {resident.tenant: resident.files for resident in crowding.residents}


class _Crowding:
    def __init__(self, fabric: Fabric, fill: float, family: Family, random: Random) -> None:
        self._fabric, self._fill, self._family, self._random = fabric, fill, family, random
        self._network = Network(fabric)
        self._placer = GreedyPlacer(fabric, random)
        self._all_blocks = sum(s.model.totals.sram_blocks for s in fabric.switches.values())
        self.residents: list[_Resident] = []

    def fill_up(self, draw_tenant: Callable[[int], FamilyTenant], sizing: Sizing) -> None:
        misses = 0
        while misses < _MOST_MISSES and self._share() < self._fill - _SWING / 2:
            tenant = draw_tenant(len(self.residents))
            upcoming = self._family.versions(tenant, self._fabric, Random(tenant.seed))
            program, model = next(upcoming).program, first_limits(self._network, tenant.service).model
            resident = _Resident(tenant, upcoming, program, draw_sizes(program, model, sizing, self._random))
            if self._admit(resident, program, resident.sizes):
                self.residents.append(resident)
            else:
                misses += 1
        largest = max((resident.blocks for resident in self.residents), default=0) / self._all_blocks
        if self._share() + largest < self._fill:
            raise InputError(f"This family's programs could fill only {self._share():.0%} of the fabric.")

    def edit(self, place: int) -> None:
        """Give some tenant the edit that comes at this place among all. The first tenants edit most."""
        weights = [(1 + rank) ** -_UNEVENNESS for rank in range(len(self.residents))]
        for resident in self._random.choices(self.residents, weights, k=_MOST_MISSES):
            if place % _ONE_IMPOSSIBLE_IN == 0:
                resident.files.append(self._impossible(resident))
            elif not self._edit(resident):
                continue
            resident.tenant = replace(resident.tenant, edits=(*resident.tenant.edits, place))
            return
        raise InputError(f"No room was found for edit {place}. Fill the fabric less.")

    def _edit(self, resident: _Resident) -> bool:
        program, sizes = next(resident.upcoming).program, resident.sizes
        resident.number += 1
        if program is not resident.program:
            swells = self._random.uniform(0, _SWING) < self._fill - self._share()
            model = first_limits(self._network, resident.tenant.service).model
            if resident.tenant.reworks:
                sizes = handed_down(sizes, program)
            sizes = redraw_sizes(sizes, model, self._random, swells=swells)
        return self._admit(resident, program, sizes)

    def _admit(self, resident: _Resident, program: p4.Program, sizes: Sizes) -> bool:
        tenant, sized = resident.tenant, resized(program, sizes)
        blocks = tenant.service.copies * needs_of(sized).totals().sram_blocks
        if self._share() + (blocks - resident.blocks) / self._all_blocks > self._fill:
            return False
        try:
            witness = self._placer.place(tenant.name, tenant.service, sized)
        except UnsupportedError:
            return False
        if witness:
            resident.program, resident.sizes, resident.blocks = program, sizes, blocks
            resident.files.append(Sized(resident.number, sizes, witness))
        return witness is not None

    def _impossible(self, resident: _Resident) -> Sized:
        left = self._all_blocks - sum(other.blocks for other in self.residents if other is not resident)
        blocks = int(_BEYOND_ALL_ROOM * left)
        sizes = spread_over(resident.program, blocks // resident.tenant.service.copies)
        why = f"its copies need over {blocks:,} SRAM blocks, and the other deployments leave {left:,}"
        return Sized(resident.files[-1].number, sizes, why)

    def _share(self) -> float:
        return sum(resident.blocks for resident in self.residents) / self._all_blocks
