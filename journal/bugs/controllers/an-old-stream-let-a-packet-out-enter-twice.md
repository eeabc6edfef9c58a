# A relay's old stream let a packet-out enter twice

**Found by.** One failure of `test_packet_outs_that_a_relay_repeats_do_not_enter_again_where_the_cpu_port_has_moved`, in `tests/p4runtime/test_leader_changes.py`, on a busy machine.

**Cause**, by reading. Each open stream of a relay introduced it to the CPU port's new rack, and the first introduction stood. An older stream vouched that numbers were fresh which a newer one had already sent.

**Fix.** Only a sender's newest stream introduces it.

**Test.** The same test, which shows the bug only if an old stream wins the race: in 5 of 10 runs on busy cores.

**Cost.** None.
