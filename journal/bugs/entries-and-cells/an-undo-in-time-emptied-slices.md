# An undo that came in time emptied slices of a sharded register

**Seen.** Found by a model that wrote none of the code. A shrink was undone before it served, and a cell of the second slice went from 77 to 0.

**Cause.** The undo was cut like the latest build, into one slice, so the serving version's second slice had no heir.

**Fix.** A version [inherits from the one that serves](../../decisions/inheriting-from-what-serves.md).

**Test.** The overtaken versions of the model in `tests/p4runtime/one_register.py`.

**Cost.** None.
