# A Read saw half of a Write

**Seen.** Found by a model that wrote none of the code. One update set all of a counter's cells, and 21 of 23 reads beside it gave a mix.

**Cause.** Only entries were read from a snapshot. Cells were fetched as the answer was sent.

**Fix.** A Read shares a lock on each array that it names, and a Write that sets cells has it alone. A controller may write while it iterates over an answer, so a read lets go before it sends anything. If its answer has several messages, it first copies the written pages of its arrays.

The first fix held the locks, and ran 16 MiB ahead of the controller. A tester wrote inside a read of two million cells, and the two waited for each other for 60 s. It also read half of a Write that a dead leader had begun, so a read of cells now waits for such a Write's repeat, as other Writes do.

**Test.** `tests/p4runtime/test_specification.py`.

**Cost.** A Write of cells waits for the reads of its arrays. A long read holds its arrays' pages in the leader, packed.
