# Flows wait for an owner that never got its cells

> **Mended in 0.5.0** by [terms and an arbiter](../../decisions/terms-and-an-arbiter.md), unless the new owner's arbiter falls silent with it.

**How it showed.** `tests.simulator --paths` failed at seed 5100358. A drain made a register's standby its owner, and that was cut off 0.2 s later, before the hand-over had ended.
The old owner had every write and a path, and packets were dropped as `no_path` until the cut healed.

**Cause.** The leader cannot tell such an owner from one that has got the cells and has written to them, so it waits (`custody.needed`). To go back on a guess would lose writes.

**What a fix needs.** A node on the hand-over's route may know that its link died before the `Close` came. It would have to report that, and then refuse to pass on
a repetition, which the new owner can ask for with no leader. That was not tried: a mistake in it loses writes, where the bug costs counted packets.

**Tried.** Since [receipts](an-owner-ran-on-before-it-noticed-a-cut.md), an earlier holder that is now the standby could safely stand in. That did not help: in a drain
the new owner has no standby yet, and so awaits no receipt.

A relay's word would often not do either. If the link dies just after the `Close` was put into it, only the new owner knows whether that arrived.
So it would take receipts from the old owner, as a third holder, until the leader has heard from the new one.

**Test.** `test_flows_go_back_to_the_old_owner_if_the_new_one_is_cut_off_before_its_hand_over` in `tests/rollout/test_keepers.py`, which is expected to fail.

**Found by.** The simulator's check of paths.
