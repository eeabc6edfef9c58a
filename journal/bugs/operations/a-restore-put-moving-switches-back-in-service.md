# A restore put a move's switches back in service

**Seen.** Three spines waited in a wave for their new machine. After a restore they carried traffic again, and the move ended their processes: 1,152 of 17,059 packets and about 2,600 register writes were lost.

**Cause.** The restore kept the wave, and dropped the nodes' admin states and the move's maintenance. It forgot orders to restart in the same way.

**Fix.** [A backup gives nothing about the hardware](../../decisions/what-a-backup-may-give.md). A switch whose machine has been told to end it stays out of service, and deployments start without it.

**Test.** `tests/rollout/test_restore_sources.py`.

**Cost.** A backup that gives a port to a rack in a wave is turned away until that wave has ended or is cancelled, as an edit is.

**Found by.** A model that wrote none of the code.
