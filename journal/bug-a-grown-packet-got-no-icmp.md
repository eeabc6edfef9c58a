# A packet that grew too large got no ICMP

**How it showed.** A program added 50 bytes. Frames of `tenant_mtu_bytes` were all `too_big` at a switch, and none was answered.

**Cause.** Only the ingress answered, and a switch no longer has the frame that ICMP must quote.

**Fix.** The ingress remembers its latest frames that could grow too large. The switch sends it the end of the one that did, and the
longest common ending picks the original. Lowering the MTU by the greatest growth would have turned away frames that fit.

**Test.** `tests/emulator/node/test_grown.py`.

**Cost.** A copy of each such frame, and up to 12 MB for a port. Where flows differ only in what the program rewrites, they are
answered in turn, so one that fits may be told a lower MTU. A report that comes 8,192 large frames late finds nothing.
