# An ended stream's packet-outs enter behind the next primary's

**Seen.** Found by a model that wrote none of the code. The domain controllers were paused for 3 s. A primary sent 400 packet-outs and left, and the next sent 100 of the same flow. About 143 of the first came last.

**Cause.** Each stream has its own sender, which now outlasts it so that no packet-out is lost. Nothing makes the next stream wait for it.

**Open.** No fix has been tried, and it has no test.
