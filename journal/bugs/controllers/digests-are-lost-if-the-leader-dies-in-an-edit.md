# Digests are lost if the leader dies in an edit

**Seen.** Found by a check of the controllers' interfaces. About a second of digests never came, where the new leader had flipped before
the controller's stream was back. The promise check saw the same of a detour in a change of the fabric.

**Cause.** Only the copies of the present generations were asked, and those that this stream's leader had asked before.

**Fix.** An orchestrator remembers for 35 s, through its terms, the hosts of digests in the generations that it has closed, with their versions. When a primary comes, those are asked too.
The present hosts wait up to 1 s for their answers, so that the older digests come first.

**Still open.** That memory is not stored, so it is lost if yet another orchestrator leads before the controller is back. And a switch that is reprogrammed meanwhile has no digests left.
To keep it from that would let any absent controller hold up other tenants' edits for 35 s.

**Test.** `test_a_digest_outlasts_an_edit_that_ends_before_its_controller_is_back`, and `test_a_digest_outlasts_an_edit_and_then_a_change` in `tests/p4runtime/test_leader_changes.py`,
whose second case is expected to fail.

**Cost.** A primary that comes within 35 s of a flip gets its first digests up to 1 s later.

**Since mended** by [a queue with a cursor for each role](../../decisions/controller-queues.md).
