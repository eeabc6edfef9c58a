# An upgrade took waiting packet-ins for a burst

**How it showed.** At 1,800 packet-ins a second, `tasuki upgrade` lost 2,458 and 3,068 as `cpu_over_rate`, if other deployments had large queues at that rack.

**Cause.** Switches buffer packets for a restarting rack, and release them at once. The rate's bucket gave no credit for the pause, which handing the queues on had just made longer.

**Fix.** After a planned restart, each deployment's bucket once admits 20 s of its rate.

**Test.** `tests/emulator/node/test_cpu_ports.py`, `test_packet_ins_that_waited_for_a_planned_restart_are_no_burst`.

**Found by.** A model that wrote none of the code.
