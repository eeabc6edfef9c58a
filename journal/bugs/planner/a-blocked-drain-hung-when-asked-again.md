# A blocked drain hung when it was asked for again

**How it showed.** Ask, get `blocked`, withdraw, ask again: `draining` for good, with no fault at all.

**Cause.** Withdrawing cleared the stored reasons and left the leader's memory that the switch had been tried against
these facts. The second request brought back the same facts.

**Fix.** That memory is heeded only while the stored reasons are there.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
