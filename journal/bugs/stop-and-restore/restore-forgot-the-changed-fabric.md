# After a restore into a lost store, a replaced machine kept the first fabric

**Seen.** A check of the operator's tools added switches, lost the store, restored it, and then replaced a machine. That ran only the nodes
of the cluster file, and the rest stayed down.

**Cause.** A restore keeps the fabric of the store that it replaces. An empty store has none, so the leader had nothing to tell the
machines, and each went by its own folder.

**Fix.** On several machines the restore then stores the fabric of the machine on which it runs, with the addresses of its nodes.

**Test.** `test_a_machine_that_is_replaced_after_a_restore…` in `tests/cluster/test_backups.py`.

**Cost.** If that machine has itself lost its folder, the fabric is that of the cluster file. A backup that does not fit it is refused, as
before.
