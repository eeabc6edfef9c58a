"""From usable copies to the forwarding graph of one generation."""

from tasuki.place.routes.ecmp import COMFORTABLE_FILL
from tasuki.place.routes.paths import Link, Loads, Path, entries_are_scarce, larger_load
from tasuki.place.routes.registers import writes_mbps
from tasuki.place.routes.routing import lay_primary, route
from tasuki.place.routes.traffic import WRITES, EcmpPath, TrafficMatrix, loads_by_sender

__all__ = [
    "COMFORTABLE_FILL",
    "WRITES",
    "EcmpPath",
    "Link",
    "Loads",
    "Path",
    "TrafficMatrix",
    "entries_are_scarce",
    "larger_load",
    "lay_primary",
    "loads_by_sender",
    "route",
    "writes_mbps",
]
