# A switch's crash made `tasuki upgrade` exit as blocked

**Found by** a tester that wrote none of the code.

**Seen.** A switch with waiting digests was killed during an upgrade, and was back in 0.2 s. The command exited 3.

**Cause.** A switch that may hold digests and does not answer was reported as a block at once, and the command ends at the first block that it sees. Drains, moves and changes of the fabric did the same.
The simulator shows this. The tester's output was not kept, and one rerun did not poll at that instant.

**Fix.** A status reports a silent node as a block only after 3 s, by which time a crashed one is back or known to be dead. The node is held back as before.

**Test.** `test_only_a_long_silence_of_a_switch_with_digests_blocks_an_upgrade_or_a_drain` in `tests/rollout/test_stored_queues.py`.

**Cost.** A true block of that kind is shown up to 3 s later.
