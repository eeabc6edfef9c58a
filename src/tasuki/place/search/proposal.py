"""Turns chosen copies into a whole placement, and finds what is wrong with it.

A proposal has passed the gate itself. So the gate refuses it later only if the room has changed meanwhile.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from tasuki.fabric import Fabric, Reason
from tasuki.place import blockers
from tasuki.place.gate import gate, routing_faults
from tasuki.place.hosts import Site, fewest_hops
from tasuki.place.model import GENERATIONS, Copies, Occupancy, Placement, Routing, most_route_entries
from tasuki.place.network import FAR, NetworkView
from tasuki.place.relayout import Layouts, Relaid
from tasuki.place.routes import EcmpPath, lay_primary
from tasuki.place.search.effort import PlacingEffort

_TRIES_FOR_ENTRIES = 3
_MS_PER_ENTRY = 0.08


@dataclass(frozen=True, slots=True)
class Faults:
    """Why some copies do not make a placement."""

    reasons: tuple[Reason, ...]

    def missing_entries(self) -> dict[str, int]:
        """Returns how many route entries each switch is short of."""
        short = [reason for reason in self.reasons if reason.code == "route_entries"]
        return {reason.subjects[0]: int((reason.needed or 0) - (reason.available or 0)) for reason in short}


def propose(
    site: Site,
    view: NetworkView,
    copies: Copies,
    effort: PlacingEffort,
    given: Sequence[EcmpPath] = (),
    *,
    layouts: Layouts | None = None,
) -> Placement | Faults:
    """Routes between the copies, along the ECMP paths that are `given` and others of its own choice.

    The copies may rely on other `layouts` for what their switches hold.
    """
    if layouts:
        found = propose(site.with_layouts(layouts), view, copies, effort, given)
        return Relaid.after(layouts, found) if isinstance(found, Placement) else found
    chain = site.chain
    hosts = tuple(tuple(copy.switch for copy in row) for row in copies)
    hops = max(fewest_hops(view, chain, hosts).values(), default=0)
    if hops > (chain.service.max_hops or FAR):
        return Faults((blockers.of_hops(chain, hops),))
    occupancy = site.occupancy
    if site.contest:
        # Paths keep off these two where they can, and take them where they must.
        held = site.contest.held
        occupancy = occupancy.plus(Occupancy(spare_load=held.load, route_entries=held.route_entries))
    usual_occupancy, full = occupancy, set[str]()
    for _ in range(_TRIES_FOR_ENTRIES):
        found = _route(site, view, copies, occupancy, effort, given)
        if isinstance(found, Placement) or any(reason.code != "route_entries" for reason in found.reasons):
            return found
        full.update(found.missing_entries())
        # Bypasses took entries that later paths could not do without. Marking the entries as taken keeps
        # bypasses off them.
        occupancy = occupancy.plus(Occupancy(route_entries=found.missing_entries()))
    if chain.service.copies > 1:
        return found
    # A single copy is promised no backup, so a switch that only a bypass crosses must not cost it its place.
    unprotected = _route(site, view, copies, usual_occupancy, effort, given, without_bypasses=frozenset(full))
    return unprotected if isinstance(unprotected, Placement) else found


def _route(
    site: Site,
    view: NetworkView,
    copies: Copies,
    occupancy: Occupancy,
    effort: PlacingEffort,
    given: Sequence[EcmpPath],
    without_bypasses: frozenset[str] = frozenset(),
) -> Placement | Faults:
    """Routes as if `occupancy` were taken, and checks the result against what really is."""
    chain, fabric = site.chain, site.network.fabric
    hosts = tuple(tuple(copy.switch for copy in row) for row in copies)
    routing = lay_primary(
        view,
        chain,
        hosts,
        occupancy,
        previous=site.previous,
        serving=site.serving,
        given=given,
        without_bypasses=without_bypasses,
    )
    effort.spend(_MS_PER_ENTRY * sum(map(len, routing.entries.values())))
    if routing.stranded:
        return Faults(routing.stranded)
    placement = Placement.of(fabric, copies, routing)
    reasons = [
        *gate(fabric, chain, placement, site.others, serving=site.serving),
        *_relay_faults(fabric, routing),
    ]
    if site.claim and not reasons:
        reasons += routing_faults(fabric, chain, placement, site.occupancy, None)
    return Faults(tuple(reasons)) if reasons else placement


def _relay_faults(fabric: Fabric, routing: Routing) -> Iterator[Reason]:
    """Checks the switches that only relay the hand-over of registers.

    A hand-over borrows the entries that a switch keeps for next generations, which are all free at rest.
    """
    for node in sorted(routing.entries.keys() - routing.lasting):
        count, spare = len(routing.entries[node]), most_route_entries(fabric, node) // GENERATIONS
        if count > spare:
            message = (
                f"Its registers' hand-over takes {count} route entries on {node}, which can lend {spare}."
            )
            yield Reason("route_entries", message, count, spare, subjects=(node,))
