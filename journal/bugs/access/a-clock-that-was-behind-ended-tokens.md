# A clock that was behind for a moment ended tokens early

**Found by** a model that wrote none of the code, on a real cluster. It came with [the fix for expired tokens](an-expired-token-came-back.md).

**Seen.** A leader started with its clock a day behind, which was corrected seconds later. A token with eight hours left then got 401 for good.

**Cause.** A leader that found a token dated in its future wrote new dates over the old, so that a clock which is set back could not lengthen its life. Under the corrected clock that lifetime was over.

**Fix.** A token keeps its dates, and gets a second end, by the clock that is behind. That clock's reading is stored with it every 20 s. If the clock gains a minute between two readings, and then shows a time within the token's own dates, it has been corrected, and the second end is forgotten.

**What lost.** Keeping both lifetimes with no readings, and accepting a token within either. Where they overlap, a corrected clock and one that has run on look alike, so the token either ends early or outlasts its lifetime by the error.

**What it leaves.** A correction of under a minute is not noticed, and ends the token that much early. A minute with no leader can pass for a correction, and the token then lasts until the `expires_s` that its maker was told.

**Tests.** Two in `tests/rollout/test_reverting.py`. One tries errors of 100 s to a day, which are corrected early, late or never.

**Cost.** One commit every 20 s, while some token is dated by two clocks.
