# Digests are lost if the leader dies in an edit (open)

**Seen.** Found by a tester of the controllers' interfaces. About a second of digests never came, where the new leader had flipped before
the controller's stream was back.

**Cause.** Only the copies of the present generations are asked, and those that this stream's leader has asked before.

**Fix.** None yet, and none was tried. A new leader could also ask the segments that are still loaded. But it must then know their digests'
members, and their release is no longer stored.

**Test.** `test_a_digest_outlasts_an_edit_that_ends_before_its_controller_is_back`, which is expected to fail.

**Cost.** None.
