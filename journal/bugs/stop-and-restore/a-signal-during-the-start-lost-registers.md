# While `tasuki up` still counted as starting, one signal or one death lost every register

**Seen.** A check of the operator's tools paused one of three orchestrators as a stopped cluster started again. The others loaded the saved
cells and carried traffic. One SIGTERM then ended all with exit code 0, and so did the death of the slow one, with 1. The register was empty
afterwards.

**Cause.** The supervisor made a planned stop only once every orchestrator had answered. The leader waits for no such thing.

**Fix.** In a folder that resumes, a first signal always begins a planned stop. Once one orchestrator leads, a process that dies is
restarted, and a late orchestrator is waited for 30 s at most. A death before that still ends the start, but after a planned stop.

**Test.** `test_a_cluster_that_carries_traffic_before_it_counts_as_up…` in `tests/cluster/test_planned_stop.py`.

**Cost.** If such a start finds no leader, Ctrl-C or a failure takes 15 s longer to end it. A second Ctrl-C does not wait.
