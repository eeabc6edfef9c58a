# Open: a spare copy never loads on tight links

**Seen.** The simulator's `--paths`, seed 9200047 at cdc5e06, in a run during work on the fixes for failures. A version was live on one
copy, and waited for good for the drain of its second copy's switch. That seed passes now, with another history. Seed 3300103 once showed the same: its
version flipped while the spare's switch was paused, and then its own 1.1 Mbit/s left a link of 3 too full for a detour of 2.1. That passes now too.

**Cause.** The version was admitted because the traffic of the time could go round that switch. A failure then blocked the drain, and after
30 s the version flipped without its spare. Its own traffic now crosses the switch too, and the detour has no room for both.

**Fix.** None is possible without breaking another promise. Where another switch has room, the copy is placed there. Where none has, as in
the test, every path but the thin one crosses that switch. So after the flip it can be emptied only by overloading a link, or by holding
packets that have a path, and either drops them if the leader dies just then. Before the flip, the leader cannot know whether the failure
will heal. If it waits, a switch that stays dead keeps the version from ever going live. If it flips at any time, the switch may return just
afterwards. To refuse such versions at admission would refuse what fits. It goes live, since that costs least: if the one copy dies, its
traffic leaves the switch, and the spare serves one reprogramming later.

**Test.** `test_a_spare_copy_that_a_failure_has_delayed…` in `tests/rollout/test_tight_links.py` builds it by hand, and is expected to fail.
The next shows the spare being loaded when it is needed.

**Cost.** None.
