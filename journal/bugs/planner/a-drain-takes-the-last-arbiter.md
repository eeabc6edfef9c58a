# A drain takes the last arbiter, despite `min_copies`

**How it showed.** Three switches had memory, and two of them ran a register with `min_copies: 2`. A drain of the third was granted. With no leader, one holder's crash then stopped all of 60 packets. 0.7.0 blocked that drain.
Another tenant's version that reprograms the third switch does the same for one outage. The status says `single_failure` meanwhile, and no write is lost.

**Cause.** 0.7.0 compared the warnings of the routes before and after a detour, and those know of arbiters. [The rules that replaced this](../../decisions/one-set-of-rules-for-backups.md) see only copies and the graph.

**Fix.** An operator's drain is again blocked if its detour loses an arbiter (`draining/arbiters.py`). No rehearsal foresees that, so edits and changes of the fabric are not checked: they would be accepted and wait for good.

**Still open.** Those two, and the drain of a holder whose successor is the only arbiter, which 0.7.0 blocked. A count of the switches with room did block that drain, but only after the move, and the routes still had no arbiter. It was left out. The placer and the rehearsals must learn of arbiters.

**Test.** `tests/rollout/test_redundancy.py`. The edit and the holder's drain are expected to fail.

**Cost.** Such a drain needs room, or `allow_drops`, as in 0.7.0.

**Found by.** A model that wrote none of the code, on real clusters.
