# An expired token came back when the clock was set back

**Found by** a model that wrote none of the code.

**How it showed.** A token expired and got 401. The time of day went back a minute, and the token deleted a deployment. A token that was made after such a step outlasted its lifetime by the step.

**Cause.** A token was dated by the leader's steady clock and judged by the time of day, and no expiry was ever stored.

**Fix.** It is judged by the steady clock. The leader deletes expired tokens from the store twice a second, and before it answers any request with 401.
A leader that finds a token dated in its future dates it to now, so a slow clock gives it at most its whole lifetime again.

**What it leaves.** A token that expires while nobody leads, or in a leader's last half second, lasts until the next leader's clock says so. Nobody has been told of that end.

**Test.** `test_a_named_token_expires_by_the_leaders_clock_and_its_end_is_stored` in `tests/control/test_leader.py`, and one in `tests/rollout/test_reverting.py`.

**Cost.** One commit for each expiry. Removing an expired token gets 404, as it did once any other token had been added.
