# Packet-outs that repeated a field held up a neighbour's writes

**Seen.** Found by a check of tenants' isolation. Sixty streams sent packets that named one field 18,000 times, and a neighbour's write
took 2.9 s.

**Cause.** Repeats were allowed. Since the fix for the controller's headers, whole messages were also queued, and were made into frames
again in one step.

**Fix.** A field that comes twice is an error. Only the payload and the shortest form of each value are queued, and frames are made in
steps.

**Test.** `test_a_packet_out_is_kept_no_larger_than_its_frame` in `tests/p4runtime/test_p4info.py`.

**Cost.** None.
