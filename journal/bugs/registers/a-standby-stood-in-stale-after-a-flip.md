# A standby that had been away in a flip stood in with old cells

**Seen.** A check of [the fix for stale standbys](a-stale-standby-stood-in.md) cut a standby off just after the commit of an edit that kept both holders. The owner counted on alone,
and was then paused. The leader made the standby the owner, and the count went from 104 back to 56. Work on the fix then found the same loss with a leader that dies before any node
has heard of the commit.

**Causes.**

1. Until the standby had confirmed the new generation, the leader took the two for one replica set, and did not ask whether the standby was behind.
2. An owner that has not heard of a commit floods its stamp in the older generation. Neither the leader nor the standby looked there, so in the newer one the standby stood in.
3. When that owner woke and sent its cells whole, the standby still took their routes for broken. It claimed the segment and ran its packets at once, while the owner ran others.

**Fix.** The leader asks in every case, and of the older generations too (`rollout/custody.py`). A node keeps the highest stamp that it has heard of with the cells, and not only with the generation.
A whole copy tells each node on its way that the route works, so the standby waits for its owner's last word.

**Test.** `test_a_standby_that_fell_silent_in_a_flip_does_not_replace_an_owner_that_went_on` and `test_a_standby_does_not_replace_an_owner_that_went_on_alone_unaware_of_a_commit`
in `tests/rollout/test_keepers.py`.

**Cost.** The flows wait for that owner, as they do outside a flip.
