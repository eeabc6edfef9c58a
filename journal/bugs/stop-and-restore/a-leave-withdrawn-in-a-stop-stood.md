# A leave to drop that was withdrawn during a stop still stood

**How it showed.** In the simulator's `--stops`, during a review of the fixes for failures. A rack's switches were drained with leave to drop,
the cluster was stopped, and the leave withdrawn. After the start the rack stayed dark, and the drain was `ready`.

**Cause.** Switches were recalled only if some generation stranded flows, and a stopped cluster has no routes.

**Fix.** They are also recalled while any deployment has yet to start again.

**Test.** `test_a_leave_to_drop_that_is_withdrawn_during_a_stop…` in `tests/rollout/test_stops.py`.

**Cost.** Such switches return to service, and are drained again, even if no flow needed them.

**Found by.** A review of the fixes for failures.
