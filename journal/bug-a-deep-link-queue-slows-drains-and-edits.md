# Open: one tenant's deep link queue slows a drain, and another tenant's edit

**Seen.** By the developer of the fixes for load. With one large flow on links of 20 Mbit/s, a drain took 41 s.

**Cause.** A switch is empty only when the routes through it have closed, and those close behind the last packet that waits for one of its links.

**Fix.** None tried. The queue would have to take the new routes, in order, since to drop it would lose packets within demand.

**Test.** Two in `tests/rollout/test_tight_links.py` are expected to fail. With 40 s of queue the drain and the edit each take 38 s there, and with one packet about 1 s.
