# Buffered packet-outs entered the next version with the old one's header

**Seen.** Found by a check of [the fix for the controller's headers](an-edit-mangled-packet-ins.md). With both of a rack's switches
paused during an edit that widened `packet_out`, 1,554 of 2,472 packet-outs came out mangled.

**Cause.** A packet that no segment has run on may enter any version. But a packet-out has a header that was made for one.

**Fix.** A build has the widths in that header. Where they differ, buffered packet-outs are neither resumed nor let in again.
A review of this fix found that two fields of one width could change places unnoticed. So it has their names too, and none may move.

**Test.** `test_buffered_packet_outs_enter_only_a_version_with_their_header` in `tests/forwarding/test_packet_outs.py`.

**Cost.** Those packets are dropped, and counted. Builds and routes have `packet_out_fields`.
