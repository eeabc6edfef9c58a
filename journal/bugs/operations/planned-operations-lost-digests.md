# Planned operations lost the digests and packet-ins that waited for a controller

**Found by** two models that wrote none of the code.

**Seen.** A drain, a retirement, a change of model and an upgrade each lost all of 40 waiting digests, and an upgrade 40 packet-ins too.
Digests that did arrive were counted as lost, and `count_gaps` rose. Moves and planned stops had the same fault.

**Cause.** Nothing that let a node go looked at its queues.

**Fix.** The queues [move to the store, or to a rack's next process](../../decisions/letting-a-node-go.md). A switch empties a segment's rings before it reports that segment's routes closed.

**Test.** `tests/rollout/test_stored_queues.py`, `tests/simulator/test_departures.py`, and on a running cluster `test_digests_that_are_being_gathered_outlast_a_drain_and_a_change_of_leader`
and `test_megabytes_of_packet_ins_for_an_absent_role_outlast_their_rack` in `tests/p4runtime/test_listeners.py`.

**Cost.** A hand-over takes two questions to the node and a commit before the node may go. Stored queues take up to 64 MB for each deployment.
The drain of a silent switch that can make digests is blocked, unless drops are allowed.
