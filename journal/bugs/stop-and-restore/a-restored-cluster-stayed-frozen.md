# After a lost store, the restored cluster stayed frozen

**Seen.** The store was lost a few changes of leader after its backup. After a restore and a restart of every switch and rack, nothing was
carried, and `status` blamed a node.

**Cause.** A controller turns away any epoch below the highest that it has followed. The restore bid only above the backup's.

**Fix.** A restore asks the controllers for their epochs, and bids above those too. One that is out of reach just then
[took another fix](a-restore-misses-a-silent-controller.md).

**Test.** `test_a_lost_store_is_restored_with_no_restart_of_the_control_plane` in `tests/cluster/test_backups.py`.

**Cost.** A restore waits 1.5 s for a silent controller.

**Found by.** A check of the operator's tools.
