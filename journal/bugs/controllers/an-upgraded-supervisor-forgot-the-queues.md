# A crash during an upgrade lost a switch's digests

**Seen.** Found by a model that wrote none of the code. A switch crashed during `tasuki upgrade`, and all 50 of its waiting digests were lost, and counted.

**Cause.** The supervisor's `exec` closes the logs that it holds for its nodes.

**Fix.** A node offers its log again as it reports, at most once a second. A crash before the next report still loses the queue.

**Test.** `test_a_supervisor_that_was_upgraded_is_given_the_log_again` in `tests/emulator/node/test_queue_log.py`.

**Cost.** One local connection a second from each node that has had a queue.
