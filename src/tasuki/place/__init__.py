"""Hosts, routes and backups for segments, and the gate that rechecks any plan."""

from tasuki.place.bookings import Bookings
from tasuki.place.gate import gate
from tasuki.place.limits import split_limits
from tasuki.place.model import (
    Chain,
    ChainSegment,
    Copy,
    Load,
    Occupancy,
    Outage,
    PickUp,
    Placed,
    Placement,
    Route,
    Routing,
)
from tasuki.place.network import FAR, Network
from tasuki.place.placing import place
from tasuki.place.routes import route

__all__ = [
    "FAR",
    "Bookings",
    "Chain",
    "ChainSegment",
    "Copy",
    "Load",
    "Network",
    "Occupancy",
    "Outage",
    "PickUp",
    "Placed",
    "Placement",
    "Route",
    "Routing",
    "gate",
    "place",
    "route",
    "split_limits",
]
