# Flows stop while a new standby is sent a large register

> **Mended in 0.5.0** by [terms and an arbiter](../../decisions/terms-and-an-arbiter.md): a new holder catches up before the commit.

**Seen.** A deployment had two filters of 256 KB, on links of 10 Mbit/s. When its standby was killed or drained, its packets were up to 16 s
late. At 1ea91db3 a kill also shed 1,287 of 20,000 as `fabric_overload`, and a pause of 2 s up to 5,187.

**Cause.** An owner's packets wait until its standby has their writes, and those are behind the whole copy. That had an index of four bytes for each
cell, and so was 20 MB.

**What was mended.** A well-filled register travels in planes: its own bits, and one more for each cell. In one run each, the same deployment's slowest packet
then took 0.2 s after a kill or a drain, and 1.1 s after a pause. None was lost.

**What is left.** Flows still wait for as long as the register itself takes on its links.

| option | why it lost |
|---|---|
| An owner that was alone stays so until the new standby's first receipt | The standby would confirm a copy that lacks the writes of packets which have left, and could stand in on it. The leader stops storing a register once it has a standby, so a crash would take all that time's writes, and not a second's. And it does nothing for a drain, where the owner was never alone. |
| The old standby gives receipts until the new one has caught up | It is right for a drain, but takes routes with three holders. |

**Test.** `test_a_snapshot_of_a_well_filled_register_is_about_as_large_as_the_register` in `tests/emulator/engine/test_state.py`.
`test_flows_go_on_while_a_new_standby_is_sent_the_cells` in `tests/forwarding/test_standbys.py` is expected to fail.

**Found by.** A review of the fix for writes that were lost in a cut.
