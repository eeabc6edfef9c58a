# A file that another user had left received the secrets

**How it showed.** `nobody` left an empty `.keys.json.partial` in an open folder. After the cluster had started it owned
`keys.json`.

**Cause.** A draft that existed was written to, and then renamed.

**Fix.** Every draft is removed and created exclusively (`private_files.py`), also for cluster files and backups. A
state folder is refused if it, or an entry that Tasuki would use, belongs to a user other than ours or root. It loses
its group's right to write too.

**Test.** `tests/cluster/test_impostors.py`.

**Cost.** Root can no longer run a cluster in another user's folder.

**Found by.** The independent review of security in 0.3.0.
