# A moved orchestrator fought its former self for the lead

**Seen.** About a term began each second, until the old machine had the new cluster file.

**Cause.** An orchestrator did not wait for a leader of its own name.

**Fix.** It does not wait for one at its own address.

**Test.** `tests/store/test_term.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
