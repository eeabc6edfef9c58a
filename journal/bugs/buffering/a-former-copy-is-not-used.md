# Open: flows are dropped beside a switch that still has their segment

**Seen.** Both copies of a segment were cut off, and half of 600 packets were dropped as `no_path`. A switch that had run that segment
before a drain was in service, and still had it. The promise check found it.

**Cause.** Routes use only the copies of a version's own placement, and nothing moves off a silent switch for 8 s.

**Fix.** None tried. That switch has no entries, no room reserved for them, and may be reprogrammed at any time, so it takes a new
placement. To make one at once would move segments for every short pause of a domain.

**Test.** `test_flows_that_lose_every_copy_go_on_by_a_switch_that_still_has_their_segment` in `tests/rollout/test_healing.py` is expected to
fail.

**Cost.** None.

**In 0.6.0** the packets [wait for the new copy](silence-dropped-young-packets.md), and arrive. The test still fails for another cause: its packets are the first
on an idle link, which nobody yet knows to be dead. Only sending them again would save them.
