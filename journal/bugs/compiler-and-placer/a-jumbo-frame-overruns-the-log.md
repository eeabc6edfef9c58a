# A jumbo frame overran the log

**Seen.** The review of the splitter left it open: a split program dropped a frame whose parser overwrites over 2 KB in a loop, or skips
over 2 KB in one step. Whole, it delivered it.

**Cause.** Those bytes must reach the later segments, in fields of at most 16,384 bits. The splitter did not know the fabric's MTU, and
nothing kept such a frame out.

**Fix.** A split records the longest frame that cannot overrun it. Where the fabric takes longer ones, the plain split is chosen, which has
no such limit. If that does not fit the budget or the switches, the limit becomes the deployment's `tenant_mtu_bytes`, with the warning
`frames_limited`, so a longer frame is answered with ICMP. When the MTU rises, the background search replaces such a split. A skip whose few
input bits never give over 2 KB, as of IPv4's options, has no limit.

**Still open.** That limit turns away frames which the links would carry. To lift it, a log and a skip would each need several fields, and
the limit on work would have to allow for replaying them. That has not been tried.

**Test.** `tests/split/test_jumbo_frames.py`, of which one is expected to fail, and `tests/live/test_jumbo_frames.py` for a rise of the MTU.

**Cost.** None at an MTU of 2,049 or less. Above it, such a program carries the plain split's bytes. Where that does not fit, and for some
seconds after a rise of the MTU, all its frames over 2,047 bytes are turned away, also those that would have passed.
