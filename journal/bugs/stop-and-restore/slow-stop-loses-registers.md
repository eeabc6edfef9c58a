# A slow planned stop lost every tenant's registers

**Seen.** With 24 MB of registers in use and a healthy leader, SIGTERM was cut off after 15 s. It exited with 0, and even a register of 50
cells was lost.

**Cause.** The supervisor bounded the whole request, and all cells were stored in one commit, as dictionaries.

**Fix.** The supervisor waits for as long as the orchestrator that has its request leads. Each deployment's pages are stored by themselves,
the smallest first. What could not be saved is named, and the exit code is 1.

**Test.** `test_a_stop_is_waited_for_as_long_as_its_leader_works_at_it` in `tests/cluster/test_planned_stop.py`, and
`test_a_stop_says_what_it_could_not_save` in `tests/cluster/test_large_registers.py`.

**Cost.** A stop has no fixed limit any more, and makes one commit for each deployment with registers.

**Found by.** The independent review of the store in 0.3.0.
