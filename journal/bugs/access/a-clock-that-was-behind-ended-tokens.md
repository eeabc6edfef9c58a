# A clock that was behind for a moment ends tokens early

**Found by** a model that wrote none of the code, on a real cluster. It is open, and came with [the fix for expired tokens](an-expired-token-came-back.md).

**Seen.** A leader started with its clock a day behind, which was corrected seconds later. A token with eight hours left then got 401 for good.

**Cause.** A leader that finds a token dated in its future dates the lifetime anew, so that a clock which is set back cannot lengthen it. Under the corrected clock that lifetime is over.

**Why the fix stays.** A leader cannot tell whether its own clock or the last one's is wrong. A token that ends early can be made again, and one that outlasts its lifetime lets a stranger in.
Keeping both lifetimes, and ending the token once the clock is past either from within it, would mend this. That was not built.

**Test.** `tests/rollout/test_reverting.py`, `test_a_clock_that_was_behind_for_a_moment_ends_no_token`, which is expected to fail.
