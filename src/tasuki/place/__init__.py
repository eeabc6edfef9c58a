"""Hosts, routes and backups for segments, and the gate that rechecks any plan."""

from tasuki.place.bookings import Bookings, pinned_by
from tasuki.place.detours import is_overloaded, spread
from tasuki.place.gate import gate, room_faults
from tasuki.place.limits import (
    Attempt,
    first_limits,
    lacks_room,
    limits_for_giving_way,
    next_limits,
    refusal_of,
    roomier_limits,
)
from tasuki.place.making_room import NoRoom, RoomMade, make_room
from tasuki.place.model import (
    GENERATIONS,
    SINGLE_FAILURE,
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
    SidePaths,
    Witness,
    each_copy,
    lacks_a_spare,
    most_route_entries,
    single_failures,
)
from tasuki.place.network import FAR, Network
from tasuki.place.placing import likely_copies, place, thorough_ms
from tasuki.place.redundancy import only_copies
from tasuki.place.routes import route
from tasuki.place.routes.reasons import pairs_without_an_endpoint, subjects_without_an_endpoint
from tasuki.place.routes.sram import SpareSram, SramLedger

__all__ = [
    "FAR",
    "GENERATIONS",
    "SINGLE_FAILURE",
    "TOLERANCE_MBPS",
    "Attempt",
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
    "SidePaths",
    "SpareSram",
    "SramLedger",
    "Witness",
    "each_copy",
    "first_limits",
    "gate",
    "is_overloaded",
    "lacks_a_spare",
    "lacks_room",
    "likely_copies",
    "limits_for_giving_way",
    "make_room",
    "most_route_entries",
    "next_limits",
    "only_copies",
    "pairs_without_an_endpoint",
    "pinned_by",
    "place",
    "refusal_of",
    "room_faults",
    "roomier_limits",
    "route",
    "single_failures",
    "spread",
    "subjects_without_an_endpoint",
    "thorough_ms",
]
