"""The hops that a chain's first host adds on the way in, and its last host on the way out."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from tasuki.place.network import FAR, NetworkView, Vector
from tasuki.place.routes import TrafficMatrix
from tasuki.place.transit import Transit

_MOST_PROFILES = 24
_MEAN_AS_TIE_BREAK = 0.01

Mbps = Mapping[int, Mapping[int, float]]
"""Demand, by the port that sends and then the port that receives."""


class Ends(NamedTuple):
    """For each switch, the hops from the ports if it is the first host, and to them if it is the last."""

    arrival: Vector
    departure: Vector


def mean_ends(transit: Transit, traffic: TrafficMatrix, mbps: Mbps) -> Ends:
    """Averages the hops over the ports, weighted by this demand. Where there is none, all count alike."""
    sent = {port: sum(demands.values()) for port, demands in mbps.items() if demands}
    received: dict[int, float] = {}
    for demands in mbps.values():
        for to_port, amount in demands.items():
            received[to_port] = received.get(to_port, 0.0) + amount

    def mean(weights: Mapping[int, float]) -> Vector:
        hops = [transit.costs_from_all(traffic.endpoints[port]) for port in weights]
        return np.asarray(np.average(hops, axis=0, weights=[weight + 1e-9 for weight in weights.values()]))

    every = dict.fromkeys(traffic.endpoints, 1.0)
    return Ends(mean(sent or every), mean(received or every))


def worst_ends(view: NetworkView, traffic: TrafficMatrix, mbps: Mbps) -> Iterator[Ends]:
    """Yields bounds on the longest route, each of which is exact for some first hosts.

    The longest route is not a sum of a term for the first host and one for the last. But it is once the
    first host's *profile*, its distance from each sending port, is fixed, and good profiles are few.
    """
    mean = mean_ends(Transit(view), traffic, mbps)
    hops = {port: view.hops_from_all(name) for port, name in traffic.endpoints.items()}
    senders = [port for port, row in mbps.items() if row]
    if not senders:
        yield mean
        return
    distances = np.array([hops[port] for port in senders]).T
    profiles = np.unique(np.minimum(distances, FAR), axis=0)
    nearest_first = sorted(profiles, key=lambda profile: (profile.max(), profile.sum()))
    for profile in nearest_first[:_MOST_PROFILES]:
        routes = []
        for port, hops_to_first_host in zip(senders, profile, strict=True):
            routes += [hops_to_first_host + hops[to_port] for to_port in mbps[port]]
        yield Ends(
            (distances - profile).max(axis=1) + _MEAN_AS_TIE_BREAK * mean.arrival,
            np.max(routes, axis=0) + _MEAN_AS_TIE_BREAK * mean.departure,
        )
