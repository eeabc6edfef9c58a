# A replay and a file's trace forgot the cells of a register that was only declared

**Seen.** Found by a model that wrote none of the code. `plan --replay` said that no packet would change, and all did.

**Cause.** The snapshot had only the registers of the serving chain, and trials had their own rule for presets.

**Fix.** The snapshot has the stored cells too, and trials get their presets from the compiler's function.

**Test.** `test_a_trial_starts_from_the_cells_of_a_register_that_is_only_declared` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
