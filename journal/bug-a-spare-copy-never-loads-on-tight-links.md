# Open: a spare copy never loads on tight links

**Seen.** The simulator's `--paths`, seed 9200047 at cdc5e06, in a run by the developer of the fixes for failures. A version was live on one copy, and waited for good
for the drain of its second copy's switch. That seed passes now, with another history.

**Cause.** The version was admitted because the traffic of the time could go round that switch. A failure then blocked the drain, and after 30 s the version flipped
without its spare. Its own traffic now crosses the switch too, and the detour has no room for both.

**Fix.** None tried. The flip would have to keep the room of that detour, or the copy be placed anew.

**Test.** `test_a_spare_copy_that_a_failure_has_delayed…` in `tests/rollout/test_tight_links.py` builds it by hand, and is expected to fail.
