# Held versions left traces in written rows

**Seen.** Found by a model that wrote none of the code. A held edit narrowed a key and was undone: the mask `0x00ff` had become `0xffff`. A write that a held file had too was gone once that file was undone or replaced. An undo of eleven saves lost all rows.

**Cause.** Rows came from the latest version, and writes were their difference from its file, although neither had served.

**Fix.** An undo of all held versions starts from the version that serves, which has had every write. A default edit under a pause puts that version's writes back wherever its file is as the serving one.

To start every edit from the serving version was turned down. A row that is written on top of a held file would be discarded when the same file came again, and a held `keep_entries: false` would be forgotten.

A tester found five gaps in the first fix. A write that a held file had too was kept, but not guarded, so the serving file now stands in for the held one at that row. A row came back under its own key and under the one that a held narrowing had given it. A pause that came after the edit was not noticed. An undo lost the arguments that only the held version had. And the version that serves lacks the rows that a held undo has brought back, so an undo that follows one starts from the latest version.

Counts that were set in a saved config still end with it if it is undone, as in 0.5.0.

**Test.** `tests/p4runtime/test_trimmed_rows.py`, and the model in `test_model.py`.

**Cost.** The second edit under a pause looks at every row of the version that serves.
