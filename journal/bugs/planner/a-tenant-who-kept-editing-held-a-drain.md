# A tenant who kept editing held a drain

**How it showed.** With an edit every 0.7 s, none went live, and the drain of the old host was `draining` until they
stopped.

**Cause.** Each edit replaced the target before it was loaded, and the drain waited for a flip.

**Fix.** Once the target is three versions ahead, the release that serves moves by itself. No edit, pause or resumption
cancels that move.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** The tenant's next edit waits for that move, which takes about one rollout.

**Found by.** The independent review of rollouts in 0.3.0.
