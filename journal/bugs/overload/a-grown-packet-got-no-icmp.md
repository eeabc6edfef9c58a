# A packet that grew too large got no ICMP

**How it showed.** A program added 50 bytes. Frames of `tenant_mtu_bytes` were all `too_big` at a switch, and none was answered.

**Cause.** Only the ingress answered, and a switch no longer has the frame that ICMP must quote.

**Fix.** The ingress remembers its latest frames that could grow too large. The one that did is
[traced back](icmp-went-to-a-packet-that-ended-alike.md) to it. Lowering the MTU by the greatest growth would have turned away frames that fit.

**Test.** `tests/emulator/node/test_grown.py`.

**Cost.** A copy of each such frame, and up to 12 MB for a port.
A report that comes 8,192 large frames late finds nothing.

**Found by.** The independent review of the packet engine in 0.3.0.
