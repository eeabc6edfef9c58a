# A drain takes the last arbiter, despite `min_copies`

**How it showed.** Three switches had memory, and two of them ran a register with `min_copies: 2`. A drain of the third was granted. With no leader, one holder's crash then stopped all of 60 packets. 0.7.0 blocked that drain.
Another tenant's version that reprograms the third switch does the same for one outage. The status says `single_failure` meanwhile, and no write is lost.

**Cause.** 0.7.0 compared the warnings of the routes before and after a detour, and those know of arbiters. [The rules that replaced this](../../decisions/one-set-of-rules-for-backups.md) see only copies and the graph.

**Fix.** None yet. The old check depends on a search for routes, so it would again let rehearsals and the planner disagree. The rules need a switch in reach with room for the cells.

**Test.** `tests/rollout/test_redundancy.py`, expected to fail.

**Found by.** A model that wrote none of the code, on real clusters.
