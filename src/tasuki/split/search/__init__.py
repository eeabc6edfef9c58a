"""Chooses the segment of each table, so that the worst cut carries the fewest bytes.

Start at `solver.py`. By default `annealing` searches, and `recutting` improves each of its results by the
minimum cuts of `flows`. docs/design/solvers.md compares the solvers.
"""

from tasuki.split.search.graph import UnitGraph
from tasuki.split.search.problem import EVERY_CLASS, SearchUnit, Solution, SplitProblem, Start, Value
from tasuki.split.search.solver import solve

__all__ = ["EVERY_CLASS", "SearchUnit", "Solution", "SplitProblem", "Start", "UnitGraph", "Value", "solve"]
