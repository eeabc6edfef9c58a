"""The default solver: simulated annealing over which segment each unit is in, and which are repeated.

`walk` says what one move is, `prices` what a split is worth, `runs` how a walk cools, and `rounds` how time
is spent. `schedule` says where to start, which after an edit is the split that `edits` has repaired.
"""

from tasuki.split.search.annealing.rounds import SearchEffort, within
from tasuki.split.search.annealing.schedule import anneal

__all__ = ["SearchEffort", "anneal", "within"]
