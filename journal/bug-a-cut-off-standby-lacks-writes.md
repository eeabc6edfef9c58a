# Open: a standby lacks what its owner wrote while they were cut apart

**Seen.** In the simulator, with cuts and no crash, a counting register repeats some numbers. The loss is reported. The promise check saw a flow count
from 291 to 300 twice, 4 s after a cut had healed, and the report had come before those writes. A review of the fixes for registers got the same order of
events in the simulator, in 4 of 150 partitions: an owner that has been replaced runs what still reaches it until it hears of that.

**Cause.** The standby stands in for a silent owner, and the owner goes on without a silent standby. So in a partition both may run, and an owner that
falls silent after their route has broken has writes that nobody else has.

**What can still be mended.** A tester of the fixes for registers killed the one leaf that relays the owner's writes, with no leader. Other leaves still
joined owner and standby, and 200 later writes were lost when the owner was paused. The writes have one route and no backup, while the witness's route stays
alive. They could go by that one, and nobody has tried yet. The test below is this case. The argument that follows covers neither it nor a replaced owner that still runs.

**Why a true partition has no fix.** A switch without power, and one that is cut off, look the same from outside: silent. Take an owner and a standby that each
hear nothing of the other, and a packet for each.

- If the other has crashed, the packet has a path, and the brief forbids dropping it. So each must run its packet, and with no leader too.
- If they are only cut apart, neither can tell, and so each does the same. The second packet then misses the first one's write.

To make packets wait for the standby's acknowledgement changes nothing, since the owner must stop waiting when that stays away. A majority of three holders,
or a lease from the leader, would keep every write, and would drop packets that have a path whenever two holders, or one and the leader, fail. The default
of two copies has no majority at all. So the packets go on, and the loss is reported.

**What was mended.** [A frozen owner](bug-a-frozen-owner-kept-its-latest-writes.md) has sent its writes ahead of its packets. A standby with no cells does not stand in, and one
that wakes first waits 1 s for its owner.

**Test.** `test_no_write_is_lost_when_the_owner_is_cut_off_from_its_standby_and_then_from_all` in `tests/forwarding/test_machine.py` is expected to fail.
`tests/simulator/test_registers.py` checks that nothing else costs a write.

**Cost.** After a silence of both holders, flows wait up to 1 s longer if the owner stays away.

The promise check at 670c1c1 saw it twice in one run, with the owner cut off together with its sending rack: 412 and 903 writes were undone. Of those, 45 and 50
were of packets sent up to 1 s after the healing, which [promises.md](../docs/promises.md) rules out.
