# Byte counters depended on the cut

**How it showed.** 50 packets of 64 bytes were read as 3,250 bytes. A later pass also counted its envelope.

**Cause.** Counters took the length of the frame on the link.

**Fix.** The parser of a program that counts notes the packet's own length, and Tasuki's switches count that (`p4/arrival.py`). A stock
`simple_switch` has no way to be told.

**Test.** `test_counters_count_the_packets_own_bytes_wherever_it_is_cut`, `test_a_later_pass_is_counted_without_its_envelope`. Every comparison of a split now includes bytes.

**Cost.** The plain split carries two more bytes up to its last counter.

**Found by.** The independent review of the splitter in 0.3.0.
