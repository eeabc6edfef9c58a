# A drain never ended if no packet could reach the register's new owner

**Seen.** The simulator left a drain with `allow_drops` draining for ever, once holders had to confirm their cells.

**Cause.** The new owner's only `Run` had no sources, so it closed before its hand-over had arrived, and never confirmed. The old holder
stayed a keeper.

**Fix.** An owner's `Run` stays open until its hold has ended, unless it is superseded.

**Test.** `test_the_keepers_are_let_go_by_an_owner_that_no_packet_can_reach`, in `tests/rollout/test_keepers.py`.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
