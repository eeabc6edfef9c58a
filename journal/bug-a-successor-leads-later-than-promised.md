# Open: a successor leads later than is promised

**Seen.** P90 promises another leader 0.3 s after a kill, and 3.5 s after a pause. It first answered 0.6 to 3 s after a kill, 3.8 to 4.6 s
after a pause, and 4.8 to 8.4 s after a cut, on busy cores.

**Cause.** Those two times are only the silences that a candidate waits for. It counts them from its next look at the store, which is up to
0.1 s later, or after etcd's own election. Then it bids, loads the state and waits for the nodes' reports.

**Fix.** None tried. Shorter silences would depose more leaders that are only slow.

**Test.** `test_a_successor_leads_as_soon_as_is_promised` in `tests/control/test_giving_way.py` is expected to fail. It shows only the part
before the bid.

**Found by.** The promise check.
