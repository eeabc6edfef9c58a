# A P4Runtime call with the same key applied twice

**How it showed.** Repeated, VERIFY_AND_COMMIT cleared counters and registers again, a register write undid a later one,
an INSERT zeroed its row's count, and COMMIT ended as NOT_FOUND.

**Cause.** Only entries and versions had receipts, and a call does more than those.

**Fix.** A receipt now covers the whole call, and holds each update's status. A call that sets counters or registers
stores it once more when it is done. A repeat waits while the call that it repeats is under way.

**Test.** `tests/p4runtime/test_truthfulness.py`, the three tests named `test_a_repeated_…`.

**Cost.** One more commit for a keyed Write that sets counters or registers, which includes an INSERT into a table with
a direct counter, and for a keyed SetForwardingPipelineConfig. `tasuki connect` gives every call a key.
