# A restore moved the programs' clock

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** A one-machine cluster of 0.5.0 was upgraded, backed up, and restored to a fresh folder. A program saw 3.5 years pass since the time in its register.

**Cause.** The clock's origin was only in the folder. An upgraded folder counts from a boot, and a fresh one from 1970.

**Fix.** A backup names its origin, and a restore gives it to a stopped cluster on one machine: see `cluster/clock_origin.py`.
An earlier release's backup is taken to count from the folder's boot, or else the present one, as in an upgrade.

**Still open.** A running process keeps its origin, and a restore reaches only one machine's folder. So with a backup of another origin, a running cluster,
or one on several machines, still sees the jump. So does a folder that root restores for another user. The command warns of it.
The full fix is to keep the origin in the store, and send it to nodes with their config. There was no time to try that.

**Test.** `tests/cluster/test_timestamps.py`. The running cluster's case is expected to fail.

**Cost.** None.
