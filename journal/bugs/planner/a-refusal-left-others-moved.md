# A refusal left others moved

**How it showed.** One deployment was moved for a second, a third took the other switch of that plan, and the second got
409.

**Cause.** Nothing held the plan's room while its moves ran.

**Fix.** All its placements are held as candidates until it ends. If a drain or a failure spoils a plan after a move has
been made, the answer is 503 and no refusal.

**Test.** `tests/rollout/test_making_room.py`.

**Cost.** An edit that needs the held room waits for the plan to end.

**Found by.** The independent review of rollouts in 0.3.0.
