# An owner dropped the packets whose writes it kept

**Found by.** A test that was expected to fail, and then a trial on a fabric with no room for an arbiter.

**How it showed.** The standby was paused. The leader gave the owner another, and 90 packets that had awaited a receipt were dropped as `switch_failure`. So they were where the standby and the arbiter died together.

**Cause.** A superseded holder that could get no receipt emptied its gate, although its cells went on in the next generation.

**Fix.** If a later holder on the same switch begins on just those cells, the lots leave on that holder's first receipt.
The first attempt hung a program with two passes for good, in `benchmarks.registers`: the holder awaited the closing of its second pass, which awaited its gate. Such lots are dropped as before.
**Test.** `tests/rollout/test_gated_packets.py`.

**Cost.** The old routes close one round trip later. A lot whose cells go to another switch is still dropped.
