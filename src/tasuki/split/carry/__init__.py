"""Decides which values cross a cut, and in which bits: as an estimate for the search, then exactly."""

from tasuki.split.carry.abstraction import Abstraction, abstract, renamed_node
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.conditions import ALWAYS, NEVER, Condition, gates_of
from tasuki.split.carry.cuts import SegmentPart, parts_of
from tasuki.split.carry.layout import CutLayout, FreeSlots, ValueGroup
from tasuki.split.carry.witness import WorstPacket, witness_of

__all__ = [
    "ALWAYS",
    "NEVER",
    "Abstraction",
    "Coding",
    "Condition",
    "CutLayout",
    "FreeSlots",
    "SegmentPart",
    "ValueGroup",
    "WorstPacket",
    "abstract",
    "gates_of",
    "parts_of",
    "renamed_node",
    "witness_of",
]
