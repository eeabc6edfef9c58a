# A P4Runtime call with the same key applied twice

**How it showed.** Repeated, VERIFY_AND_COMMIT cleared counters and registers again, a register write undid a later one,
an INSERT zeroed its row's count, and COMMIT ended as NOT_FOUND.

**Cause.** Only entries and versions had receipts, and a call does more than those.

**Fix.** A receipt now covers the whole call, and holds each update's status. A call that sets counters or registers
stores it once more when it is done. A repeat waits while the call that it repeats is under way.

A leader may die after a cell is set and before that is stored. So counters are set in one commit with the request's
name, and a register's owner remembers the orders of the last 50 s by name (`tests/control/domain/test_reads.py`).

Those names [now move with the cells](../registers/a-moved-register-was-written-twice.md).

**Test.** `tests/p4runtime/test_truthfulness.py`, the three tests named `test_a_repeated_…`.

**Cost.** One more commit for a keyed Write that changes counters or registers, and for a keyed
SetForwardingPipelineConfig. `tasuki connect` gives every call a key.

**Found by.** The independent review of writes in 0.3.0.
