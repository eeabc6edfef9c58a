# Two spare copies waited for each other's switch

**Seen.** Work on the fixes for failures ran seed 3 of `tests.simulator --paths` on a branch. A version had gone live amid a
failure, with one copy each of two segments. Each spare was to go on the other segment's switch, so neither could be drained.

**Cause.** A release that cannot get its copies is placed again, but off those switches altogether. There was no room for that, though there
was for the spares alone.

**Fix.** If that fails, the release keeps the copies that it has there, and only the missing ones are placed anew. In that seed a placement
is then found, and its rehearsal fails on a full link. So the seed is now a case of [a spare that never loads on tight
links](a-spare-copy-never-loads-on-tight-links.md), and still does not rest.

**Test.** `test_two_spares_that_a_failure_has_delayed…` in `tests/rollout/test_tight_links.py`.

**Cost.** Such a move takes one more placement before it is reported as stuck.
