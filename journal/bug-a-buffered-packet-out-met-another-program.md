# A buffered packet-out entered another program with the old one's header

**How it showed.** The CPU port's rack had its leaves paused for 3 s, while an edit changed the width of `packet_out`. 1,554 of 2,472 packet-outs came out mangled.

**Cause.** A packet on which no segment has run may enter any version. But a controller's packet has a header of the program that it was made for.

**Fix.** A rack does not let those enter another version by itself. The leader resumes them only for the same program, and otherwise they count as `switch_failure`.

**Test.** `test_a_controllers_buffered_packets_do_not_enter_another_version_by_themselves` in `tests/forwarding/test_order.py`.

**Cost.** They are lost to any edit of the program, even one that keeps the header.

**Found by.** A review of the fixes for controllers' headers.
