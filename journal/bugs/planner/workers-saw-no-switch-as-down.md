# Workers saw no switch as down

**Seen.** Found by a check of the fix that dates a rack's counts, which had caused it. A new deployment was acknowledged onto a dead
switch, and never went live. No release had it.

**Cause.** That fix added a field to `Observed`, and a worker's mirror gave its fields by position. The simulator has no mirrors.

**Fix.** `Observed` takes its fields only by name.

**Test.** `test_a_mirror_knows_which_switches_are_down` in `tests/control/test_mirrors.py`.

**Cost.** None.
