# A held version that was undone forgets the order of its rows

**Seen.** The promise check's ledger, run alone with an undo in every fifth step. In 2,750 steps, rows of equal priority ranked otherwise than in its model after five. One was this fault.
By reading, in the other four the model asks for more than the entries page says. No row was missing or wrong in any.

**Cause.** A version's order is not recorded with it. The first later edit that changes the order notes it, in its `set_aside`. An undo of held versions clears theirs, so a later undo finds the note of another version.

**Fix.** A version that is passed over [keeps the notes of its order](../../decisions/recording-what-a-difference-cannot-show.md). Taking the file's order for it would be wrong whenever it had kept the serving order.

**Test.** `test_an_undo_to_a_version_that_an_undo_has_passed_over_ranks_its_rows_as_it_did` in `tests/p4runtime/test_held_undos.py`.
