"""Fabrics that are made from other fabrics."""

from dataclasses import replace

from tasuki.fabric import Endpoint, Fabric


def without(fabric: Fabric, *gone: str) -> Fabric:
    """Leaves out some switches and racks, with all their links."""
    endpoints = {}
    for name, endpoint in fabric.endpoints.items():
        if name not in gone:
            endpoints[name] = Endpoint(name, tuple(each for each in endpoint.switches if each not in gone))
    return replace(
        fabric,
        switches={name: each for name, each in fabric.switches.items() if name not in gone},
        links=tuple(link for link in fabric.links if link.a not in gone and link.b not in gone),
        endpoints=endpoints,
    )
