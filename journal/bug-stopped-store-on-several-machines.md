# Open: on several machines, the store of a stopped cluster cannot be reached

**Seen.** The author of [the fix for one machine](bug-stopped-etcd-cluster.md) left it. `store verify`, `backup` and `restore` say that the
store has no quorum, and what to do.

**Cause.** The members stop with `tasuki up`, and nothing is left on the other machines that could start them. One machine's disk alone may
lack acknowledged writes, so reading that would give a wrong backup.

**Fix.** None. Run `tasuki up` on the members' machines first. No orchestrator need lead.

**Test.** `test_a_stopped_cluster_on_several_machines_is_backed_up` in `tests/cluster/test_backups.py`, which is expected to fail.

**Cost.** None.
