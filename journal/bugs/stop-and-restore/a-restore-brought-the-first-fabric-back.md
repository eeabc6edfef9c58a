# On one machine, the restore of a lost store brought the first fabric back

**Seen.** The fabric was changed, and the store was lost and restored. An orchestrator that had not led since the change then led on the
first fabric. A link's drain stored that, and the added switches were stopped undrained. A check of the operator's tools found it.

**Cause.** A restore [stored the fabric](restore-forgot-the-changed-fabric.md) only on several machines. With none stored, an
orchestrator goes by the one that it was started with.

**Fix.** It is stored on one machine too.

**Test.** `test_a_restore_gives_its_fabric_to_an_orchestrator_that_was_started_with_another` in `tests/cluster/test_backups.py`.

**Cost.** None.
