# A planned stop was skipped while the only orchestrator restarted

**Seen.** Found by a check of the operator's tools. A signal came 10 ms after the orchestrator was killed, or as an upgrade restarted it.
`tasuki up` exited with 0 at once, and every register was empty after the next start.

**Cause.** The stop was tried only if an orchestrator was alive at that instant.

**Fix.** It is tried if one is alive or due back. If all are kept down, `tasuki up` says that nothing was saved, and exits with 1.

**Test.** `test_a_signal_while_the_only_orchestrator_restarts…` and `test_a_stop_with_every_orchestrator_kept_down…` in
`tests/cluster/test_planned_stop.py`.

**Cost.** With an orchestrator that keeps crashing, a stop takes 15 s.
