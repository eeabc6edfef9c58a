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
