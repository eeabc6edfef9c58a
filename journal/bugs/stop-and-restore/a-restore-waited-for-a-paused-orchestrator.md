# A restore waited three minutes for a paused orchestrator

**Seen.** A test of restores took that long.

**Cause.** Backups and restores first ask the leader to store the registers. That request may take 180 s, and a paused orchestrator accepts its connection.

**Fix.** A short request first finds out whether anybody leads.

**Test.** `test_a_restore_gives_its_fabric_to_an_orchestrator_that_was_started_with_another` in `tests/cluster/test_backups.py`, by its time limit.
