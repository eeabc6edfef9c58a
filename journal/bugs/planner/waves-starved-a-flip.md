# Others' waves starved a flip, and got its release placed again

**How it showed.** A review of the stored schedules ran the promise check on `planted-wan`. With no node down, two versions had all their
copies, could not flip, and were placed again on other switches, one of them twice. They went live after 102 and 172 s.

**Cause.** A schedule proves that a flip succeeds at rest. On a full WAN its routes cross some switch of nearly every wave, and a flip, unlike
a drain, had no right of way. Even once its routes were being installed, the next wave replaced them. After a second of that the release
was taken to be misplaced. Its new switches made more waves, which did the same to others.

**Fix.** A flip that fails while routes are not at rest has the right of way until it is committed, or has failed at rest. No new wave
begins for an edit meanwhile, detours end at once, and the release is not placed again. That lasts 30 s at most, or 10 s while a node is down.

**Test.** `tests/rollout/test_right_of_way.py`.

**Cost.** On full links, other edits' switches may wait for such a flip, usually for one wave.
