"""Chooses the switches that hold each segment's copies."""

from tasuki.place.hosts.choice import Chooser, Shortage, Tactics, fewest_hops
from tasuki.place.hosts.prices import Prices, crowded_switches
from tasuki.place.hosts.room import HostRoom, Site, idle_share_is_low, pack_cached, totals
from tasuki.place.hosts.turns import succeed_in_turns

__all__ = [
    "Chooser",
    "HostRoom",
    "Prices",
    "Shortage",
    "Site",
    "Tactics",
    "crowded_switches",
    "fewest_hops",
    "idle_share_is_low",
    "pack_cached",
    "succeed_in_turns",
    "totals",
]
