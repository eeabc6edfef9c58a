"""Finds a *cells-only* standby for a register whose segment has no other usable copy that is as safe.

Such a switch keeps the cells in SRAM that its pipeline leaves free, and votes like any standby. It cannot run
the segment, so it gets no packets, and the owner's failure stops flows until a leader hands the cells to
another copy. That costs only time, whereas two copies on one machine could lose writes, so a cells-only
standby is preferred.

Where no switch outside the owner's domain and machine can be its standby, one of its racks keeps the cells.
So a change that takes the only other switch with room need neither stop flows nor show writes that one
failure would undo.
"""

from collections.abc import Collection, Iterator, Sequence
from itertools import islice, pairwise

import numpy as np

from tasuki.place.model import ChainSegment
from tasuki.place.routes.arbiters import HasRoom
from tasuki.place.routes.paths import LinkLedger, Margin, Pathfinder
from tasuki.place.routes.registers import Arbiters, Holders, Replication, SegmentHosts, replicate, writes_mbps
from tasuki.place.routes.traffic import TrafficMatrix

_MOST_TRIED = 8
_LEAST_ENTRIES = 4
"""Two for the routes from its owner, and two for hand-overs."""

# Prices, in hops. Each kind outweighs all that follow.
_SHARED_RISK = 1000.0
_LACKING_THE_CELLS = 100.0
_NO_ARBITER = 20.0  # Once a holder has failed, the arbiter has the cells too.
_NEW_SWITCH = 0.5


def find_cells_only_standby(
    finder: Pathfinder,
    ledger: LinkLedger,
    traffic: TrafficMatrix,
    segment: ChainSegment,
    hosts: SegmentHosts,
    holders: Holders,
    arbiters: Arbiters,
    usual_arbiters: Collection[str],
) -> tuple[SegmentHosts, Replication] | None:
    """Takes the best switch that has room for the cells, and a path with room for their writes."""
    if not hosts.active:
        return None
    mbps, racks = writes_mbps(segment, traffic), traffic.endpoints.values()
    has_room = ledger.admits(mbps, Margin(), {})
    for switch in islice(
        _candidates(finder, segment, hosts, holders, arbiters.has_room, usual_arbiters), _MOST_TRIED
    ):
        chosen = SegmentHosts(hosts.active, cells_only=switch)
        found = replicate(finder, ledger, chosen, mbps, racks, arbiters)
        if found and (has_room is None or all(map(has_room, pairwise(found.writes)))):
            return chosen, found
    return None


def find_standby_on_a_rack(
    finder: Pathfinder,
    ledger: LinkLedger,
    traffic: TrafficMatrix,
    mbps: float,
    holders: Sequence[str],
    racks: Collection[str],
) -> tuple[SegmentHosts, Replication] | None:
    """Takes the rack that shares the fewest risks with the owner, then one with a port, and then the nearest.

    It must be safer than any standby among the `holders`. Its writes get a path even if none has room. Late
    receipts then cost time, and holders that fail together would cost writes.
    """
    fabric, owner = finder.view.network.fabric, holders[0]
    risks_to_beat = len(fabric.risks_shared_by(holders))
    risks = {rack: len(fabric.risks_shared_by((owner, rack))) for rack in racks if risks_to_beat}
    safer = (rack for rack in risks if risks[rack] < risks_to_beat)
    idle = risks.keys() - traffic.endpoints.values()
    for rack in sorted(safer, key=lambda rack: (risks[rack], rack in idle, finder.view.hops(owner, rack))):
        if writes := finder.find_with_room(owner, rack, ledger, mbps):
            return SegmentHosts((owner,), cells_only=rack), Replication(writes)
    return None


def _candidates(
    finder: Pathfinder,
    segment: ChainSegment,
    hosts: SegmentHosts,
    holders: Holders,
    has_room: HasRoom,
    usual_arbiters: Collection[str],
) -> Iterator[str]:
    network, owner = finder.view.network, hosts.active[0]
    shared_risks = network.risks_shared_with([owner])
    risks_to_beat = shared_risks[network.index[hosts.standby]] if hosts.standby else np.inf
    if not risks_to_beat:
        return
    have_the_cells = {switch for register in segment.registers for switch in holders.get(register.id, ())}
    prices = finder.view.hops_from_all(owner)
    prices += np.where(shared_risks < risks_to_beat, _SHARED_RISK * shared_risks, np.inf)
    prices += _LACKING_THE_CELLS * ~network.mask(have_the_cells) + _NEW_SWITCH * ~network.mask(
        finder.footprint
    )
    prices += _NO_ARBITER * ~network.mask(usual_arbiters)
    for number in np.argsort(prices, kind="stable")[: np.isfinite(prices).sum()].tolist():
        switch = network.switches[number]
        if switch != owner and has_room(switch) and finder.most_entries(switch) >= _LEAST_ENTRIES:
            yield switch
