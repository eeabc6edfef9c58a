# Flows and edits stayed stuck beside a register's isolated owner

**Found by.** The simulator: `--lasting` 9620114.

**Seen.** A register's standby is killed, and its owner then loses its links for good. Its deployment has no path, is placed again several times, and its next edit never goes live.

**Cause.** The new standby keeps only the cells, so flows can return only by a flip to a rebuilt copy. The leader still hears the old owner, and so asks for a hand-over from both holders.
The owner's has no route. That counted as harm, although the standby's is enough. `harms.are_hand_overs_moot` excused it only if the new routes had no path either,
so it let a useless flip through and refused the one that repaired the flows.

**A wrong guess.** The seed passes with [relocation](../../decisions/relocating-waiting-packets.md) turned off, so relocation was blamed. The rule at fault has no part in relocation.

**Fix.** While dead links leave no flow a path, no flip waits for a hand-over that has no route. `custody.left_behind` alone decides whether the register may have an owner. An overloaded link still counts as harm.

**Test.** `tests/rollout/test_isolated_owner.py`.

**Cost.** None.
