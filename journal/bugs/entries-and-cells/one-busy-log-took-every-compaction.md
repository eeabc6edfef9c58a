# One busy log took every turn at being compacted

**Seen.** In the simulator, the log of a second lineage, as behind a pause, was never compacted while writes went on. Neither was a later deployment's, if compacting was slow.

**Cause.** Each floor compacted only the first log that was worth it, and a free worker went to the first deployment.

**Fix.** A floor stays wanted until no log is worth compacting, and the log with the lowest floor goes first. Deployments queue for the worker.

**Test.** `test_every_log_of_every_deployment_is_compacted_while_all_are_busy_and_compacting_is_slow` in `tests/writes/test_log.py`.

**Cost.** None.

**Found by.** A model that read the code for other causes of a growing log.
