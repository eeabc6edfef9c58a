# Digests that were being gathered were lost at any bid

**Seen.** Found by a check of the clients and connectors. With lists gathered for 1 s, a controller of another role connected, and none of
20 digests reached anyone.

**Cause.** So that a new primary would hear of what the last had not acknowledged, all lists were thrown away, with what they had gathered.

**Fix.** Only what is held back is forgotten, and only for a new receiver.

**Test.** `test_digests_that_are_being_gathered…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** None.
