# A controller that had stopped reading made another get packet-ins twice

**Seen.** Found by a review of [the fix that lends packet-ins again](a-term-ends-with-packet-ins-in-hand.md), which caused it. One role's controller stopped reading. At a change of leader 18 s later,
another role's got 265 packet-ins a second time.

**Cause.** The stalled stream kept its loans open, so the next leader was lent them. The other relay remembered only its last 512 loans.

**Fix.** A loan's name has its endpoint, the epoch and the time, so names rise. A relay keeps only the furthest place that it has reached for each endpoint. And a loan that a leader
has renewed for 5 s is counted as unread, and not lent again.

**Test.** `test_a_relay_passes_over_a_loan_that_it_has_had_however_long_ago` in `tests/p4runtime/test_fetching.py`, and `test_but_not_one_that_a_controller_has_left_unread_for_long` in `tests/emulator/node/test_cpu_ports.py`.

**Cost.** A controller that is over 5 s behind loses what the leader held for it, counted, as it did before.
