# The drain of a dead switch never ended if an edit needed it

**How it showed.** A switch died while an edit loaded it. Its drain was `draining`, with no reason, after 45 s.

**Cause.** The reasons of the rehearsal were thrown away for a switch that was being loaded, and the status took the
reason `rollout` for passing even if that rollout could not move.

**Fix.** The reasons are stored. A drain that waits for a rollout is `blocked` once that needs a node which has been
down for 8 s, or after 30 s of waiting. It is still granted as soon as it can be. The switch is not simply granted,
since the edit would then wait for the maintenance to end although the switch were back.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** A drain behind a rollout that takes over 30 s shows `blocked` for a while.

**Found by.** The independent review of rollouts in 0.3.0.
