# The reconciler works in time slices

**Problem.** A leader that writes nothing for 3.5 s is replaced, and [a busy one wrote nothing](../bugs/leader-stalls/busy-leaders-deposed-each-other.md).

Only the last option was built.

| option | verdict |
|---|---|
| A longer time-out, or a faster step | Either only moves the limit, and the first delays every true failover. |
| A heartbeat from another thread | A leader that hangs would keep its term, and reads and reports would still wait. |
| Steps in a thread | A step shares the planner's memory with admissions, and a step that hangs would keep the term. |
| A fixed number of deployments in each call | One deployment can cost a thousand times as much as another, and a starved process is slow at all of them. |
| Pieces of work, until the caller says that the slice is over | Chosen. The reconciler still has no clock, and a leader that hangs in a piece still falls silent. |

A slice is 25 ms, or as long as the interrupted work has had to wait, up to 100 ms. With a fixed slice, many readers would starve the planner.

**What failed.** At first every event during a round asked for another round. Reports come before every tick, so a round of two slices never rested. The simulator found that
once its slices were cut short. Configs were first cut by nodes alone, and a count of calls showed that one node's config grows with the deployments that cross it.

**What is not cut.** Some single walks of the state remain, such as a new leader's first indexes, the search for wanted moves, and the encoding of a save.
