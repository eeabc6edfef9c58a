# Dry runs of drains were wrong in four more ways

**How it showed.** 1. A drain of both holders of a register was foretold as blocked, and ended. 2. So was a drain that a paused version crossed. 3. A drain of the only link to an only copy was accepted, and its move never loaded. 4. A drain was foretold to end, and a segment with `min_copies: 2` then lost its room to another deployment's spare.

**Cause.** 1. The dry run moved the copies, and left the old routes with their holders. 2. The planner places such a version again, and the dry run did not. 3. The rehearsal took the deployment for stranded, so any outage seemed harmless, but its real routes stay until the flip. 4. It asked for all three copies or none.

**Fix.** 1. The old routes go with the move. 2. The dry run makes that move too, and those that it had obstructed, and claims again. 3. The rehearsal keeps those routes, and takes none of their switches. 4. It settles for `min_copies`, and its spare follows.

A fifth came later, with seed 512. The dry run made room for one deployment before the next had taken free room, and the leader does it the other way round. The dry run now follows that order.
Repeating the leader's search once the fabric was at rest was tried first, and changed nothing: the room was gone.

**Test.** The simulator's `--room`, seeds 146, 132 and 436, 125 and 217, in `tests/simulator/test_room.py`.

**Cost.** None that was measured.

**Found by.** The simulator's oracle for runs with no failure, in its first 130 seeds.
