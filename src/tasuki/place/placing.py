"""Finds a placement for one chain, in the room that the other deployments leave."""

import math
from collections.abc import Iterator
from itertools import product

from tasuki.fabric import Reason, Refusal, StageUse, sum_stage_use
from tasuki.place import blockers
from tasuki.place.gate import gate, unreported_failures
from tasuki.place.hosts import Prices, Shortage, Site
from tasuki.place.limits import lacks_room
from tasuki.place.model import (
    TOLERANCE_MBPS,
    Chain,
    Claim,
    Copies,
    Occupancy,
    Outage,
    Placed,
    Placement,
    each_copy,
    lacks_a_spare,
    single_failures,
)
from tasuki.place.network import FAR, Network, NetworkView
from tasuki.place.pins import keeping_switches_open
from tasuki.place.search import PlacingEffort, QuickSearch, search_thoroughly

_THOROUGH_MS = 1000.0
_THOROUGH_MS_PER_LINK = 0.15
"""On a large fabric each step of the thorough search takes longer, so it gets more time."""

_QUICK_SHARE = 0.3
"""The share of the effort that the quick search may take in addition.

On tight links its attempts are slow, and seldom succeed.
"""

_TRIES_FOR_A_SUCCESSOR = 4


def place(
    network: Network,
    chain: Chain,
    occupancy: Occupancy,
    *,
    previous: Placed | None = None,
    serving: Placed | None = None,
    successor: Placed | None = None,
    avoid: frozenset[str] = frozenset(),
    seed: int = 0,
    loosely: bool = False,
    thorough: bool = True,
    without_spares: bool = False,
) -> Placement | Refusal:
    """Places a chain in what `occupancy` leaves, beside the `serving` version or in turns with it.

    Copies in `previous` or `serving` stay where they are, unless they are in `avoid` or no routes
    within the limits exist with them. Placed `loosely`, they also move wherever that shortens the
    routes. Routes cross `avoid` only if there is no other way. A `successor` must be able to follow it.

    This takes some milliseconds. Where the quick search finds nothing, a `thorough` search goes on for a
    second or so.
    """
    site = Site(
        network,
        chain,
        occupancy,
        previous=previous,
        serving=serving,
        avoid=avoid,
        without_spares=without_spares,
    )
    if successor:
        return _place_ahead_of(successor, site, seed, thorough=thorough)
    return search(
        site,
        seed,
        PlacingEffort(math.inf),
        loosely=loosely,
        thorough=thorough and not loosely,
        may_repack=True,
    )


def likely_copies(
    network: Network, chain: Chain, occupancy: Occupancy, *, serving: Placed | None, avoid: frozenset[str]
) -> Copies | None:
    """Returns the copies that `place` would try first, in a fraction of its time. No route is sought."""
    site = Site(network, chain, occupancy, serving=serving, avoid=avoid)
    for each in (*_keeping_backups(site), site):
        quick = QuickSearch(
            each, Prices(each), 0, PlacingEffort(math.inf), apart=_should_keep_copies_apart(site)
        )
        if not isinstance(copies := quick.first_choice(next(views_to_try(site))), Shortage):
            return copies
    return None


def search(
    site: Site,
    seed: int,
    effort: PlacingEffort,
    *,
    loosely: bool = False,
    thorough: bool = True,
    may_repack: bool = False,
) -> Placement | Refusal:
    """Tries each search in turn, from the quickest and least disturbing to the most thorough."""
    earlier = None if loosely else site.previous or site.serving
    if earlier and _can_stay(earlier, site):
        return earlier[1]
    if reasons := (*blockers.of_any_split(site), *blockers.of_segments(site)):
        return Refusal(reasons)
    if site.must_save_switches and (compact := _take_neighbours_along(site, seed, effort)):
        return keeping_switches_open(site, next(views_to_try(site)), compact, effort)
    gentle = _place_keeping_backups(site, seed, effort, loosely=loosely)
    had = single_failures(site.serving[1].warnings) if site.serving else ()
    if gentle and single_failures(gentle.warnings).issubset(had):
        return gentle
    found = _search_anywhere(
        site, seed, effort, loosely=loosely, thorough=thorough and not gentle, may_repack=may_repack
    )
    if gentle is None:
        return found
    # A backup that is missing for good is worse than one that is missing for an outage.
    flaws = len(single_failures(gentle.warnings))
    return found if isinstance(found, Placement) and len(single_failures(found.warnings)) < flaws else gentle


