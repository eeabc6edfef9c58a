# A placement lost race after race for room

**Seen.** Every job of a run of `planted-wan` on three cores, amid faults, was logged. The gate turned back 135 of 294 placements.
One search used all its 24 tries.

**Cause.** Placements are made side by side, and the first at the gate takes the room. On a full fabric all want the same few switches, and
nothing made a loser likelier to win the next time.

**Fix.** One that has lost twice is favoured: others let it come to the gate first. A detour that the planner lays meanwhile can still take
its links. In one run afterwards, with ten times the packets, the gate turned back 33 of 154, and no search needed more than 7 tries.

**Test.** `test_a_slow_placement_does_not_lose_every_race…` in `tests/rollout/test_slow_workers.py`.

**Cost.** Another edit may wait for a favoured one, for 2 s at most at each of its placements.
