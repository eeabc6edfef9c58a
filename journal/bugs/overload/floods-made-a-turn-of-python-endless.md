# Frames over the MTU, a capture or a lost path made one turn of Python endless

**Found by** a model that wrote none of the code, on 0.7.0.

**How it showed.** Three ways, each by one tenant with default quotas.

| trigger | before | after |
|---|---|---|
| 400,000 frames a second, two bytes over the MTU | The rack ended itself, and another tenant lost half its packets. | None lost, and none waited over 0.06 s. |
| A capture beside 1.5 million packets a second | The switch ended itself, and millions were dropped. | None dropped. |
| 360,000 large frames a second with no path | Another tenant waited 6 to 11 s, and the rack grew to 3 GB. | 0.64 s, and 835 MB. |

**Cause.** Nothing bounded the packets that one turn got. Starting trains read up to 262,144 datagrams from each busy port under the lock, and the flood refilled them meanwhile. Python then built an ICMP answer for each frame, or hashed each sample of a batch although its sampler was full.

**Fix.** The datapath [stops reading](../../decisions/a-short-turn.md) while its outlets for Python are full. Starting trains [reads nothing](../packet-order/a-flood-reordered-another-tenants-flow.md). The loop counts frames that are too big, and copies only 256 KB a port for Python, which answers 1,000 a second for each deployment. A sample ends at the packet that fills it.
Elsewhere: a transfer of a VNI emptied every port's socket, and now only its own. No socket is emptied of what came after the call began. A deployment's ports share 48 MB for frames that may grow, where each had 12 MB.

**Test.** `test_the_thread_reads_no_more_while…` in `tests/emulator/datapath/test_datapath.py`, `test_a_flood_of_frames_that_are_too_big…` in `tests/emulator/node/test_hosts.py`, and `test_a_sample_ends_within…` in `tests/forwarding/test_sampling.py`.

**Cost.** Beyond 1,000 a second, frames that are too big get no ICMP. A sample counts 64 bytes for each frame besides its size, so it has half as many of the smallest packets.
