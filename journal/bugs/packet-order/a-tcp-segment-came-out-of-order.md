# A TCP segment came out of order during a change

**Seen.** Found by CI, in two runs of four on 32 busy cores. During an edit or a drain, one segment of 6,180 went to the receiver's queue
for those out of order. Version 0.3.0 also reordered once under load.

**Cause.** The test's cable, and not the fabric. Linux queues what a veth sends on the processor that sent it, and TCP sends from two at
once: an acknowledgement from an interrupt, and data from its process. A capture of 560,000 packets at the fabric's edge, with nine streams,
had 40 pairs that arrived there swapped. Another 14 swapped between the capture and the endpoint's socket, all within 21 microseconds of
each other. They came as often with nothing changing.

**Fix.** The rig turns `gro` on at the fabric's end of each veth, which gives it a single queue. The same capture then had no pair swapped,
before the fabric or in it, among a million packets and 14 rounds of edits and drains. The guide to real hosts says so too.

**Test.** `tests/live/test_real_hosts.py` asserts again that no segment arrives out of order.

**Cost.** None.
