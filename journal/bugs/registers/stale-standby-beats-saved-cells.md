# After a stop and a start, a standby's older cells beat the saved ones

**Seen.** In the simulator, an owner was cut off from its standby, and the cluster was stopped and started with no restart. The register
repeated its last number, and no loss was reported.

**Cause.** The standby became the owner while it still held its closed generation, and a switch that has a register kept that rather than
the saved cells.

**Fix.** A generation names the saved registers that have no holder left. What a switch still has of those gives way.

**Test.** `test_saved_cells_replace_what_a_switch_still_has_only_if_no_holder_is_left`, in `tests/forwarding/test_machine.py`.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
