# A row that returned without an argument can miss it in the next undo

**Seen.** `python -m tests.p4runtime.held_versions --seed 501`. With a held undo in between, the row had its written argument. Without one, it has the value in `added_params`.

**Cause.** An undo that brings a row back without an argument does not set that argument aside. Only the edit that discarded the row has it, so only an undo past that edit finds it.

**Fix.** The first undo [sets the whole row aside](../../decisions/recording-what-a-difference-cannot-show.md) as a trimmed one, under the schema that it was written to.

**Test.** `test_a_row_that_came_back_without_an_argument_gets_it_in_the_version_that_discarded_it` in `tests/p4runtime/test_trimmed_rows.py`.
