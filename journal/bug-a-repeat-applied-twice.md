# A P4Runtime call with the same key applied twice

**How it showed.** Repeated, VERIFY_AND_COMMIT cleared counters and registers again, a register write undid a later one,
an INSERT zeroed its row's count, and COMMIT ended as NOT_FOUND.

**Cause.** Only entries and versions had receipts, and a call does more than those.

**Fix.** A receipt now covers the whole call, and holds each update's status. A call that sets counters or registers
stores it once more when it is done. A repeat waits while the call that it repeats is under way.

A leader may die after a cell is set and before that is stored. So counters are set in one commit with the request's
name, and a register's owner remembers the orders of the last 50 s by name (`tests/control/domain/test_reads.py`).

**Still open.** If the register also changes its owner before the repeat, it is written again, before the call is
answered. The names would have to be replicated and handed over with the cells, which was not tried. The test is
`test_a_repeated_register_write_is_passed_over_by_a_new_owner_too`, and is expected to fail.

**Test.** `tests/p4runtime/test_truthfulness.py`, the three tests named `test_a_repeated_…`.

**Cost.** One more commit for a keyed Write that changes counters or registers, and for a keyed
SetForwardingPipelineConfig. `tasuki connect` gives every call a key.

**Found by.** The independent review of writes in 0.3.0.
