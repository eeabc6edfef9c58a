# Open: an only orchestrator makes no edit while its temporary folder is full

**Seen.** Every edit gets 503, which names the reason, and no copy is rebuilt. Where there is a sound orchestrator, [that takes
over](bug-a-leader-with-no-solvers-kept-the-lead.md).

**Cause.** The solvers' fork server needs a temporary folder for its socket.

**Fix.** An abstract socket lost: any user of the machine could send the fork server code to run. A folder elsewhere has not been tried.

**Test.** `test_a_worker_starts_though_nothing_can_be_made_in_the_temporary_folder` in `tests/control/test_worker_start.py` is expected to
fail.

**Found by.** A tester of the operator's tools.
