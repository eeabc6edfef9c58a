# No edit went live beside a holder that was cut off

**Found by.** The simulator: `--lasting` 9100034 at 25fefe84, and 9300080 at 2dc202ff.

**How it showed.** All flows waited for a register whose holder only the leader could reach. An edit never went live, and the deployment was placed again every few seconds.

**Cause.** A hand-over with no route always counted as harm, even where no flow had a path to lose.

**Fix.** It does not count then (`harms.are_hand_overs_moot`). The register gets no owner, and its holders are keepers until the links are back.

**Still open.** In 9300080 the arbiter died as the standby was cut off. The owner has every write, but two of three members are gone, so its flows wait, and that seed now fails for their loss. Only the leader knows
that the standby has not gone on, and nodes take no such word from it. If packets wait at that owner on the old routes, an edit waits too.
Seed 9620015 fails with the same verdict. Its standby loses every link, and its owner is then paused for good.

**Test.** `tests/rollout/test_open_failures.py`, where the three open cases are expected to fail.

**Cost.** None.
