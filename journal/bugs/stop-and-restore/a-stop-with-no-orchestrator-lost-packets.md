# A planned stop with every orchestrator stopped lost packets

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** The only orchestrator had been stopped with `tasuki node stop`. SIGTERM then ended the nodes at once, with 50 packets inside.

**Cause.** Only a leader closes routes. Paused processes were woken, but only after a first try had given up the packets that waited for them.

**Fix.** The supervisor first starts the orchestrators or the controllers if all are stopped, and wakes what is paused. With `--no-restart` it starts nothing, and the tests of a stop with no leader use that.

**What it leaves.** If nobody can lead, as with a damaged store, the packets inside are lost and counted.

**Test.** `test_a_stop_with_no_leader_delivers_the_packets_that_are_buffered_for_a_paused_owner` in `tests/cluster/test_planned_stop.py`.
