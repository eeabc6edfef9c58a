# A backup beside an upgrade took the state folder, and could end the cluster

**Seen.** A check of the core promises ran backups beside upgrades. In one of about eleven the backup deleted `cluster.json`. With two
pauses to line them up, the new supervisor found its folder taken, and every process ended with no planned stop.

**Cause.** The `exec` closed the folder's lock, and the next version took it a second later. Meanwhile the cluster passed for stopped.

**Fix.** The lock's descriptor stays open through the `exec`, and its number is in the inheritance.

**Test.** `test_the_state_folder_is_held_throughout_an_upgrade` in `tests/cluster/test_planned_stop.py`.

**Cost.** The inheritance has one more field.
