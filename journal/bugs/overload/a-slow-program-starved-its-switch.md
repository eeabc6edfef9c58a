# A slow program within its demand starved its switch

**How it showed.** A program of up to 1 ms a packet declared 10,000 packets a second, and sent 8,000. Another tenant on that switch
had about 1% of its packets delivered.

**Cause.** Only excess had a limit on time, and a link's packets were run in the order in which they came.

**Fix.** A segment runs for 25 ms more than its bytes earn. The loop puts its further packets aside, and they are held as for a flip, and let go a
turn at a time. While links are behind they get half of the time at most. A backlog that stands limits its own deployment's ports.
One deployment can no longer fill a node's holds.

**Not chosen.** Charging worst-case work in the gate. Real programs price at up to 24,000 operations on their dearest path, so that
would refuse demands that fit.

**Test.** `tests/forwarding/test_deferring.py`, and `tests/emulator/datapath/test_datapath.py` for both datapaths.

**Cost.** Two readings of the clock for each 16 packets. Each slow segment adds up to 25 ms, and one packet's copies, to its
neighbours' delay. The slow tenant's demand is still accepted, and what its switch cannot run is shed as `fabric_overload`.

**Found by.** The independent review of the packet engine in 0.3.0.
