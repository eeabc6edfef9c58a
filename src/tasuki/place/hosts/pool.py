"""Prices that steer edits to the *pool*, the switches that no route crosses, and all else away from it.

An edit that takes only switches of the pool is live after one outage and one generation. `transit.py` makes
the switches that it frees join the pool. But a first version's copy on an uplink frees nothing, so the pool
shrinks as first versions are edited, and grows again when a deployment is placed `loosely` and is charged for
the pool's switches. Prices are in hops.
"""

import numpy as np

from tasuki.place.hosts.room import Site
from tasuki.place.network import Mask, Vector
from tasuki.place.routes import TrafficMatrix
from tasuki.place.transit import backbone, uplinks_of

_SMALLEST_POOL = 48

_DETOUR_S = 0.15
_BYSTANDER_IN_AN_EDIT = 3.0
_BYSTANDER_LOOSELY = 1.4
_BYSTANDERS_AT_FIRST = 0.1
_DETOUR_NODE_IN_AN_EDIT = 0.12
_MOST_FOR_DETOUR_NODES = 100.0
_DETOUR_NODE_AT_FIRST = 0.15
_OUT_OF_THE_WAY = 4.0
_MOST_FOR_BYSTANDERS = 18.0
"""Less than a second wave or an eviction costs."""

_LAST_OF_ITS_KIND = 10.0
_RENT_OF_A_CHAIN = 1.0
_RENT_OF_A_SPARE = 3.0
_RENT_OF_AN_EDITS_SPARE = 0.4
_SPARE_ON_THE_BACKBONE = 8.0
"""The price of a spare on the backbone.

It would displace a copy that carries packets, and saves them a hop there.
"""
_SCATTER_OF_SPARES = 1.0
_LIGHT_SHARE_OF_A_LINK = 0.04
_HEAVY_SHARE_OF_A_LINK = 0.07


def exists(site: Site) -> bool:
    """Whether there is a choice of switches that carry nothing. Without one, hops and room matter more."""
    unused = site.programmable & ~site.network.mask(site.occupancy.crossings)
    return bool(backbone(site.network)) or bool(unused.sum() >= _SMALLEST_POOL)


def detours(site: Site, *, loosely: bool) -> Vector:
    """Prices the other deployments that detour while a switch is loaded, and the wait for any detour."""
    bystanders = site.network.vector(site.occupancy.routed)
    price = _BYSTANDERS_AT_FIRST * np.sqrt(bystanders)
    price += _lightness(site) * _OUT_OF_THE_WAY * _out_of_the_way(site)
    weight = max(1.0, _share_of_a_link(site) / _HEAVY_SHARE_OF_A_LINK)
    if loosely:
        price += _BYSTANDER_LOOSELY * bystanders**0.75 / weight
    elif site.serving:
        is_crossed = (bystanders > 0) | site.network.mask(site.serving[1].route_entries)
        price += site.occupancy.hops_per_s * _DETOUR_S * is_crossed
        price += np.minimum(_MOST_FOR_BYSTANDERS, _BYSTANDER_IN_AN_EDIT * bystanders)
    nodes = site.network.vector(site.occupancy.detour_nodes)
    if site.serving is None:
        price += np.minimum(_MOST_FOR_BYSTANDERS, _DETOUR_NODE_AT_FIRST / weight * nodes)
    elif not loosely:
        price += np.minimum(_MOST_FOR_DETOUR_NODES, _DETOUR_NODE_IN_AN_EDIT * nodes)
    return np.asarray(price)


def rents(site: Site, *, loosely: bool) -> tuple[Vector, Vector]:
    """Returns what any copy pays for keeping a switch out of the pool, and what a spare copy pays on top.

    The copies that carry packets pay only if the deployment's traffic is so light that hops hardly matter.
    """
    scarcity = _scarcity(site)
    if site.serving and not loosely:
        return 0 * scarcity, _RENT_OF_AN_EDITS_SPARE * scarcity
    if not (loosely or site.occupancy.hops_per_s):  # No fabric is running, so no edit will follow.
        return 0 * scarcity, 0 * scarcity
    of_a_primary = _lightness(site) * _RENT_OF_A_CHAIN / len(site.chain.segments)
    # Placements that are made side by side would otherwise all want the same few switches with no rent.
    scatter = _SCATTER_OF_SPARES * np.random.default_rng([*site.chain.name.encode()]).random(len(scarcity))
    on_the_backbone = _SPARE_ON_THE_BACKBONE * site.network.mask(backbone(site.network))
    return of_a_primary * scarcity, _RENT_OF_A_SPARE * scarcity + on_the_backbone + (not loosely) * scatter


def _scarcity(site: Site) -> Vector:
    """Rates each switch: 0 outside the pool, and from 1 up as switches of its domain and degree run out."""
    network, free = site.network, _free_without(site)
    kind = network.domain * (network.degree.max() + 1) + network.degree
    return np.asarray(free * (1 + _LAST_OF_ITS_KIND / np.maximum(1, np.bincount(kind, free)[kind])))


def _free_without(site: Site) -> Mask:
    """Marks the switches that would be in the pool if this deployment had no copy there."""
    network = site.network
    crossed = backbone(network).union(uplinks_of(network, site.chain), site.occupancy.routed)
    return np.asarray(site.programmable & ~network.mask(crossed))


def _out_of_the_way(site: Site) -> Mask:
    """Marks the hosts that a path or its bypass could reach only over other switches of the pool."""
    network = site.network
    transit = network.mask(backbone(network) | uplinks_of(network, site.chain))
    return np.asarray((network.whole().count_beside(transit) < 2) & bool(backbone(network)))


def _lightness(site: Site) -> float:
    """Is 1 for a deployment with no traffic, and falls to 0 as its hops begin to matter."""
    return max(0.0, 1 - _share_of_a_link(site) / _LIGHT_SHARE_OF_A_LINK)


def _share_of_a_link(site: Site) -> float:
    return float(sum(TrafficMatrix(site.chain).sent_mbps.values()) / site.network.typical_mbps)
