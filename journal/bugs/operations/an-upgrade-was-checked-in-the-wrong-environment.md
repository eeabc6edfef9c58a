# An upgrade was checked in the operator's environment, and took the machine down

**Seen.** A check of the operator's tools had etcd on the PATH of their shell, and not on the supervisor's. `tasuki upgrade` exited with 0.
The supervisor's next version found no etcd and ended, with every process and register.

**Cause.** The command made the checks in its own process. The supervisor runs the new version with its own user, folder and environment.

**Fix.** The supervisor first rehearses the take-over in a child, with the very command and environment. That finds etcd, imports what each
process needs and says its version. After a take-over, a state folder that cannot be written is no longer fatal.

**Test.** `test_a_version_that_runs_only_in_the_operators_environment…` in `tests/live/test_upgrade.py`.

**Cost.** An upgrade begins a few seconds later. Every later version must keep the hidden option `--rehearse`.
