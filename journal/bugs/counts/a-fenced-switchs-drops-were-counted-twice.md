# A fenced switch's drops were counted twice

**Found by.** The simulator, at seed 8210453 of `--registers`.

**How it showed.** `switch_failure` was 4, for 2 lost packets.

**Cause.** An owner was given up with packets at its gate, and returned before its generation had closed. It removed the generation and counted them. The leader booked its last balance too.

**Fix.** Such a generation's counts are settled, as they are after a silent node's return.

**Test.** `test_the_packets_at_the_gate_of_an_owner_that_was_given_up_and_returns_are_counted_once`.

**Cost.** None.
