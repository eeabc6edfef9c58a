# After a lost store, nothing said that a restore had lost packets

**Seen.** Packets inside the running routes are lost by a restore. If the store was lost, or the backup is of 0.3.0, nothing is booked for them.

**Cause.** The figure is what has entered and not come out. That takes the counts of every rack's earlier processes, and those since the backup were in the lost store.
So were the program's counters from switches that have been reprogrammed since. No fix can bring either back.

**Fix.** To book the difference all the same lost. A backup's racks have reported at different moments, so every restore of a backup that was taken under traffic would count packets that had arrived.

**Since.** Mended by [one table of run states](../../decisions/one-table-of-run-states.md).

**Later.** The packets are now counted too, if the backup's racks have not restarted: their counts run from their boots, so the settlement finds the difference. If they have, there is only the gap.

**Test.** `test_the_loss_is_reported_as_unknown_if_the_store_was_lost_before_a_restore` in `tests/rollout/test_stops.py`.

**Cost.** None.

**Found by.** Work on [the first fix](a-restore-hid-drops-and-brought-old-cells.md).
