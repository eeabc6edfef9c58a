# A restore forgot a dead machine

**Seen.** After a restore, `tasuki machines off` said that a dead machine had never reported, and no version went live again.

**Cause.** The machines were kept only if the fabric had ever changed, and a dead machine does not report again.

**Fix.** They always come from the store that is replaced. If that was lost, a machine that has nodes is known by its name and version in the backup.

**Test.** `tests/rollout/test_restore_sources.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
