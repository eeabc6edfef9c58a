# A repeated register write was made twice if the register had moved

**Seen.** Found during work on the fix for repeated calls. If the leader died during a controller's write of a register, and the
register moved before the call was repeated, the new owner wrote again. That overwrote what packets had written in between.

**Cause.** Only the switch that carried an order out remembered its name.

**Fix.** The names are part of the register. One travels in the same message as the cells that its order changed, and a whole copy has all
those of the last 50 s. So a holder has the name exactly if it has the write. They age by the leaders' time of day, since a node's machine
reads no clock. Cells that come from the store, after a stop or a crash of every holder, bring no names.

**Test.** `tests/emulator/node/test_orders.py`. It replaces a test that was expected to fail, which killed the only holder, and so lost the
write along with its name.

**Cost.** A whole copy has some 40 bytes more for each recent order, of at most 16,384.
