# A drain waited for ever for room in the store

**Seen.** A register with no standby had moved, and its old switch stayed blocked.

**Cause.** The old owner was kept until the store had the cells, which it had turned away.

**Fix.** Once the new owner has confirmed the cells and the store has no room, the keepers go. The leader logs a warning. The keepers of an unused register stay, since they have its only copy.

**Test.** `tests/control/test_cell_room.py`.

**Cost.** The new owner's crash loses the writes since the last copy that fitted, as the old owner's would have.

**Found by.** A model that wrote none of the code.
