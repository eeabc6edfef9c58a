# A parser's loop timed out once split

**How it showed.** A frame with 80 options was delivered whole, and dropped with `ParserTimeout` split.

**Cause.** Each round appended every field of every header to the log, at two steps each.

**Fix.** A round is gathered in a narrow field and appended once. A segment that could still time out before its log is full is never used: the
plain split is. That one adds a start state, so it reaches the limit of 16,384 steps a few steps sooner than the source.

**Test.** `test_a_loop_of_many_rounds_does_not_time_out_once_it_is_split`.

**Cost.** Loops with very short rounds get the plain split, and carry more bytes.

**Found by.** The independent review of the splitter in 0.3.0.
