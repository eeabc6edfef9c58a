# A cut in one direction lost packets that were sent long after it

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** Nothing from one machine reached another, and all else worked. A flow that began 10 s later lost its first 1.1 to 1.3 s as `switch_failure`, in four runs of four, and then found a path. A cut in both directions lost nothing.

**Cause.** `read_frames` in `native/links.c` took any byte from a neighbour as proof that the link carries packets to it. The packets that were safely held then went into the dead direction.

**Fix.** Between machines, trust that has lapsed returns only with an `ALIVE` frame, which a neighbour sends only once it has heard this end. Any byte still keeps a trusted link trusted: behind a cut, TCP's sender gets no acknowledgement, and soon sends nothing new.

**What lost.** Counting only answers, on every link. A busy neighbour sends none unasked, and one that waits behind a backlog would hold packets on links that work.

**Test.** `test_a_quiet_link_to_another_machine_is_not_trusted_for_what_comes_the_other_way` in `tests/emulator/datapath/test_datapath.py`. On a real cluster with such a cut, none of 1,001 packets was lost.

**Cost.** After 0.17 s of silence on a link between machines, its packets wait for one round trip even if the far end speaks first.
