"""The default solver: simulated annealing over which segment each unit is in, and which are repeated.

`walk` says what one move is, `prices` what a split is worth, `runs` how it cools, and `schedule`
how time is spent.
"""

from tasuki.split.search.annealing.schedule import Effort, anneal, within

__all__ = ["Effort", "anneal", "within"]
