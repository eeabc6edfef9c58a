# An edit waits for a detour that never fits

**Open.**

**How it showed.** Seed 27 of `--paths` never comes to rest. An edit is acknowledged 0.1 s after a switch is killed. Once all faults have ended, its detour needs 3.1 Mbit/s on a link that has 3.0 free.
The seed passed until c47c5770, which tells racks of VNIs that change hands. That commit probably only changed the seed's history: `--interruptions` 8100078 ended in the same way in 0.5.0.

**Cause.** Not traced. A rollout is rehearsed only at rest, and repairs can then take the room that it counted on. Nothing takes that room back, or places the edit again.

**Fix.** None was tried.

**Test.** `tests/simulator/test_paths.py`, `test_an_edit_that_is_acknowledged_amid_failures_on_tight_links_goes_live`, which is expected to fail.

**Found by.** The simulator.
