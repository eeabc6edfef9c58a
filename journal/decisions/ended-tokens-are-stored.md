# The store says which operator's tokens have ended

## The problem

Each leader went by its own machine's files, so [one that had missed a rotation took the old token](../bugs/access/an-ended-token-came-back.md).

## The choice

The store has one record for each cluster id: the number and the digest of the oldest token that is still good. A leader whose files are further on stores
that before it answers any request. It takes the stored token, and any of its own that is no older. A restore keeps the later of the two records.

## Options that lost

None was built. They lost by argument.

| option | why not |
|---|---|
| A machine that starts with a new file drops its old token. | It does nothing for the old file. And if it is the first to get the file, no leader knows its new token. |
| Store the digests of ended tokens. | A leader with the old file would take no token at all, not even the supervisors'. Tokens that ended before 0.6.0 have left no digest. |
| A machine with an old file may not lead. | It may have the only orchestrator that runs. |
| One number for the store, with no cluster id. | A backup that is restored to a new cluster, whose secrets have the number 1, would lock its operator out. |
| A timer stores the end. | A leader could refuse the token, and die before the timer. |
| A follower shows no metrics without a leader. | They are what tells that there is no leader. |

## What cannot be known

A machine with the old file that reaches no leader cannot tell that there was a rotation. Nor can a leader with the old file, on a new store with a backup from before the rotation.

## Details that limits.md leaves out

These hold as of 0.7.0.

### Of failures and operating

- A machine with an old cluster file learns of a token's end from the store or the leader. While it has reached no leader, it shows its own `/metrics?local=true` to that token.
  If the store is lost, and restored from a backup older than the rotation, the end is recorded again once a machine with the new file leads. So make a backup after a rotation.
