# Open: packets on their way to a wait are resumed a flip too late

**Found by** `python -m tests.simulator --order --replay 961016`, and once before by a seed that was not kept.

**Seen.** A rack was paused for 2 s, and woke just as both its links were put in hold-down. Ten packets for it reached their port behind later ones of their flow. All ten were among the 23 that counted as `late`, and no register met one out of order.

**Cause of one of the ten.** The routes that were laid in the hold-down have groups that wait. The next routes resumed those groups where packets were reported, or where a `Resume` feeds them directly (`_still_filling` in `routing/buffering.py`).
One waiting group belonged to a segment's entry that resumed packets reach through another switch. Its packets came after the next routes were laid, and were resumed one flip later.

**The other nine** had waited at the rack's switch, and were resumed towards the rack as that link went into hold-down. What passed them was not traced.

**Not tried.** To resume every waiting group that a `Resume` can lead to, however far behind it. That costs a route entry for each.

**Test.** `tests/simulator/test_resumed_order.py`, which is expected to fail. A change of the planner can take the seed another way, so it may also pass.
