# Was it still in flight?

**The problem.** From 1 s after a switch fails, only a packet with no path may be lost. The check dated each packet by its sending, and
excused those sent up to 1 s before a failure. On starved machines it blamed 21 packets in three runs. Each had been sent 1.07 to 1.9 s
before a *further* failure, while others took as long to arrive. In one case half of all deployments had stalled at the same instant.
That looked like a fault of the check, but a packet that the first failure had swallowed would have looked the same.

| option | |
|---|---|
| Allow 3 s of flight | Not built. It would excuse real losses on a quiet machine too. |
| Put a fault off until the fabric is quiet | Not built. Failures amid stalls and parking are the ones that have found bugs. |
| Infer the flight from neighbours and counts (1ca1a11, 10d0b47) | Five signs, chosen after seeing two records. It cleared those two and neither of the next two. A review hid four planted losses behind it, since counts are totals and may be 5 s late. |
| Capture on loopback | Tried. It saw packets only enter and leave: links within a machine are Unix sockets. |
| **Tap the links inside the processes** (99cb054, c0304e7) | The last sighting of each packet, in shared memory. The allowance stays 1 s. |

With the tap, the same seeds lost 77 such packets, and all were
seen alive from 0.52 s before the failure to 1.69 s after it. The system needed no change.

**What review found.** We first excused any packet that had no path when last seen. But one in flight may be past its hosts already, and a drain
must spare it. Now only a destination that failures have cut off counts.

A packet that waits inside a starved node for over a second, and dies with it, would still be blamed. So the check can fail wrongly, which is the side to err on.
