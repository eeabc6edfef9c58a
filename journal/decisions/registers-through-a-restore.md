# Registers through a restore

**The problem.** A running cluster's backup had no registers, and a restore dropped any cells that might be out of date. An empty register gives every count
again, so it is further from the truth than an old one.

| option | outcome |
|---|---|
| Tell unused registers by their deployment's packet counts. | Not built. Stored counts lag, and a controller's writes are in none. |
| Have the restore make a planned stop first. | Not built. A restore that is killed would leave the cluster stopped, and a restore must change all or nothing. |
| Keep the running generations, and hand the cells over as an edit does. | Not built. It alone would lose no write. But their hosts have later rows than the restored log, which freezes the leader, and deployments that the backup lacks would need room. |
| Store every register all the time. | Not built. It costs the store's bandwidth for a rare event. |
| **Store every register just before a backup and a restore.** | Chosen. Neither command needs a leader any more than before. |

A deployment whose version has not changed keeps the cells from just before the restore, and any other gets the backup's. A stopped cluster's backup always brings
its own cells back, since they are all of one instant, and an operator may want just that. Writes between the copy and the restore's commit are lost, so
`register_losses` rises.
