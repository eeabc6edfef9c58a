# A long command gave up at once at a change of leader

**Seen.** The first orchestrator was down. A capture had run for 17 s when the leader was killed, and exited with 1, although another led within a second.

**Cause.** The 15 s of patience began at the first refused connection, and were never renewed.

**Fix.** They begin again once an orchestrator has held the request for 3 s, or has been superseded. Each orchestrator renews them once, so a request that kills every leader still ends.

**Test.** `tests/api/test_patience.py`.

**Cost.** A request that every orchestrator holds and fails is tried on each before the command gives up.

**Found by.** A model that wrote none of the code.
