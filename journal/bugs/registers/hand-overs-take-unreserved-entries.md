# The hand-over of a register takes route entries that nobody reserved

> **Mended in 0.5.0** for holders, whose entries a placement now reserves. A relay [lends its entries](../../decisions/waits-that-had-no-end.md), and gets them back.

**Seen.** In a run of fresh seeds by the project's lead: `--interruptions`, seed 4200253 at b8e55513. A drain never ended on switches of 16 route entries. That world
places no obstructed rollout again. In `--liveness`, seed 4200384, an edit never went live for the same reason.
Built by hand with 8 entries, an acknowledged edit never goes live, and its status says that it is stuck.

**Cause.** A placement reserves twice its entries on each switch. Routes that hand a register over have a few more, and keep them for as long as they serve.
On a switch with none to spare, the next routes then never fit beside them.

**Fix.** None yet. To reserve them, the placer would need every stream that a later hand-over may have, and would refuse what fits now. To free them once they
have closed, switches would have to give up part of a generation. Neither was built.

**Test.** `test_an_edit_goes_live_after_a_register_has_moved…` in `tests/rollout/test_route_entries.py` is expected to fail.

**Cost.** None.
