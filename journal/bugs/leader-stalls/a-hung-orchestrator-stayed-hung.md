# Nothing restarted an orchestrator that hung

**How it showed.** Each request that made the leader spin left it silent until it was killed by hand.

**Cause.** Only nodes watched their own event loops.

**Fix.** `control/hangs.py` ends the process, with the place in its log, once its loop has not turned for 60 s of
processor time or 60 naps of a thread. One that is paused or starved lives.

**Test.** `tests/control/test_hangs.py`.

**Cost.** None that was measured.

**Found by.** Following the reviews' leads, or mending their finds.
