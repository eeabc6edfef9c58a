"""Hosts, routes and backups for segments, and the gate that rechecks any plan."""

from tasuki.place.bookings import Bookings, pinned_by
from tasuki.place.gate import gate
from tasuki.place.limits import split_limits
from tasuki.place.making_room import NoRoom, RoomMade, make_room
from tasuki.place.model import (
    TOLERANCE_MBPS,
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
    each_copy,
)
from tasuki.place.network import FAR, Network
from tasuki.place.placing import place
from tasuki.place.routes import route

__all__ = [
    "FAR",
    "TOLERANCE_MBPS",
    "Bookings",
    "Chain",
    "ChainSegment",
    "Copy",
    "Load",
    "Network",
    "NoRoom",
    "Occupancy",
    "Outage",
    "PickUp",
    "Placed",
    "Placement",
    "RoomMade",
    "Route",
    "Routing",
    "each_copy",
    "gate",
    "make_room",
    "pinned_by",
    "place",
    "route",
    "split_limits",
]
