"""Compares two fabrics, and builds the intermediate fabrics for a change from one to the other."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import astuple, dataclass, replace

from tasuki.fabric.topology import Endpoint, Fabric, Link, Switch, SwitchModel

Ends = tuple[str, str]
"""A link's two nodes, in the order of their names."""


@dataclass(frozen=True, slots=True)
class Difference:
    """What it takes to make one fabric into another. Links include endpoints' uplinks.

    `remodelled` are the switches whose limits change, and `slowed` the links among `resized` that lose speed.
    """

    added_nodes: tuple[str, ...]
    retired_nodes: tuple[str, ...]
    remodelled: tuple[str, ...]
    added_links: tuple[Ends, ...]
    retired_links: tuple[Ends, ...]
    resized: tuple[Ends, ...]
    slowed: tuple[Ends, ...]


def difference(old: Fabric, new: Fabric) -> Difference:
    old_links, new_links = links_of(old), links_of(new)
    remodelled = []
    for name, switch in new.switches.items():
        if name in old.switches and limits_of(old.switches[name].model) != limits_of(switch.model):
            remodelled.append(name)
    kept = sorted(old_links & new_links & old.capacity_mbps.keys() & new.capacity_mbps.keys())
    return Difference(
        added_nodes=tuple(name for name in new.neighbours if name not in old.neighbours),
        retired_nodes=tuple(name for name in old.neighbours if name not in new.neighbours),
        remodelled=tuple(remodelled),
        added_links=tuple(sorted(new_links - old_links)),
        retired_links=tuple(sorted(old_links - new_links)),
        resized=tuple(link for link in kept if new.capacity_mbps[link] != old.capacity_mbps[link]),
        slowed=tuple(link for link in kept if new.capacity_mbps[link] < old.capacity_mbps[link]),
    )


def links_of(fabric: Fabric) -> set[Ends]:
    """Return every link, endpoints' uplinks included."""
    return {(a, b) for a, neighbours in fabric.neighbours.items() for b in neighbours if a < b}


def limits_of(model: SwitchModel) -> tuple[int, ...]:
    """Return all of a model but its name."""
    return astuple(model)[1:]


def as_installed(old: Fabric, new: Fabric, *, is_remodelled: bool) -> Fabric:
    """Return the hardware during a change: every part of both fabrics, and each link at its higher speed."""
    mbps = {link: max(speed, old.capacity_mbps.get(link, 0)) for link, speed in new.capacity_mbps.items()}
    models = {} if is_remodelled else _old_models(old, new)
    return _union(old, new, models, mbps)


def as_planned(old: Fabric, new: Fabric) -> Fabric:
    """Return the fabric to plan on during a change. Whatever fits it runs on the old and the new hardware.

    It has every part of both fabrics, since traffic and registers still have to leave the retired ones. A
    removed link between two remaining nodes is drained. A retired switch's links empty along with the switch.
    """
    changes, models = difference(old, new), {}
    for name in changes.remodelled:
        before, after = old.switches[name].model, new.switches[name].model
        least = SwitchModel(f"{before.name} to {after.name}", *map(min, limits_of(before), limits_of(after)))
        models[name] = replace(least, reprogram_ms=max(before.reprogram_ms, after.reprogram_ms))
    drained = [link for link in changes.retired_links if new.neighbours.keys() >= set(link)]
    return replace(
        _union(old, new, models, new.capacity_mbps),
        drained_links=frozenset(map(frozenset, drained)),
        slowed_links=frozenset(map(frozenset, changes.slowed)),
        has_interim_models=bool(models),
    )


def with_old_models(old: Fabric, new: Fabric) -> Fabric:
    """Return the new fabric as it is while no switch has changed its model."""
    models = _old_models(old, new)
    switches = {
        name: replace(each, model=models.get(name, each.model)) for name, each in new.switches.items()
    }
    return replace(new, switches=switches)


def _union(old: Fabric, new: Fabric, models: Mapping[str, SwitchModel], mbps: Mapping[Ends, float]) -> Fabric:
    """Join two fabrics. Everything is as in `new`, except for the given `models` and speeds."""
    switches: dict[str, Switch] = {}
    for name, model in _old_models(old, new).items():
        switches[name] = replace(old.switches[name], model=model)
    for name, switch in new.switches.items():
        switches[name] = replace(switch, model=models.get(name, switch.model))
    links = [Link(link.a, link.b, mbps[link.a, link.b]) for link in new.links]
    links += [link for link in old.links if (link.a, link.b) not in new.capacity_mbps]
    endpoints = dict(old.endpoints)
    for name, endpoint in new.endpoints.items():
        earlier = old.endpoints[name].switches if name in old.endpoints else ()
        endpoints[name] = Endpoint(name, tuple(dict.fromkeys((*endpoint.switches, *earlier))))
    return replace(new, switches=switches, links=tuple(links), endpoints=endpoints)


def _old_models(old: Fabric, new: Fabric) -> dict[str, SwitchModel]:
    """Give each old switch's model, under another name if the new fabric has redefined its own."""
    defined = {switch.model.name: switch.model for switch in new.switches.values()}
    models = {}
    for name, switch in old.switches.items():
        is_redefined = defined.get(switch.model.name, switch.model) != switch.model
        models[name] = (
            replace(switch.model, name=f"old {switch.model.name}") if is_redefined else switch.model
        )
    return models


def share_out(fabric: Fabric, placed: Mapping[str, str], machines: Sequence[str]) -> dict[str, str]:
    """Give a machine to each node that is not yet `placed`. A domain stays on one, with most of its links.

    A machine's load is its share of the processes plus its share of the traffic. Busy domains go first.
    """
    domains = defaultdict(list)
    for switch in fabric.switches.values():
        domains[switch.domain].append(switch.name)
    for endpoint in fabric.endpoints.values():
        domains[fabric.switches[endpoint.switches[0]].domain].append(endpoint.name)
    traffic = _shares_of_traffic(fabric)
    weights = {name: share + 1 / len(traffic) for name, share in traffic.items()}
    load, chosen = defaultdict[str, float](float), {}
    for name, machine in placed.items():
        load[machine] += weights.get(name, 0.0)
    for domain in sorted(domains.values(), key=lambda d: (-sum(map(traffic.__getitem__, d)), -len(d))):
        homes = [placed[name] for name in domain if name in placed]
        machine = homes[0] if homes else min(machines, key=load.__getitem__)
        for name in domain:
            if name not in placed:
                chosen[name] = machine
                load[machine] += weights[name]
    return chosen


def _shares_of_traffic(fabric: Fabric) -> dict[str, float]:
    """Estimate each node's share of the traffic between domains, by the capacity of its links to others."""
    shares, switches = dict.fromkeys(fabric.neighbours, 0.0), fabric.switches
    between = [link for link in fabric.links if switches[link.a].domain != switches[link.b].domain]
    total_mbps = 2 * sum(link.mbps for link in between)
    for link in between:
        for end in (link.a, link.b):
            shares[end] += link.mbps / total_mbps
    return shares
