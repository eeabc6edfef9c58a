# A copied varbit had no split

**Seen.** A review of the fix for skipping loops, with a generator of looping parsers: a program that copies a header with a varbit, and
whose parser has a loop that cannot be replayed, was refused as `unsupported`.

**Cause.** That fix sends such loops to the plain split, which knew a varbit's length only from its extraction.

**Fix.** An action that copies such a header copies the note of its length too, and a cut allows for the bytes that the copy may add.

**Test.** `test_the_plain_split_follows_a_varbit_that_is_moved_before_a_cut`, and the fuzzer's kind `looping`.

**Cost.** The plain split of such a program counts each copy's whole varbit as carried.
