# Open: a leader that loses only the store's ports holds requests

**Seen.** By reading, and then in the test. Another leads after 3.5 s, and the old leader keeps its callers until it gives the store up.
That took up to 16 s in [the cuts that are mended](bug-a-cut-off-leader-held-requests.md).

**Cause.** While every other orchestrator's machine answers, it takes the store's silence for a stall that they share. It does not ask them
who leads.

**Fix.** None tried. It could ask them for their epochs.

**Test.** `test_one_that_has_lost_only_the_store_holds_no_request_once_another_leads` in `tests/control/test_giving_way.py` is expected to
fail.

**Found by.** The developer of the fixes for the operator's tools.
