# An upgrade ended a register's last holder before its successor had the cells

**Seen.** Found by a check of the operator's tools. The old holder was ended 0.2 s after its drain, with its hand-over still in a leaf that
only forwards. When that leaf was killed, the latest writes were lost, though neither holder had crashed.

**Cause.** A restart asked only whether the switch had closed its routes. A reprogramming also asks whether its cells are confirmed and its
counts final.

**Fix.** A restart asks the same.

**Test.** `test_an_upgrade_ends_no_switch_whose_cells…` in `tests/rollout/test_fabric_changes.py`.

**Cost.** Each restart of a holder waits for one more report.
