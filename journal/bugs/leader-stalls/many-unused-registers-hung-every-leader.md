# Many unused registers hung every leader

**Seen.** Found by a check of the clients' interfaces. A program declared 100,000 registers that nothing uses, and preset them. It was accepted, and each orchestrator then hung in turn.

**Cause.** To release keepers, the leader searched the list of all registers once for each register, before anything was saved. Only their bytes were bounded, although each is in the ledger by name.

**Fix.** The lists are made once, as sets. A version may keep the cells of 1,024 unused registers. Those with no cells or presets do not count.

**Test.** `test_the_leaders_work_grows_only_in_proportion_to_the_registers_that_are_declared` in `tests/rollout/test_keepers.py`, and `test_the_number_of_unused_registers_that_keep_cells_is_bounded` in `tests/control/test_builds.py`.

**Cost.** That limit is new.
