# One member's unreadable log killed the supervisor

**Seen.** `tasuki up` died of SIGBUS with all its switches and registers, and so did `store backup`.

**Cause.** etcd's log was mapped into memory, where a failed read is a signal.

**Fix.** The log is read, and a disk's error keeps only its own member waiting.

**Test.** `tests/cluster/test_store_members.py`. It was also tried on a loop device that fails.

**Cost.** None.

**Found by.** A model that wrote none of the code.
