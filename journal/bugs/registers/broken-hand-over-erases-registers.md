# A pause of a switch that only forwarded erased a register in a flip

**Seen.** A leaf with no cells was paused between `READY` and the commit. Every holder stayed healthy. The cells fell from 160 to 0, and
`register_losses` stayed 0 until a packet came.

**Cause.** The hand-over crossed that leaf. An import that broke still released the new `Run`, and the old holders dropped their cells with their generation.

**Fix.** A `Run` whose hand-over broke runs nothing, buffers its packets, and asks for the cells again (`forwarding/machine/hand_overs.py`). The old holders
stay on as keepers until the new ones have confirmed (`rollout/custody.py`), and each later generation hands over from them again.

At first only the leader repeated a hand-over. The simulator then found two seeds in which traffic did not return while there was no leader, so the nodes now do it too.

**Tests.** `test_cells_outlast_a_pause_of_the_switches_that_pass_them_on` in `tests/rollout/test_keepers.py`, and
`test_a_hand_over_that_died_is_repeated_and_the_waiting_packets_run_in_order` in `tests/forwarding/test_machine.py`.

**Cost.** If an old holder crashes in the middle of a hand-over, the packets wait for the leader's next generation. Each generation with registers takes one more
report from each holder, and one more save.

**Found by.** The independent review of forwarding in 0.3.0.