def _keeping_backups(site: Site) -> Iterator[Site]:
    """Yields the site without the switches whose outage would spend a backup, if it has room without them.

    A first version leaves the idle switches of a crowded fabric to edits, drains and repairs.
    """
    if site.contest or (site.serving is None and site.is_crowded):
        return
    for switches in filter(None, dict.fromkeys(site.occupancy.last_backups)):
        if (site.open & ~site.network.mask(switches)).any():
            yield site.keeping_in_service(switches)


def _place_keeping_backups(
    site: Site, seed: int, effort: PlacingEffort, *, loosely: bool
) -> Placement | None:
    view, apart = next(views_to_try(site)), _should_keep_copies_apart(site)
    for gentle in _keeping_backups(site):
        allowed = PlacingEffort(_QUICK_SHARE * min(effort.left_ms, thorough_ms(site.network)), effort)
        quick = QuickSearch(gentle, Prices(gentle, loosely=loosely), seed, allowed, apart=apart)
        if isinstance(found := quick.run(view, keep=not loosely), Placement):
            return keeping_switches_open(site, view, found, effort)
    return None


def _search_anywhere(
    site: Site, seed: int, effort: PlacingEffort, *, loosely: bool, thorough: bool, may_repack: bool
) -> Placement | Refusal:
    earlier = None if loosely else site.previous or site.serving
    thorough_effort_ms = min(effort.left_ms, thorough_ms(site.network))
    prices = Prices(site, loosely=loosely)
    quick_ms = _QUICK_SHARE * thorough_effort_ms
    quick = QuickSearch(site, prices, seed, PlacingEffort(quick_ms, effort))
    searches = [quick]
    if _should_keep_copies_apart(site):
        searches.insert(0, QuickSearch(site, prices, seed, PlacingEffort(quick_ms, effort), apart=True))
    for view in views_to_try(site):
        for keep, each in product((True, False) if earlier else (False,), searches):
            found = each.run(view, keep=keep)
            if isinstance(found, Placement):
                return keeping_switches_open(site, view, found, effort)
            reasons = found.reasons
            # Among many scraps, smaller segments are found sooner than a way to fit these.
            if is_for_carving := site.is_crowded and _lacks_only_room(reasons):
                break
        placement = quick.in_turns(view)
        if placement is None and is_for_carving and (placement := quick.by_best_fit(view)) is None:
            break
        if placement is None and thorough:
            allowed = PlacingEffort(thorough_effort_ms, effort)
            placement = search_thoroughly(site, view, prices, seed, allowed, may_repack=may_repack)
        if placement:
            return keeping_switches_open(site, view, placement, effort)
    return Refusal(reasons)


def _lacks_only_room(reasons: tuple[Reason, ...]) -> bool:
    return all(lacks_room(Refusal((reason,))) for reason in reasons)


def _should_keep_copies_apart(site: Site) -> bool:
    """Whether to try first for copies that share no machine or domain.

    No deployment is displaced for that.
    """
    has_groups = any(len(groups) > 1 for groups in site.network.fabric.risk_groups.values())
    return has_groups and site.chain.service.copies > 1 and not site.contest


