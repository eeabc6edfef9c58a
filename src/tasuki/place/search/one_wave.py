"""Lets the spare copies that could not be loaded in the first wave wait until after the flip.

On a crowded fabric most switches hold the only other copy of someone's segment, so a new version's hosts can
seldom all be reprogrammed together. The flip needs only one copy of each segment.
"""

from dataclasses import replace

from tasuki.place.gate import transition_faults
from tasuki.place.hosts import Prices, Site
from tasuki.place.model import Copies, Placement


def with_late_spares(site: Site, prices: Prices, copies: Copies) -> Copies:
    """Returns the same copies, of which more may be late."""
    if not (site.is_crowded and site.retiring):
        return copies
    needed: list[str] = []
    spares: list[tuple[int, int]] = []
    for index, (segment, row) in enumerate(zip(site.chain.segments, copies, strict=True)):
        for rank, copy in enumerate(row):
            if copy.late or copy.switch in site.serving_hosts.get(segment.id, ()):
                continue
            if rank:
                spares.append((index, rank))
            else:
                needed.append(copy.switch)
    wave = set(needed)
    for index, rank in spares:
        row, switch = copies[index], copies[index][rank].switch
        partners = set(prices.twins.get(switch, ())).union(*prices.busy_uplinks(switch))
        must_wait = switch not in wave and (switch in site.occupancy.busy or not wave.isdisjoint(partners))
        late_row = (*row[:rank], replace(row[rank], late=True), *row[rank + 1 :])
        later = (*copies[:index], late_row, *copies[index + 1 :])
        if must_wait and not any(transition_faults(site.chain, Placement(later, (), {}, {}), site.serving)):
            copies = later
        else:
            wave.add(switch)
    return copies
