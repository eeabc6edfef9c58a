# An edit that kept a register, but no longer used it, erased it

**Seen.** Version 2 declared the same register as version 1, and no longer applied the table that touched it. After an undo the 51st packet got 1, and no loss was
reported. A check of the data plane found it.

**Cause.** A build knew only the registers that its segments use. So version 2 had none to keep, and version 3 began a new one.

**Fix.** A build also lists the earlier registers that its program still declares. Their holders stay keepers until the last packet has run and the leader
has stored the cells. A later version that uses one starts from those, as after a planned stop. To keep it on a switch would have taken room that the specification
does not charge.

**Test.** `test_a_register_keeps_its_cells_through_a_version_that_only_declares_it` in `tests/cluster/test_lone_registers.py`, and three in `tests/rollout/test_keepers.py`.

**Cost.** Room in the store, for as long as the register is declared.
