# An upgrade went on although a process had not come back

**Seen.** A release whose orchestrator cannot start took down one orchestrator after another.

**Cause.** The wait's outcome was ignored, and a dead process was no longer reported as outdated.

**Fix.** A replaced boot is reported until its successor works, so the machine keeps its turn and restarts nothing else.

**Test.** `tests/live/test_upgrade.py`.

**Cost.** 0.5 s for each process of the control plane.

**Found by.** A model that wrote none of the code, by reading.
