# A leader that was cut off held requests for 16 s

**Seen.** Its machine was cut off from the others, and a client could still reach it. A request got 503 after 16 s, and the next one after 9
s more. Another had been leading after 4 to 5 s.

**Cause.** A term gave up 10 s after its first failed call, and only between calls, each of which takes up to 9 s. A follower waited as long
to learn who leads.

**Fix.** A term ends, with all its calls, once no write has landed for 3.5 s and another orchestrator's machine does not answer either. If
they all answer, the store has probably stalled for all, and a new term would gain nothing. A follower waits 2 s for the store. To answer
503 and go on with the term lost: the edit could then still be applied after the client's next one.

**Test.** `tests/control/test_giving_way.py`. On real cuts the two answers take 3.6 to 3.9 s, and 2.0 to 2.4 s.

**Cost.** While an orchestrator's machine is down, a stall of the store of 3.5 s ends the term, where it took over 10 s. A leader that has
lost only the store's ports was [another bug](a-leader-without-the-store-holds-requests.md). The successor still takes 3.5 s from when it can read the store, so etcd's own election comes
on top.

**Found by.** The promise check.
