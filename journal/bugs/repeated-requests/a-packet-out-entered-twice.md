# A packet-out entered twice after its rack restarted, or the CPU port moved

**Seen.** Found by a model that wrote none of the code. The CPU port's rack was killed amid a burst, and 75 to 198 delivered packets came again. Another model got the same from a change of leader beside an edit that put another rack's port first.

**Cause.** A rack kept each sender's next number in memory, and took an unknown sender to start from 0.

**Fix.** A rack's record has a name, which is new after a restart and whenever the port comes to it, and frames enter only under the name that they were sent for. Each order says from which number on its sender's frames were never offered,
and a record that does not know the sender starts there. The leader introduces a relay to each new generation's rack at once, so that a change of leader alone loses nothing. Storing the numbers would have cost a commit for each packet.

**Test.** `test_a_new_record_lets_in_only…` in `tests/emulator/node/test_cpu_ports.py`, and `test_packet_outs_that_a_relay_repeats…` in `tests/p4runtime/test_leader_changes.py`.

**Cost.** Packets whose fate died with the rack are reported on the stream, and not sent again. So are all that went to a leader which failed just as the port moved, though most had not entered: 1,333 in eight such failures, at some 800 a second. A relay's bid waits for two round trips to the rack, or for 0.5 s.
