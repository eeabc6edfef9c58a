# A worker's death left a drain undecided

**How it showed.** After the workers were killed, one of three switches never became `blocked`.

**Cause.** A step noted its setbacks in the leader's memory at once, and in its draft. It then failed, and only the
draft was thrown away. A step that was dropped for a repair did the same.

**Fix.** A step that fails or is dropped takes its setbacks with it (`Memory.undone_on_failure`).

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
