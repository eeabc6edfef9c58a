# On several machines, the store of a stopped cluster could not be reached

**Seen.** It was left by [the fix for one machine](stopped-etcd-cluster.md). `store verify`, `backup` and `restore` needed
`tasuki up`, which also starts the switches, and has them carry traffic with the state that is about to be replaced.

**Cause.** The members stop with `tasuki up`, and only that could start them.

**Fix.** `tasuki store serve` runs a machine's members alone, by the usual rules of admission. A cluster file with one machine needs not
even that. No command on one machine of several can do without the others. Machine A's folder is the same whether all three ended together,
or B and C went on and acknowledged more. So a backup from it alone would be wrong in the second case, and a restore into it alone would be
outvoted.

**Test.** `test_a_stopped_cluster_on_several_machines_is_backed_up` in `tests/cluster/test_backups.py`. It used to ask for what cannot be
done. It now serves the members, and also restores.

**Cost.** One command must be run on each member's machine. With no quorum the others wait 10 s before they say so.
