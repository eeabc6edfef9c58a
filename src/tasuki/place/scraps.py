"""Chooses which segments to carve on a crowded fabric, and for what size of piece.

Segments that are cut for an empty switch fill about three quarters of their hosts. The rest is in *scraps*,
which only smaller pieces can use. journal/decisions/carving-to-the-scraps.md has the figures.
"""

from collections.abc import Sequence
from dataclasses import replace
from statistics import fmean

import numpy as np

from tasuki.fabric import SwitchModel, free_room
from tasuki.place.hosts import HostRoom, Site, idle_share_is_low, totals
from tasuki.place.hosts.best_fit import largest_first, take_best_fits
from tasuki.place.model import Chain, ChainSegment
from tasuki.place.network import Mask
from tasuki.split.result import Carving

_LARGE_SHARES_OF_A_SWITCH = (0.6, 0.5, 0.4, 0.33, 0.27, 0.22)
_SMALL_SHARES_OF_A_SWITCH = (0.18, 0.14, 0.1)
_CHOICE = 1.5
"""The scraps should hold this many times the pieces, since their shapes differ and they are contested."""

_USABLE_SHARE = 0.9
_FULL_SHARE = 0.85
_MOST_GROWTH = 1.1
_HOSTS_PER_COPY = 0.8


def plan_carving(site: Site, model: SwitchModel, *, spares_idle_switches: bool) -> Carving | None:
    """Return what to carve so that the chain fits, or None if it fits already or no carving would help.

    `model` is the model that the chain was cut for. With `spares_idle_switches`, the chain must fit into
    switches that are in use.
    """
    room, segments = HostRoom(site, may_relay=True), site.chain.segments
    usable = site.open & ~site.idle if spares_idle_switches else site.open
    homeless = [
        index for index in largest_first(site.chain) if not _take_hosts(site, room, segments[index], usable)
    ]
    choices = [(homeless, choice) for choice in (_CHOICE, 1.0, 0.5)] if homeless else []
    if spares_idle_switches:
        # Where the scraps cannot take all, the largest segments go to idle switches after all.
        wasteful = [index for index in homeless if not fills_a_switch(segments[index], model)]
        choices = [(wasteful[first:], _CHOICE) for first in range(len(wasteful))]
    for indices, choice in choices:
        if scrap := _scrap_for([segments[index] for index in indices], site, room, usable, model, choice):
            return Carving(scrap, frozenset(indices), drops_repeats=site.serving is None)
    tables = [table.name for segment in segments for table in segment.needs.tables if table.sram_blocks]
    # Carving nothing still drops the needless repeats.
    return (
        Carving(model, frozenset())
        if spares_idle_switches and site.serving is None and len(set(tables)) < len(tables)
        else None
    )


def saves_room(whole: Chain, carved: Chain) -> bool:
    """Say whether pieces take hardly more memory than the segments that they replace.

    They may repeat tables to save bytes, and would then use up more scraps than the switches that they free.
    """
    before, after = (
        sum(each.needs.totals().sram_blocks for each in one.segments if each not in other.segments)
        for one, other in ((whole, carved), (carved, whole))
    )
    return after <= _MOST_GROWTH * before


def hosts_wanted(chains: Sequence[Chain], deployments: int) -> int:
    """Estimate the switches that this many deployments like these would take, if none were carved."""
    copies = fmean(len(chain.segments) * chain.service.copies for chain in chains)
    return int(_HOSTS_PER_COPY * copies * deployments)


def fills_a_switch(segment: ChainSegment, model: SwitchModel) -> bool:
    """Say whether a segment uses an idle switch as well as pieces would."""
    return bool((totals(segment.needs) > _FULL_SHARE * np.array(model.totals)).any())


def _take_hosts(site: Site, room: HostRoom, segment: ChainSegment, usable: Mask) -> bool:
    """Book the copies that a segment lacks, each on the fullest switch, and say whether all found room."""
    lacking = site.chain.service.copies - int(room.serving_hosts(segment).sum())
    return len(take_best_fits(site, room, segment, usable, lacking)) >= lacking


def _scrap_for(
    segments: Sequence[ChainSegment],
    site: Site,
    room: HostRoom,
    usable: Mask,
    model: SwitchModel,
    choice: float,
) -> SwitchModel | None:
    """Return the largest size of piece of which the scraps hold enough, shaped like most of those scraps."""
    whole = np.maximum(1, np.array(model.totals))
    needed = (
        site.chain.service.copies * np.sum([totals(segment.needs) for segment in segments], axis=0) / whole
    )
    if not needed.any():
        return None
    # Each switch's free room as a share of a switch, for tables that need the resources in these proportions.
    proportions = needed[needed > 0] / needed.max()
    free = room.free_after_evictions()
    shares = _USABLE_SHARE * usable * ((free / whole)[:, needed > 0] / proportions).min(axis=1)
    has_a_choice = not idle_share_is_low(int(site.empty.sum()), site.network.census.switches)
    for share in _LARGE_SHARES_OF_A_SWITCH + (() if has_a_choice else _SMALL_SHARES_OF_A_SWITCH):
        # Nobody contests the room that the deployment's own segments leave, and pieces of any size fill it.
        own = np.where(shares >= share, shares - share / 2, 0)[site.vacated].sum()
        others = share * np.maximum(0, shares // share)[~site.vacated].sum()
        if own + others / choice >= needed.max():
            break
    else:
        return None
    scraps = np.flatnonzero(shares >= share)
    if len(scraps) < site.chain.service.copies:
        return None
    scarcest, depths = int(needed.argmax()), []
    for number in scraps:
        switch = site.network.switches[number]
        stages = free_room(site.model(switch), site.occupancy.stages.get(switch, ()))
        depths.append(sum(1 for stage in stages if stage.tables and stage[scarcest]))
    depth = max(1, min(model.stages, int(np.median(depths))))
    amounts = np.minimum(whole, _USABLE_SHARE * np.median(free[scraps], axis=0))
    amounts[scarcest] = share * whole[scarcest]
    tables, sram_blocks, tcam_blocks, arrays = np.ceil(amounts / depth).astype(int).tolist()
    return replace(
        model,
        name="scrap",
        stages=depth,
        tables_per_stage=min(tables, model.tables_per_stage),
        sram_blocks_per_stage=min(sram_blocks, model.sram_blocks_per_stage),
        tcam_blocks_per_stage=min(tcam_blocks, model.tcam_blocks_per_stage),
        registers_per_stage=min(arrays, model.registers_per_stage),
    )
