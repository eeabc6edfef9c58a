# A witness for the register log

**The problem.** A log that was set back in place, as by `rsync --inplace` or a file system's snapshot, passed as whole. If that happened to all members, the register went back and `register_losses` did not rise.
The proof of a whole log was made of the kernel's boot id, the change time of an empty file and the ring's inode. [Each part](../runs/breaking-the-register-log.md) had been added for one way of copying.

**The invariant.** A snapshot brings back every bit of a disk, so only something that is on no disk can show that it is old. That must outlive every process, since all may be killed.

| option | outcome |
|---|---|
| Compare the ring's change time with a heartbeat in it. | Not built. It shows `rsync`, and no snapshot. |
| The supervisor remembers the log's end. | Not built. It dies when every process is killed. |
| The whole ring in `/dev/shm`. | Not built. Sixteen members would fill a container's 64 MiB. |
| The thread that moves the ring notes the end in `/dev/shm`, five times a second. | Not built. A snapshot from the last 0.2 s before a kill would pass. |
| **One page of `/dev/shm` is mapped into the ring, and each append stores the end there.** | Chosen. It takes the place of a second copy of the end that the ring had, so an append has as many stores as before. |

The boot id, the empty file and the inode are gone. The witness is named after the disk's path, so each process replaces the last one's, and it has the log's random name, so no other user can forge it.

**The cost.** A node that is killed and never started again leaves 4 KB in `/dev/shm`, until its folder is deleted and any cluster starts. A restart of a container, or a move of a killed cluster's folder, now counts as a loss of power, and is reported.
No write is lost by that, since the ring is replayed with or without its witness. Nothing was timed.

**Test.** `tests/emulator/node/test_rolled_back_disks.py`.
