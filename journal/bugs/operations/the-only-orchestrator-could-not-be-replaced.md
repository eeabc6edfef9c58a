# The only orchestrator could not be replaced

**Seen.** With `--orchestrators 1`, its machine was lost. `cluster remove` and `cluster move` failed.

**Cause.** Both asked the leader whether the last change had ended.

**Fix.** With no leader they ask the store's members, and write a file only if it moves an orchestrator.

**Test.** `tests/cluster/test_replacing_machines.py`.

**Cost.** Without a leader nobody checks that all machines have the present layout. Each still refuses a file that was not made from its own.

**Found by.** A model that wrote none of the code.
