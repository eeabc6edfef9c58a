"""Decides which values cross a cut, and in which bits: as an estimate for the search, then exactly."""

from tasuki.split.carry.abstraction import Abstraction, abstract
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.conditions import ALWAYS, NEVER, Condition, gates_of
from tasuki.split.carry.cuts import Part, parts_of
from tasuki.split.carry.layout import Group, Layout, Room
from tasuki.split.carry.witness import Witness, witness_of

__all__ = [
    "ALWAYS",
    "NEVER",
    "Abstraction",
    "Coding",
    "Condition",
    "Group",
    "Layout",
    "Part",
    "Room",
    "Witness",
    "abstract",
    "gates_of",
    "parts_of",
    "witness_of",
]
