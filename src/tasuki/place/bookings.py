"""Tracks the resources that a set of placements holds, for callers that place many deployments at once."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import TypeVar

from tasuki.fabric import Fabric, StageUse, sum_stage_use
from tasuki.place.model import TOLERANCE_MBPS, Chain, Occupancy, Placed, Placement, each_copy
from tasuki.place.redundancy import only_copies

_Key = TypeVar("_Key")
_Amount = TypeVar("_Amount", int, float)


def pinned_by(fabric: Fabric, placed: Placed, away: frozenset[str] = frozenset()) -> set[str]:
    """Returns the switches that cannot be reprogrammed without dropping this deployment's traffic.

    They are the hosts of only copies, the last switches of its racks, and the switches that it crosses and
    without which the fabric would fall apart. The switches that are `away` are out of service.
    """
    return only_copies(*placed) | _pinned_by_routes(fabric, placed, away)


def _pinned_by_routes(fabric: Fabric, placed: Placed, away: frozenset[str]) -> set[str]:
    chain, placement = placed
    pinned = set(placement.primary_switches() & fabric.cut_switches)
    for port in chain.service.ports:
        uplinks = set(fabric.neighbours.get(port.endpoint, ())) - away
        if len(uplinks) == 1:
            pinned |= uplinks
    return pinned


class Bookings:
    """The placements of some deployments, by name.

    Given a `running` fabric, they carry traffic there, so they pin switches and count as `crossings`.
    Otherwise nothing runs yet, and reprogramming costs nobody anything.
    """

    def __init__(self, running: Fabric | None = None, away: frozenset[str] = frozenset()) -> None:
        self.placed: dict[str, Placed] = {}
        self.running = running
        self._away = away
        self._uses: dict[str, dict[tuple[str, str], tuple[StageUse, ...]]] = defaultdict(dict)
        self._stages: dict[str, tuple[StageUse, ...]] = {}
        self._load: dict[tuple[str, str], float] = {}
        self._spare_load: dict[tuple[str, str], float] = {}
        self._route_entries: dict[str, int] = {}
        self._crossings: dict[str, int] = {}
        self._pins: dict[str, int] = {}

    def occupancy(self) -> Occupancy:
        """Adds up all that is booked."""
        return Occupancy(
            stages=dict(self._stages),
            load=dict(self._load),
            spare_load=dict(self._spare_load),
            route_entries=dict(self._route_entries),
            crossings=dict(self._crossings),
            pinned=frozenset(self._pins),
        )

    def book(self, chain: Chain, placement: Placement) -> None:
        """Records a deployment's placement, instead of any that it had."""
        self.release(chain.name)
        placed = self.placed[chain.name] = chain, placement
        for segment, copy in each_copy(placed):
            self._uses[copy.switch][chain.name, segment.id] = copy.use(segment)
        self._count(placed, 1)

    def release(self, name: str) -> Placed | None:
        """Frees what the deployment holds, and returns its placement if it had one."""
        placed = self.placed.pop(name, None)
        if placed:
            for segment, copy in each_copy(placed):
                del self._uses[copy.switch][name, segment.id]
            self._count(placed, -1)
        return placed

    def restore(self, earlier: Mapping[str, Placed]) -> None:
        """Goes back to an earlier copy of `placed`."""
        for name in self.placed.keys() - earlier.keys():
            self.release(name)
        for name, placed in earlier.items():
            if self.placed.get(name) is not placed:
                self.book(*placed)
                self.placed[name] = placed

    def on_switch(self, switch: str) -> Mapping[tuple[str, str], tuple[StageUse, ...]]:
        """Returns what each copy on a switch takes, by its deployment's name and its segment's id."""
        return self._uses[switch]

    def pins(self, placed: Placed) -> set[str]:
        """Returns the switches that a placement would pin."""
        return pinned_by(self.running, placed, self._away) if self.running else set()

    def lasting_pins(self) -> frozenset[str]:
        """Returns the switches that would stay pinned if every only copy left them."""
        if self.running is None:
            return frozenset()
        pins = [_pinned_by_routes(self.running, placed, self._away) for placed in self.placed.values()]
        return frozenset[str]().union(*pins)

    def occupancy_of(self, placed: Placed | None) -> Occupancy:
        """Returns what one placement would hold if it were booked."""
        alone = Bookings(self.running, self._away)
        if placed:
            alone.book(*placed)
        return alone.occupancy()

    def _count(self, placed: Placed, sign: int) -> None:
        _, placement = placed
        for switch in placement.hosts():
            self._stages[switch] = sum_stage_use(self._uses[switch].values())
            if not self._uses[switch]:
                del self._stages[switch]
        _add(self._load, placement.load, sign)
        _add(self._spare_load, placement.spare_load, sign)
        _add(self._route_entries, placement.route_entries, sign)
        if self.running:
            _add(self._crossings, Counter(placement.primary_switches()), sign)
            _add(self._pins, Counter(self.pins(placed)), sign)


def _add(taken: dict[_Key, _Amount], amounts: Mapping[_Key, _Amount], sign: int) -> None:
    """Adds or subtracts amounts, and forgets a key once only rounding is left of it."""
    for key, amount in amounts.items():
        taken[key] = taken.get(key, 0) + sign * amount
        if sign < 0 and taken[key] < TOLERANCE_MBPS / 1000:
            del taken[key]
