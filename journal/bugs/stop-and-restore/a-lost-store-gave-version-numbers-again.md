# After a lost store, version numbers were given again

**Found by** a model that wrote none of the code.

**Seen.** A backup was restored into a new store, and the next edit got a number that other content had had. A client that still expected that version could then edit over something that it had never seen.

**Cause.** Only the store knew the numbers.

| option | outcome |
|---|---|
| Ask the nodes, whose routes name their version | Not built. They must be restarted after a lost store, and then know nothing. |
| Skip more numbers than could have been given since the backup, as etcd's restore can for revisions | Not built. It needs nothing to survive, but every move to another store would jump by thousands or millions. |
| Write the number to a second place before an edit is answered | Not built. A stalled disk beside a sound store would stop edits. |
| **The leader notes the numbers in its state folder, a moment later** | Chosen. |

**What it leaves.** Numbers of the last 0.1 s, those of leaders on other machines, and all if the folder is lost too, are still given again. The restore says so.

**Test.** `test_a_restore_after_a_lost_store_gives_no_version_number_again` in `tests/cluster/test_backups.py`.

**Cost.** One small file is replaced after edits, at most ten times a second, in a thread.
