# An undo of held versions forgot writes, or kept rows that nobody wrote

**Seen.** Found by a model that wrote none of the code. Behind a pause, a write deleted a row that only the held file had. After an undo and a redo the row was live. And an undo that was held and then undone put a removed row live.

**Cause.** The undo started from the serving rows, where such a write is no difference. After a held undo it started from the latest rows, where all differences counted as writes.

**Fix.** Such an undo always starts from the serving rows. Every write reaches those, so a held version's difference is a write just if they agree with it (`entries/held_writes.py`). That replaces the exception for held undos.

An edit that follows a held undo got [a fix of its own](a-held-undo-left-its-rows-behind.md).

**Test.** `tests/p4runtime/test_trimmed_rows.py`, and `held_versions.py`.

**Cost.** Writes wait for the acknowledgement of such an undo, which looks at every row of the latest version.
