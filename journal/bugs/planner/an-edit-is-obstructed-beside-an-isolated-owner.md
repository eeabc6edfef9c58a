# An edit is obstructed beside a register's isolated owner

**Found by.** The simulator: `--lasting` 9620114.

**Seen.** A switch is killed, and a register's owner then loses its links for good. Its deployment has no path, is placed again several times, and its next edit is not live within 15 s.

**Cause.** Not traced. The seed passes with [relocation](../../decisions/relocating-waiting-packets.md) turned off, so relocation either causes this or leads the history to it.

**Open.** No fix was tried.

**Test.** `test_an_edit_goes_live_beside_an_owner_that_has_lost_its_links` in `tests/simulator/test_lasting.py`, expected to fail.
