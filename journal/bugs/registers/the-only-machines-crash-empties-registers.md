# The crash of a cluster's only machine emptied its registers

**Found by** a model, by reading, and then shown once on real processes.

**Seen.** A cell was written. 5 s later every switch, rack and orchestrator got SIGKILL. After their start the register was empty, and `register_losses` had risen.
The known issues had said that such a crash costs about a second of writes. That is true only where there is a second machine.

**Cause.** A machine that has every node is no risk group. So `custody.is_exposed` is false, and the leader does not store the cells.

**Fix.** [One snapshot, and a log on each node](../../decisions/one-snapshot-and-a-log.md).

**What was turned down.** Storing such registers every second would cut the loss to that second, and is possible. To count them as exposed is not enough:

- Every flip and drain of a one-machine cluster would then wait for the store, and large registers would take its room.
- By reading, a slow periodic save could replace the later cells that a backup has just stored, since `save_unless_older` compares only terms.
- Some tests on real clusters expect the store to have no cells, and would depend on timing.

**Test.** `test_killing_processes_at_one_instant_keeps_every_register`.
