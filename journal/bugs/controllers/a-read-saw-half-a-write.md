# A Read saw half of a Write

**Seen.** Found by a model that wrote none of the code. One update set all of a counter's cells, and 21 of 23 reads beside it gave a mix.

**Cause.** Only entries were read from a snapshot. Cells were fetched as the answer was sent.

**Fix.** A Read shares a lock on each array that it names, and a Write that sets cells has it alone. A controller may write while it iterates over an answer, so such a read runs up to 16 MiB ahead of it. A snapshot of the cells was turned down, since a register can be far larger than that.

**Test.** `tests/p4runtime/test_specification.py`.

**Cost.** A Write of cells waits for the reads of its arrays. If more than 16 MiB of an answer is left unread, that lasts until the read fails, after 60 s.
