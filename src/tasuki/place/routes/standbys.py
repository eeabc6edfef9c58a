"""Finds a *cells-only* standby for a register whose segment has no other usable copy that is as safe.

Such a switch keeps the cells in SRAM that its pipeline leaves free, and votes like any standby. It cannot run
the segment, so it gets no packets, and the owner's failure stops flows until a leader hands the cells to
another copy. That costs only time, whereas two copies on one machine could lose writes, so a cells-only
standby is preferred.
"""

from collections.abc import Iterator, Mapping
from itertools import islice, pairwise

import numpy as np

from tasuki.place.model import ChainSegment
from tasuki.place.routes.paths import Ledger, Margin, Pathfinder
from tasuki.place.routes.registers import Holders, Hosts, Replication, replicate, writes_mbps
from tasuki.place.routes.traffic import Traffic

_MOST_TRIED = 8
_LEAST_ENTRIES = 4
"""Two for the routes from its owner, and two for hand-overs."""

# Prices, in hops. Each kind outweighs all that follow.
_SHARED_RISK = 1000.0
_LACKING_THE_CELLS = 100.0
_NEW_SWITCH = 0.5


def find_cells_only_standby(
    finder: Pathfinder,
    ledger: Ledger,
    traffic: Traffic,
    segment: ChainSegment,
    hosts: Hosts,
    holders: Holders,
    free_sram_blocks: Mapping[str, int],
) -> tuple[Hosts, Replication] | None:
    """Takes the best switch that has room for the cells, and a path with room for their writes."""
    if not hosts.active:
        return None
    mbps, racks = writes_mbps(segment, traffic), traffic.endpoints.values()
    has_room = ledger.admits(mbps, Margin(), {})
    for switch in islice(_candidates(finder, segment, hosts, holders, free_sram_blocks), _MOST_TRIED):
        chosen = Hosts(hosts.active, cells_only=switch)
        found = replicate(finder, ledger, chosen, mbps, racks, known_writes=(), known_witness=None)
        if found and (has_room is None or all(map(has_room, pairwise(found.writes)))):
            return chosen, found
    return None


def _candidates(
    finder: Pathfinder,
    segment: ChainSegment,
    hosts: Hosts,
    holders: Holders,
    free_sram_blocks: Mapping[str, int],
) -> Iterator[str]:
    network, needed_blocks = finder.view.network, segment.register_blocks
    owner = hosts.active[0]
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
    for number in np.argsort(prices, kind="stable")[: np.isfinite(prices).sum()].tolist():
        switch = network.switches[number]
        has_room = free_sram_blocks.get(switch, needed_blocks) >= needed_blocks
        if switch != owner and has_room and finder.most_entries(switch) >= _LEAST_ENTRIES:
            yield switch
