# Open: another deployment's detour keeps a copy waiting for ever

**Seen.** Found by the independent review of rollouts in 0.3.0, as seed 1300103 of `tests.simulator --copies`. It passed for a while, and fails again
at 9a62141. Once all faults have ended, deployment a waits for s02 to drain: the detour of b needs 5.6 Mbit/s of a link that has 5.0 free.

**Cause.** Untraced. It resembles [a spare copy that never loads](bug-a-spare-copy-never-loads-on-tight-links.md), but the traffic in the way is another's.

**Fix.** None tried. It needs a scenario that is built by hand first.

**Test.** `test_a_copy_is_loaded_though_anothers_detour_is_tight` in `tests/simulator/test_copies.py` is expected to fail.
