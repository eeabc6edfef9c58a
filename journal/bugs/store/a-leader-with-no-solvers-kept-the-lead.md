# A leader that could start no solver kept the lead

**Seen.** One machine of three had a full disk, with its temporary folder. Its orchestrator won an election. Every edit got 503 and no copy
was rebuilt, beside two sound orchestrators.

**Cause.** The solvers' fork server needs a temporary folder for its socket. A leader asked for relief only for want of a controller.

**Fix.** It also asks while no worker can be started, for whatever reason, and one that cannot start any relieves nobody. The answer to an
edit names the reason. An abstract socket lost: any user of the machine could send the fork server code to run.

**Test.** `test_a_leader_that_can_start_no_solver_asks_for_relief` in `tests/control/test_giving_way.py`, and
`test_workers_know_when_none_starts_and_when_one_does_again` in `tests/control/test_worker_start.py`.

**Cost.** Such an orchestrator can still win an election, and leads for about 3 s.
A full disk [no longer stops workers](../operations/an-only-orchestrator-needs-a-temporary-folder.md).

**Found by.** A check of the operator's tools.
