"""Finds the steered shards that packets cannot reach, so that the packets for the others still get routes.

An ECMP path has a leg for every segment. So a lost shard's legs are laid to a *neighbour* in its fork, which
adds no load, since every shard's links have room for all the packets. They get no entries.
"""

from collections.abc import Sequence

from tasuki.place.model import Chain
from tasuki.place.network import FAR, NetworkView
from tasuki.place.routes.registers import SegmentHosts


def lost_shards(view: NetworkView, chain: Chain, hosts: Sequence[SegmentHosts]) -> dict[int, int]:
    """Gives each lost shard its neighbour. A fork that has lost all its shards is left out."""
    lost: dict[int, int] = {}
    for first, count in chain.forks.spans:
        shards, forks = range(first, first + count), hosts[first - 1].active
        in_reach = [
            shard
            for shard in shards
            if any(
                fork == host or view.hops(fork, host) < FAR for fork in forks for host in hosts[shard].active
            )
        ]
        lost |= {shard: in_reach[0] for shard in shards if in_reach and shard not in in_reach}
    return lost
