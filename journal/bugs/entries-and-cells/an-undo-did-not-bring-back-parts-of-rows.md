# An undo did not bring back parts of rows

**Seen.** Found by a model that wrote none of the code. An edit removed a direct meter, and its undo left the rows without rates. If such a row had been deleted meanwhile, the undo revived it. An undo and its undo replaced a written argument by the value in `added_params`.

**Cause.** A write either stayed or was set aside whole. A row that stayed in part was taken for both, or for whole.

**Fix.** What comes back is just what went. `SetAside.trimmed` names the rows that stayed, and `undoing.py` only completes those, once, and only if they are still the same row. Records of earlier releases lack that mark, and are treated as before.

**Test.** `tests/p4runtime/test_trimmed_rows.py`.
