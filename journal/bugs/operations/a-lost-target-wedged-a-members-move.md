# A lost machine wedged a store member's move

**Seen.** `cluster move` and `remove` were refused for good.

**Cause.** The other members rightly put off their restarts, and the commands waited for those.

**Fix.** A layout that moves the member which is down waits for no restart.

**Test.** `tests/live/test_moved_control.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
