# A register had no way to its new switches

**Found by.** A model that wrote none of the code.

**How it showed.** A change that replaced every switch was accepted, and then blocked for good. An edit that was placed on another of two unconnected planes was acknowledged, and never flipped.

**Cause.** The rehearsal tried a hand-over only if absent switches might divide the fabric. A fabric can be in parts with none absent.

**Fix.** It always asks whether the two releases' copies are connected. The edit is placed again without the switches that the cells cannot reach. The change is refused, and can be made in two, with a link between old and new.

**Test.** `test_replacing_every_switch…` and `test_no_edit_is_acknowledged_on_a_plane…` in `tests/rollout/test_fabric_changes.py`.

**Cost.** None.
