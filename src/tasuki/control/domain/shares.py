"""Which controller takes which node."""

import zlib
from collections.abc import Collection, Sequence

from tasuki.fabric import Fabric


def homes(fabric: Fabric, controllers: Collection[str]) -> dict[str, str]:
    """Equal shares that keep a domain together where they can. An endpoint goes with its first switch."""
    domains = {name: switch.domain for name, switch in fabric.switches.items()}
    domains |= {name: domains[endpoint.switches[0]] for name, endpoint in fabric.endpoints.items()}
    nodes = sorted(domains, key=lambda node: (domains[node], node))
    names = sorted(controllers)
    return {node: names[index * len(names) // len(nodes)] for index, node in enumerate(nodes)}


def stand_in(node: str, alive: Sequence[str]) -> str:
    """Spreads the share of a lost controller over all the others."""
    return alive[zlib.crc32(node.encode()) % len(alive)]
