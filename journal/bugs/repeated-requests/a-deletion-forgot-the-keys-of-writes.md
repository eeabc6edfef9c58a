# A deletion forgot the keys of its deployment's writes

**Seen.** A write was repeated with its key and no age, over 30 s after its deployment was deleted. It was made again in the next deployment of that name, or in the undeleted one.

**Cause.** The traces of forgotten keys were deleted with the deployment, and its last receipts went 30 s later and left none.

**Fix.** The receipts become traces, and the traces stay in the store under the old id. A write is held against those of all its deployment's namesakes.
They take 4 MB at most, or 1,024 deployments, and the oldest go first. A new leader does not know their order. Merging them into the owner's share would bound them by tenant, but a deletion would then need room for a megabyte.

**Register writes.** The manual listed a second gap: a register remembers only 16,384 settled writes. But a write is settled only once the store has its receipt, which leaves a trace like any other. So that number matters only after a restore has taken the store's receipts back. On a real cluster, a repeat after 16,700 later writes got `UNAVAILABLE`, and left the cell alone.

**Test.** `tests/writes/test_spent_write_keys.py`.

**Found by.** A model that wrote none of the code.
