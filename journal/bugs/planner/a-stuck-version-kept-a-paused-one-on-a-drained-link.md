# A stuck version kept a paused one on a drained link

**How it showed.** A drain of a link was accepted, and then stayed `blocked` for good, with no failure.

**Cause.** A deployment makes one move at a time, and the version that serves goes first. That version had lost a spare to an earlier drain, and had no room for another. So the paused version behind it, whose routes used the link, never had its turn.

**Fix.** Once the serving version is stuck, a paused version that must leave a link or a switch of a changing fabric goes first.

**Test.** The simulator's `--room`, seed 90005, in `tests/simulator/test_room.py`.

**Cost.** None that was measured.

**Not traced.** In that seed the dry run still does not list the deployment as moved.

**Found by.** The simulator, in eight fresh seeds after a change of the placer's choices.
