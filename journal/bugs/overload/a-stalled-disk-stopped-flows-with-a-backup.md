# A stalled disk stopped flows that had a backup

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** Under `fsfreeze` on the machine of a register's owner, all flows through that switch stopped for as long, and 100,000 packets were dropped. Health stayed `healthy`.

**Cause.** The owner writes a mapped file, and waited for it in state `D`. The process probe called that working, so neighbours waited 54 s. They then logged before they fenced, on the same disk.

**Fix.** Only a thread that wants a core is working, so such a switch is fenced, [after about 7 s](a-short-stall-of-a-disk-lost-packets.md). A node writes its log on a thread, and waits for that 0.1 s at most.

**Not mended.** Packets still waited 15 s after this, for [another cause](a-first-copy-stopped-a-rack-on-a-stalled-disk.md). The switch itself still stops (`tests/emulator/node/test_stalled_disks.py`). A ring in `/dev/shm` would keep it going until the ring is full. But a kill followed by an emptied `/dev/shm` or a moved folder would then lose half a second of writes, which the ring on the disk keeps.

**Test.** `test_a_process_that_waits_in_the_kernel…` in `tests/wire/test_process_probe.py`, and `tests/system/test_logs.py`.

**Cost.** A switch that waits 7 s for its disk, or for swap, now costs what a paused one does.
