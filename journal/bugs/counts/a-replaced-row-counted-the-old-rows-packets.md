# A replaced row counted the old row's packets

**Seen.** Found by a model that wrote none of the code. One P4Runtime batch deleted and inserted a row under traffic, and the new row counted 7 to 46 packets more than had met it.

**Cause.** Both rows counted in one slot on the switch. The leader subtracted what that slot held before the write, and the old row went on counting until the write was live.

**Fix.** Each insertion gets a slot of its own. Once the write is live, the leader asks each copy what the replaced rows have counted, and subtracts that. They count nothing afterwards, so a late packet of an earlier revision adds nothing.
A copy answers only with packets that it knows to be the old row's. Such a batch also holds its counters' lock, so that no read comes between its rows and its counts.

**Options that lost.** A new cell for each insertion needs no clearing at all, but a row's id is stored in counts, rates and key changes. Two writes would show packets a moment with no row.
A switch that dropped the old row's counts by itself would also do so for a write over HTTP, whose row goes on from its old count.

**Test.** `tests/p4runtime/test_replaced_rows.py`, whose four cases under traffic failed without the fix, and a random model of slots in `tests/emulator/engine/test_direct.py`.

**Cost.** A batch that replaces a counted row makes two more requests to each copy and up to one more commit, and takes turns with other batches that set cells.

**Limit.** If a copy is silent, is reprogrammed or replays its log between the write and the question, the count from before the write is all that is known of it.
