# A register write that waited for a rollout was cut or dropped by a second edit

**Seen.** Found twice, by models that wrote none of the code. Version 2 widened and lengthened a register, and a Write waited for it. Version 3 changed the register again.
The Write got OK at once: 70,000 was stored as 112, a new cell stayed 0, and a preset overwrote a third.

**Cause.** The write waited only while its register equalled the latest version's. After version 3 it did not, so it went to version 1's owner, which cut the value and skipped the index.

**Fix.** An order is sent only while the committed generation has the register in the very form that the write was planned for. It waits while the latest version has that form,
and is otherwise planned again. A switch sets no cell of an order that does not fit. An order's name now covers its indexes, so a piece of a new plan is not taken for one that was written.

**Test.** `test_a_write_for_a_version_that_was_overtaken…` in `tests/control/test_register_writes.py`, `test_a_switch_sets_no_cell…` in `tests/control/domain/test_reads.py`,
and `tests/p4runtime/racing_writes.py`.

**Cost.** Such a write now waits for the later rollout too.
