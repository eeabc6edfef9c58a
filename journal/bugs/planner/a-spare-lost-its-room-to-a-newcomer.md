# A spare copy lost its room to a newcomer

**Found by.** It was a known issue, with a scenario built by hand.

**How it showed.** A version went live amid a failure with one copy of each segment. Another deployment took the room that its predecessor left, and the spares never loaded.

| cause | fix |
|---|---|
| A deployment whose flows are stranded flips without its spares. It did so even in the step in which the failed switches came back. | It is repaired first. |
| Room that came back went to whoever asked first, and a failed move is tried only every 5 s. | Such moves are tried at once, and edits wait for that (`rest.owed_room`). |

**Test.** `test_a_version_that_a_failure_took_live_early…` in `tests/rollout/test_open_waits.py`, and `test_a_spare_that_has_found_no_room…` in `tests/rollout/test_deadlocks.py`.

**Cost.** While a move has failed, an edit that comes just after a switch's return or a deletion waits for one placement of it, and 10 s at most. The claim is in the leader's memory, so a new leader's moves and edits start level.
