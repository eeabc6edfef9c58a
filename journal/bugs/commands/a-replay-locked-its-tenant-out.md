# A replay of a large table locked its tenant out

**Seen.** Found by a model that wrote none of the code. `plan --replay` of two million rows got 429, and so did `entries add` on the tenant's other deployment.

**Cause.** The copy that goes to the worker was charged as a listing, 40 s of the tenant's rate. The same request then read again. A listing of ten million rows also cost more than the longest wait. And every command that writes first reads the tables, which waited behind that debt.

**Fix.** A copy counts for a 128th of its rows, since it decodes none. No one request is charged more than the longest wait. A read of no rows has a rate of its own.

**Test.** `tests/entries/test_large_tables.py` and `tests/writes/test_log.py`.
