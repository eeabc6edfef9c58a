# An edit that waited across an upgrade emptied preset cells

**Seen.** A cell that was preset to 50 and held 51 became 0 when a resize went live.

**Cause.** The migration gave the waiting build the register's id, and not its presets. The switch took that for presets that had been
withdrawn.

**Fix.** `old_cells.inherit_in_waiting_edit` writes the inherited presets into the build's banks, and keeps registers that the edit only
declares. A waiting `VERIFY_AND_COMMIT` of 0.3.0 now clears the arrays. Cells that 0.5.0 has emptied already cannot be brought back, and an
old waiting edit still shows no warning of the cells that it drops.

**Test.** `tests/cluster/test_waiting_edits.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
