# An endpoint that comes back

## The problem

From 1 s after a failure, a packet may be lost only if it has no path. Five live runs under faults broke that, all in one way. An endpoint
was paused or cut off, the leader laid routes without it, and after it woke its flows dropped as `no_path` until the next flip. That was
0.4 to 4.6 s too long. Twice the routes without it were committed after it had woken.

## The options

| Option | What it gains | What it costs |
|---|---|---|
| A. Abandon pending routes whose missing endpoint is back | The old routes buffer and recover by themselves, so nothing is dropped. | The repair starts again, and so does the count of its losses. |
| B. Give routes that end a stranding the right of way | No claim or other routing lengthens the steps between laying them and the flip. | Edits wait for that install, 5 s at most each time. |
| C. Buffer a silent endpoint's flows for a rolling 3 s | It would cover returns that take up to 4 s, with the 1 s allowed. | See below. |
| D. Keep the silent endpoint in the new routes | It would need no flip at all. | A generation is committed only when all its nodes hold it, and that is why no packet is mixed. |

We first took B to be true already, since such routes are laid as a repair. But only a generation that a failure had *hit* held
other work back, and one that leaves an endpoint out is not hit.

C was judged from the code, and not built. The leader cannot tell a silent endpoint from a dead one, so every true `no_path` towards a dead
rack would be counted 3 s later, out of the 5 s allowed. All that traffic would leave the packet loop for the buffer, for as long as
the rack is dead. Buffered packets also hold back edits and drains, so each of those rules would need an exception. And the worst
return that we saw would still have outlasted it.

## The choice

A and B. They change only what the planner does first, and `tests/rollout/test_returning.py` fails without either. Pending routes that only give
paths back are exempt from A, or endpoints that return one by one would all wait for the last.

**They narrow the gap, and do not close it.** An endpoint that wakes after the commit still needs a flip, and how much sooner that now
comes on a loaded cluster has not been measured. Closing it takes D, or C with a way to know that an endpoint is dead.
