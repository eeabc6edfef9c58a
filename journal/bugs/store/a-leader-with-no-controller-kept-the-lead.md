# A leader that reached no controller kept the lead

**How it showed.** It still reached etcd, and acknowledged an edit that was not live a minute later.

**Cause.** Only the store could end a term.

**Fix.** Such a leader sets `needs_relief` in the store's head. Another orchestrator that completes a handshake with a controller
takes over 2 s later. Simply resigning would have passed the lead round for as long as all controllers were dead.

**Test.** `test_a_leader_that_asks_for_relief_is_replaced_only_by_one_that_can_do_better` in `tests/store/test_term.py`.

**Cost.** One more field in the head.

**Found by.** The independent review of partitions in 0.3.0.
