# A backup could replace a better one

**Found by.** A model that wrote none of the code, by reading.

**Seen.** Two backups to one file removed each other's draft, so that both could fail. A backup with no leader replaced a file whatever cells that had, and gave no warning after a crash of the cluster.

**Cause.** All writers of a file shared one draft, and compared histories before they wrote. Only the ledger's history was compared, and not its cells.

**Fix.** Each writer has its own draft. Backups from one state folder take turns. One that lacks present cells replaces no file with better ones.
That is rare, since the store keeps the cells of the last backup.

**Test.** `tests/cluster/test_replacing_backups.py`.

**Cost.** A killed backup leaves its draft behind. Two machines that write one shared file at once leave a whole backup, but not always the later.
