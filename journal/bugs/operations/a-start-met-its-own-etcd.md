# A start just after a kill met its predecessor's etcd

**Seen.** `tasuki up`, 0.1 s after it had been killed, said that something else had etcd's port, and advised a restore. A check of the
operator's tools found it.

**Cause.** Only the supervisor held the folder. Its processes take up to 2 s to end.

**Fix.** The fork server holds a second lock, for which whoever takes the folder waits.

**Test.** `test_a_folder_is_taken_only_once_the_last_supervisors_processes_have_ended` in `tests/cluster/test_up.py`.

**Cost.** Such a start waits, for 10 s at most.