def _take_neighbours_along(site: Site, seed: int, effort: PlacingEffort) -> Placement | None:
    """Moves every segment off each switch where one retires, if that pins no more switches.

    An only copy pins its switch. If every edit left some behind, in the end no switch could be loaded.
    """
    neighbours: set[tuple[str, str]] = set()
    for switch, segments in site.serving_segments.items():
        if not site.retiring.isdisjoint(segments):
            neighbours.update((segment_id, switch) for segment_id in segments.keys() - site.retiring)
    if site.serving is None or site.claim or site.contest or not neighbours:
        return None
    leaving = Site(
        site.network,
        site.chain,
        site.others,
        previous=site.previous,
        serving=site.serving,
        avoid=site.avoid,
        claim=Claim(Occupancy(), frozenset(neighbours)),
    )
    quick = QuickSearch(leaving, Prices(leaving), seed, effort)
    found = quick.run(next(views_to_try(leaving)), keep=True)
    if isinstance(found, Refusal) or len(found.hosts()) > len(site.serving[1].hosts()):
        return None
    return found


def thorough_ms(network: Network) -> float:
    """The effort that one thorough search may take."""
    return _THOROUGH_MS + _THOROUGH_MS_PER_LINK * len(network.links)


def _can_stay(earlier: Placed, site: Site) -> bool:
    """Whether an earlier placement is of the same chain, and nothing asks it to move."""
    chain, placement = earlier
    is_asked_to_move = site.claim or not site.avoid.isdisjoint([*placement.hosts(), *placement.route_entries])
    is_asked_to_move = is_asked_to_move or (lacks_a_spare(earlier) and not site.without_spares)
    if chain != site.chain or is_asked_to_move or _must_leave_a_link(earlier, site):
        return False
    return not any(unreported_failures(site.network.fabric, chain, placement))


def _must_leave_a_link(earlier: Placed, site: Site) -> bool:
    """Whether a placement crosses a link that is drained, or that has been slowed to less than its load."""
    (chain, placement), fabric = earlier, site.network.fabric
    for link in placement.links(chain) if fabric.drained_links or fabric.slowed_links else ():
        if frozenset(link) in fabric.drained_links:
            return True
        if frozenset(link) in fabric.slowed_links and (mbps := placement.load.get(link)):
            free_mbps = fabric.capacity_mbps[link] - site.others.load.get(link, 0.0)
            if mbps > free_mbps + TOLERANCE_MBPS:
                return True
    return False


def views_to_try(site: Site) -> Iterator[NetworkView]:
    """Yields the network without all of `avoid`, then with the uplinks of racks that it cuts off, then whole.

    A view in which some ports cannot reach each other is skipped, unless it is the last.
    """
    racks = [site.network.fabric.endpoints[port.endpoint] for port in site.chain.service.ports]
    cut_off = [rack.switches for rack in racks if site.avoid.issuperset(rack.switches)]
    for absent in dict.fromkeys((site.avoid, site.avoid.difference(*cut_off), frozenset[str]())):
        view = site.network.without(Outage(absent))
        if not absent or all(view.hops(racks[0].name, rack.name) < FAR for rack in racks):
            yield view


def _place_ahead_of(successor: Placed, site: Site, seed: int, *, thorough: bool) -> Placement | Refusal:
    """Places a serving version again, such that the version which waits behind it can still take over.

    The successor's stages are set aside at first, and shared only if that finds nothing.
    """
    set_aside: dict[str, tuple[StageUse, ...]] = {}
    for segment, copy in each_copy(successor):
        set_aside[copy.switch] = sum_stage_use([set_aside.get(copy.switch, ()), copy.use(segment)])
    rooms = (site.others.plus(Occupancy(stages=set_aside)), site.others)
    reasons: tuple[Reason, ...] = ()
    for room, attempt in product(rooms, range(_TRIES_FOR_A_SUCCESSOR)):
        found = place(
            site.network,
            site.chain,
            room,
            previous=site.previous,
            serving=site.serving,
            avoid=site.avoid,
            seed=seed * _TRIES_FOR_A_SUCCESSOR + attempt,
            thorough=thorough and attempt == 0,
        )
        if isinstance(found, Refusal):
            reasons = found.reasons
            continue
        reasons = gate(
            site.network.fabric, *successor, site.others, serving=(site.chain, found), is_stored=True
        )
        if not reasons:
            return found
    return Refusal(reasons)
