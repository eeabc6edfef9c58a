# What a backup may give

**Problem.** A restore began with the backup's whole state, and then corrected a list of parts by hand, in two files. Three bugs were parts that the list lacked: a move's
drained switches, the machines, and the routes that a cut-off rack still ran on a port.

| option | why not, or why |
|---|---|
| Add the missing parts to the list. | The list had been extended several times already. |
| Refuse a restore while a move, a restart or a change is under way. | Those wait for dead machines, which is when a restore is needed. |
| Drain a wave's switches again after the restore. | That races the order to end their processes, which cannot be taken back. |
| **Name a source for every table, and build the state from those.** | Chosen. A table with no source makes every restore fail, and so every test of one. |

**The invariant.** A backup gives only what was asked for and acknowledged. What is true of the hardware, and every order that the hardware has been given, comes from the state that is
replaced, even if that is another store's. `rollout/operations/restore_sources.py` enforces it. A node's record is built from named fields, so a field that is added later never comes from a backup.

**Left as it was.** The operator's own maintenance is a request, and is as in the backup. A switch that is being retired, and whose process has not been told to end, returns to
service and is drained again, since the backup's deployments may need it to start.
