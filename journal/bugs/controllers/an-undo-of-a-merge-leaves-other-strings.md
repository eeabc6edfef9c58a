# An undo did not bring back a merged type's strings

**Seen.** After a merge of two types that disagree, one write and an undo, the rows "red" and "blue" stayed "a" and "b".

**Cause.** The write stored the merged type, which lacks the moved field's strings whose numbers collide.

**Fix.** Such a merge sets the old strings aside, under the type's name and the moved fields'. They come back when just those fields return, and are freed only when no row of those fields has them. To keep them under the plain name was simpler, but a later rename to that name would have given them to the other fields too.

**Test.** `test_an_undo_of_a_merge_brings_back_the_strings_that_disagreed` in `tests/p4runtime/test_strings.py`.

**Cost.** Strings that are set aside count towards the deployment's 512 KiB.

**Found by.** A model that wrote none of the code.
