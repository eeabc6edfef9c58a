# A restore keeps tokens, numbers and the audit trail

## The problem

A study of daily use, by a model that wrote none of the code, restored last night's backup. A tenant's replaced token worked again, and the new one did not.
Another tenant's acknowledged version was gone with no word, its number went to the next edit, and the audit trail no longer had the deletion that the restore was for.

## The choice

A restore changes what is deployed, and never what has been told to anybody (`rollout/operations/reverting.py`).

| what was told | its record | in a restore |
|---|---|---|
| a tenant's token | For each tenant that ever existed, the last digest and its time. Removal empties the digest. | The later record wins. |
| a version's number | The deployment's own, and for each owner the highest number of its deleted deployments. | The next version follows the highest. |
| a revision | The head of the deployment's log. | It rises by one. |
| who did what | Events that have an author. | They are added to the backup's. |

The list that the command prints is the difference between the two ledgers, so it cannot disagree with what is committed. What changes between the question and the commit is printed afterwards.

## Options that lost

None was built. They lost by argument.

| option | why not |
|---|---|
| Take tenants from the store that is replaced. | After a restore of an early backup the tenant is gone from that store, and a later backup would bring its ended token back. It remains only for what 0.6.0 stored, which has no record. |
| Store the digest of every ended token. | It grows with each rotation, and every step of the planner copies the state's tables. It would also leave the tenant with no token, where it could keep its present one. |
| Order tokens by the store's serial. | A store that was lost and restored gives those serials again. |
| Store the last number of each deleted deployment. | A tenant could grow that table without bound. The price of one number for each owner is a larger gap. |
| Submit the backup's version again under a new number, as an undo does. | Releases, logs and registers' lineages all name versions. A gap touches only the next number. |
| Go on with the numbers of a deployment that the restore removes. | A first version is number 1 in six places, and after a deletion too. It counts as deleted. |
| Refuse if anything changes after the question. | Under steady writes no restore would ever pass. |

## A wrong guess

That a gap in the numbers was harmless. The ten kept versions were the ten highest *numbers*, so one edit after a long gap forgot the restored version, and no undo could reach it.

## What cannot be known

A lost store takes these records with it. The restore says so, and a backup after each end of a token avoids it.

## Details that backups.md leaves out

These hold as of 0.7.0.

### One deployment

- One that still exists gets a new version and keeps its registers. `rollout undo` takes that back, with the backup's rows, but for those that have been changed since.

### The whole store

1. The backup is checked against its digests, converted if an earlier release made it, and checked against the cluster's fabric with any change that is under way. If a deployment is placed on a switch
   that the fabric lacks, or passes its budget, room or links, the restore is refused with the reasons, and nothing changes.
2. The leader is deposed, and the store's content is replaced in one commit. A restore that is cut short leaves the old content or the new, and an orchestrator leads again. Traffic that it had stopped starts again about 15 s later.
3. Every deployment is loaded afresh, so a running cluster's traffic stops for a few seconds.

| after a restore | |
|---|---|
| deployments, tenants and their rights | Are as in the backup. A deployment that the backup lacks is as if deleted. |
| version numbers and revisions | Go on from the highest that was given, so the next version may skip some. A deployment that had been deleted skips to above its tenant's deleted ones. |
| tenants' tokens | Each tenant keeps the last that it was given. One that had been removed comes back with none, until `tasuki tenant rotate`. |
| `tasuki audit` | Keeps its later lines, and has a `reverted` line for each deployment that lost versions. |
| maintenance | Goes on, and a drained switch or link stays drained. Requests that only the backup has come back too. |
| the fabric, the machines, and the operator's token | Stay as they were. But a token that had ended before the backup ends here too, and the restore says so. One machine then gets a new token in its `cluster.json`. Start several with their latest cluster file. |
| a move, an upgrade or a change of the fabric | Goes on. A switch whose machine has been told to end it stays out of service. A backup that has a port at a rack which is just moving is turned away until it has moved. |
| machines that are off | As they were just before the restore. If the store was lost, say `tasuki machines off` again. |
| registers | A deployment whose acknowledged version is the backup's keeps its latest cells. It gets the backup's cells if its version differs, if the backup holds back a version that has served since, if the backup is of a stopped cluster, or if an earlier backup was restored in between. If the switches that have the latest cells are silent or start late, the deployment waits for them, as after any fault. `register_losses` rises unless the cells are known to be the latest: the deployment has kept its own, or the cluster was stopped for the backup, and has stayed so or was stopped again with the same cells. |
| a rack that is cut off | May go on with its old routes. Writes list its ports as `unreachable_ports`, and `live_version` and drains of its switches wait for it. If it may run a version or a deployment that the restore took away, `live_version` is null meanwhile. |
| a program's counters | Have the backup's counts, and the later ones that were still on their switches. If there were others, or a pipeline config has cleared the counters since, their `losses` rises. |
| packets and their counts | A restore first makes a planned stop, so the packets in flight are delivered, and the counts go on. With no leader, those packets are lost, and counted as `switch_failure`. |
| `count_gaps` | Rises, with an event that says why, if nobody can know how many were inside: the store was lost, the backup is of 0.3.0, or the deployment had been deleted. It also rises if a rack dies before it is heard again, and only what its switches got from it is then counted. |

If a controller is silent during a restore, the leaders' epoch leaps to the time of day in seconds, so that it is above any epoch that the controller has followed.
