# A nearly full disk took no register, however small

**Seen.** The store had 128 MB, and other files left its disk 7 MB. A planned stop failed for a register of a few hundred bytes.

**Cause.** Cells could fill 15/16 of the capacity. That sixteenth suits etcd, whose file has history and gaps. SQLite's capacity shrinks as other files grow, so the store was past the limit with megabytes free. With no byte free, nothing could be written at all.

**Fix.** The margin is each backend's own overhead, and 2 MB. A leader also holds 12 MB of SQLite's disk in a file, and before each write gives back enough to leave 3 MB free. At first it gave all of it up when a write failed. The random test showed that the store's own growth then spent the reserve for good.

**Test.** The end of `tests/store/small_disk.py`, where other files take every free byte.

**Cost.** 12 MB of disk while a leader runs.

**What is left.** Registers that are larger than the free room still fail a stop, which names them, and they stay on their holders' disks. To keep room for every declared cell would refuse programs whose registers are mostly empty. A program that goes on filling the disk takes the reserve's room too.

**Found by.** A model that wrote none of the code.
