# An only orchestrator made no edit while its temporary folder was full

**Seen.** Every edit gets 503, which names the reason, and no copy is rebuilt. Where there is a sound orchestrator, [that takes
over](../store/a-leader-with-no-solvers-kept-the-lead.md).

**Cause.** The solvers' fork server needs a temporary folder for its socket.

**Fix.** Where the fork server does not start, a worker is started as a new interpreter, which takes only pipes. An abstract socket lost: any
user of the machine could send the fork server code to run.

**Test.** `test_a_worker_starts_though_nothing_can_be_made_in_the_temporary_folder` in `tests/control/test_worker_start.py`.

**Cost.** Such a worker takes about a second longer to start, and shares no memory with the others.

**Found by.** A check of the operator's tools.
