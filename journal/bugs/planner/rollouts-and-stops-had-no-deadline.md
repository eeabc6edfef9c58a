# Rollouts and planned stops had no deadline

**Found by.** A study of the known hangs, and reading.

| how it showed | fix | test |
|---|---|---|
| A version that could not go live was `rolling_out` for ever, with no verdict. | Its status is `blocked` after a drain's time. That counts from the stored acknowledgement, or from the event of a resumption or a start. | `test_a_rollout_is_blocked_at_its_deadline…` in `tests/rollout/test_deadlocks.py` |
| A stop behind a standing queue held its caller with no word. | After 120 s the answer is 503, with what each deployment waits for. The stop goes on, since to end it would drop packets that have a path. Ctrl-C keeps asking. | `test_a_stop_that_outlasts_its_deadline…` in `tests/control/test_leader.py` |
| Deadlines were checked once in a round, so a slow round applied a request after its time. | They are checked at each decision. | `test_a_request_whose_time_runs_out…` in `tests/rollout/test_time_slices.py` |

**Cost.** A caller of a stop that takes minutes must ask again.
