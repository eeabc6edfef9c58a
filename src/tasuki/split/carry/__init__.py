"""Decides what crosses a cut, and in which bits: for the search to weigh, and then for the cuts it chose."""

from tasuki.split.carry.abstraction import Abstraction, abstract
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.cuts import Part, parts_of
from tasuki.split.carry.layout import WORD_BITS, Layout, Piece, Placed
from tasuki.split.carry.slots import Slot

__all__ = [
    "WORD_BITS",
    "Abstraction",
    "Coding",
    "Layout",
    "Part",
    "Piece",
    "Placed",
    "Slot",
    "abstract",
    "parts_of",
]
