# Open: after a lost store, the packets that a restore loses are not counted

**Seen.** Packets inside the running routes are lost by a restore. If the store was lost, or the backup is of 0.3.0, nothing is booked for them.

**Cause.** The figure is what has entered and not come out. That takes the counts of every rack's earlier processes, and those since the backup were in the lost store.
So were the program's counters from switches that have been reprogrammed since. No fix can bring either back.

**Fix.** To book the difference all the same lost. A backup's racks have reported at different moments, so every restore of a backup that was taken under traffic would count packets that had arrived.

**Test.** `test_nor_does_the_loss_of_the_store` in `tests/rollout/test_stops.py` is expected to fail.

**Cost.** None.

**Found by.** The developer of [the first fix](bug-a-restore-hid-drops-and-brought-old-cells.md).
