# A switch's loader kept its sockets, so the switch could not restart

**Seen.** Found by a check of the core, on full cores. A switch that was restarted just after a reprogramming died with `Address already in
use`.

**Cause.** The loader is a fork of the switch. It lowered its priority before it closed the switch's descriptors, and then waited long for a
core.

**Fix.** It closes them first.

**Test.** `test_a_loader_closes_its_switchs_sockets_before_it_lowers_its_priority` in `tests/emulator/device/test_loader.py`.

**Cost.** None.
