"""Chooses the segment of each table, so that the worst cut carries the fewest bytes."""

from tasuki.split.search.problem import (
    EVERY_CLASS,
    MAX_CLASSES,
    Problem,
    Solution,
    Start,
    Unit,
    Value,
    without_dominated_classes,
)
from tasuki.split.search.solver import solve

__all__ = [
    "EVERY_CLASS",
    "MAX_CLASSES",
    "Problem",
    "Solution",
    "Start",
    "Unit",
    "Value",
    "solve",
    "without_dominated_classes",
]
