# A stream of failures held up every edit and drain

**How it showed.** A review of the fixes for drains ran the promise check on `planted-wan`. No switch began to drain for 50 s, 31 of them with
a leader, and two drains were undecided after a minute. In the simulator an edit waited for as long as another deployment's spines kept pausing.

**Cause.** Drains, loads and flips stand back for a repair, for 5 s at most. But each repair had 5 s of its own, and the next began before the last had ended.

**Fix.** After 5 s of standing back they get one step of the planner, though never one that lays a repair or has urgent news to send.

**Test.** `tests/rollout/test_steady_failures.py`.

**Cost.** Amid such failures, every 5 s a step may replace a repair's routes with later ones, or delay the next repair by its own length.
An edit then still takes 5 s for each of its waves and for its flip.
