# A store member that kept crashing let an old disk vote, and an acknowledged write was lost

**Seen.** A and B acknowledged a write that C missed. B came back with an old disk, and A, whose disk was sound, crashed three
times because its port was taken. B and C then formed a quorum without the write.

**Cause.** The first fix for [a damaged disk](damaged-etcd-disk.md) took three crashes for proof of a bad disk. It also took
any error in opening a log, such as a lack of file descriptors, for an empty log.

**Fix.** A member that keeps crashing is passed over only if another's log is as long as its own, or if its files are read and
found damaged (`cluster/etcd/damage.py`). Even then the other two wait if its log shows a commit that both lack. Only garbage
and an I/O error make a log count as empty.

**Test.** `tests/cluster/test_store_members.py`: the two `…does_not_let_an_old_disk_vote`, `test_members_that_keep_crashing…`
and `test_a_log_that_cannot_be_opened…`. All four failed before.

**Cost.** Damage that we cannot see, such as a changed byte within a value, makes the store wait if that member alone has the
longest log. A damaged member's last entries may be committed without its log saying so. If a second disk lost just those at the
same time, they are gone. That is two bad disks, and the logs look exactly as they do after a power loss with one.

**Found by.** Following the reviews' leads, or mending their finds.
