# A full `/dev/shm` killed switches

**Found by** reading, when counts were moved there. A model that wrote none of the code then showed it on 0.7.0.

**How it showed.** Another program filled `/dev/shm` after the start. The next edit killed two of four spines with SIGBUS, and in one run five of six switches.

**Cause.** Counts are in a sparse mapped file, and room was checked only at the start. A write to a hole then has no way to fail.

**Fix.** Each region gets all its pages when it is made, where a failure is an error. Such a region goes to a spare file with no name, which the supervisor holds. A successor that lacks the spare reports none of that boot's counts, so the gap shows.
A handler for SIGBUS that maps another page was not built: counters are read by the file's holes, and would have missed that page.

**Test.** The last two in `tests/emulator/device/test_last_counts.py`.

**Cost.** A counter takes its memory at once, and not as its cells count: 16 bytes a cell, which the switch's SRAM bounds.
