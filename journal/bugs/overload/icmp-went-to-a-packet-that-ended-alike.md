# The ICMP for a grown packet went to another that ended alike

**How it showed.** The promise check's `full_frames_pass` found it, in the first fix for [grown packets](a-grown-packet-got-no-icmp.md).
A frame that had been delivered was also answered with ICMP, and the one that had grown was not. Both were padded with zeros.

**Cause.** The endpoint guessed the original from the longest common ending.

**Fix.** Nothing is guessed. Each segment notes a fingerprint of a large frame as it came and as it left, and a report follows those back
to the port. Reports no longer hold any of a tenant's bytes.

**Not chosen.** Comparing headers as well: a program may overwrite just those that tell two flows apart, as a NAT does. A number on each packet:
it would count against the budget for metadata.

**Test.** `tests/emulator/node/test_grown.py`, where a first segment hides the source port, and the frames of two endpoints meet at the second.

**Cost.** Two hashes of each such frame at every segment but the last, and 8,192 pairs of them on each switch for a segment. Switches that run a program
which adds headers listen for UDP. A report takes one datagram for each segment, and if one is lost, the host's next try is answered.
