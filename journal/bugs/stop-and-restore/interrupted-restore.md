# A restore that was cut short left no leader

**Seen.** After `tasuki store restore` was killed, every orchestrator died at each start with "The address '' is not
HOST:PORT", and `tasuki up` exited with 1.

**Cause.** A restore leads with no address, and a candidate probed that address to see whether the leader had died.

**Fix.** A leader with no address is not probed, and is replaced after the usual silence. A restore also reads the ledger and
works out the new one before it deposes anyone.

**Test.** `tests/store/test_term.py`, `test_a_restore_that_…`.

**Cost.** Nothing.

**Found by.** The independent review of the store in 0.3.0.
