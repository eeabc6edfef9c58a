# A loss of power undid register writes that packets had shown

**Seen.** A cluster's only machine lost power under traffic, and 150 counts were given twice.

**Cause.** A packet left once two processes had its writes. Both were on one machine, and synced their logs only twice a second.

**Fix.** [A gate also waits for its owner's disk](../../decisions/gates-that-wait-for-the-disk.md), unless that stalls for over 0.5 s.

**Test.** `tests/emulator/node/test_power_loss.py`, `tests/emulator/datapath/test_syncs.py`.

**Cost.** A packet that writes a register waits for one sync, and on a busy register for up to 50 ms more.

**Found by.** A model that wrote none of the code.
