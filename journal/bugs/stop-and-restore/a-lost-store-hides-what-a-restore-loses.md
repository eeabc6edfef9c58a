# After a lost store, nothing said that a restore had lost packets

**Seen.** Packets inside the running routes are lost by a restore. If the store was lost, or the backup is of 0.3.0, nothing is booked for them.

**Cause.** The figure is what has entered and not come out. That takes the counts of every rack's earlier processes, and those since the backup were in the lost store.
So were the program's counters from switches that have been reprogrammed since. No fix can bring either back.

**Fix.** To book the difference all the same lost. A backup's racks have reported at different moments, so every restore of a backup that was taken under traffic would count packets that had arrived.

**Since.** Mended by [one table of run states](../../decisions/one-table-of-run-states.md).

**Still open.** The gap is reported, but the packets are not counted. [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md) brought back
`test_the_loss_of_the_store_before_a_restore_hides_no_lost_packet`, which is expected to fail. To book the difference as `unknown_fate` was not tried.

**Test.** `test_the_loss_is_reported_as_unknown_if_the_store_was_lost_before_a_restore` in `tests/rollout/test_stops.py`.

**Cost.** None.

**Found by.** Work on [the first fix](a-restore-hid-drops-and-brought-old-cells.md).
