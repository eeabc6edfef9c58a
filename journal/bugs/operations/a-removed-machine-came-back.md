# A removed machine came back, and took the lead

**Seen.** It booted with its old command, and began 206 terms in a minute.

**Cause.** It knew only the leader's old address, followed no redirect, and had no note of its removal.

**Fix.** Supervisors follow a redirect, and a removal is noted in the state folder.

**Test.** `tests/live/test_moved_control.py` has the redirect. The note was tried only outside the suite.

**Cost.** None.

**Found by.** A model that wrote none of the code.
