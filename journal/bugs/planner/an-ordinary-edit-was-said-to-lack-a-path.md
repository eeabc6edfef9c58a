# An ordinary edit was said to lack a path

**Found by.** A model that wrote none of the code.

**How it showed.** On an idle fabric, edits printed "waiting for a path with room for all its flows".

**Cause.** The status said so whenever routes had yet to be laid.

**Fix.** It says so only of a version that is stuck.

**Test.** `tests/rollout/test_ports_at_down_racks.py`.

**Cost.** None.
