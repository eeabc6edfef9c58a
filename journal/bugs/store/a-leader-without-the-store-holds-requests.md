# A leader that lost only the store's ports held requests

**Seen.** By reading, during work on the fixes for the operator's tools. Another leads after 3.5 s, and the old leader kept its callers until it gave the store up.
That took up to 16 s in [the cuts that were mended before](a-cut-off-leader-held-requests.md).

**Cause.** While every other orchestrator's machine answers, it took the store's silence for a stall that they share.

**Fix.** The controllers already tell it when they follow a later epoch. If they have, and no write has landed for 3.5 s, it ends its term.

**Test.** `test_a_leader_that_has_lost_only_the_store_holds_no_request_once_another_leads` in `tests/control/test_giving_way.py`.

**Cost.** None. One that reaches no controller either, but does reach every orchestrator, waits as before.
