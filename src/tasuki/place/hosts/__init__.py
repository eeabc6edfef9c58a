"""Chooses the switches that hold each segment's copies."""

from tasuki.place.hosts.choice import Chooser, Shortage, Tactics, fewest_hops
from tasuki.place.hosts.prices import Prices, switch_prices
from tasuki.place.hosts.room import Room, Site, totals
from tasuki.place.hosts.turns import succeed_in_turns

__all__ = [
    "Chooser",
    "Prices",
    "Room",
    "Shortage",
    "Site",
    "Tactics",
    "fewest_hops",
    "succeed_in_turns",
    "switch_prices",
    "totals",
]
