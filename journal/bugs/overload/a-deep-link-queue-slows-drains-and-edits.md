# Open: one tenant's deep link queue slows a drain, and another tenant's edit

> **Mended in 0.5.0** for one large flow, which is [limited as soon as the queue is deep](../../decisions/waits-that-had-no-end.md).

**Seen.** During work on the fixes for load. With one large flow on links of 20 Mbit/s, a drain took 41 s.

**Cause.** A switch is empty only when the routes through it have closed, and those close behind the last packet that waits for one of its
links. A port was limited only while its queue grew, so the queue stood at its peak for as long as the flow lasted. In a model of one link
and one port, eight times the link's rate left 49 s of queue, and 41 s five minutes later. At one and a half times, it crept up from 6 s to
17 s.

**Fix.** In part. A queue that has got its ports limited must now shrink at half the link's rate, until it is back at 5 s. In the model that
takes 90 s at eight times the link's rate, and the link stays full. To stop the port until the queue is empty was tried too: it was then all
but shut for half of the time. What remains is the peak. Traffic within demand is not limited for its first 4 s, since a stall must cost no
packet. What is queued by then must leave its switch over a link, or be dropped. To send it by a backup would free the link's far end but
not that switch, and would reorder flows. Only holding it at its rack would do, which needs flow control that links do not have.

**Test.** `test_the_queue_of_a_lasting_overload…` in `tests/emulator/node/test_backlog.py`. Two in `tests/rollout/test_tight_links.py` begin
with 40 s of queue, and are expected to fail.

**Cost.** While the queue is worked off, the port is held to about half of the link's rate, with its other flows. The packets that used to
stand in the queue are shed instead.
