# The plain split timed out sooner

**Seen.** A review of the fix for parser loops: a frame of 6.8 KB with 3,400 empty options was delivered by the whole program, and met
ParserTimeout in its plain split.

**Cause.** The first segment notes each varbit's length with two more steps, which counted towards the time-out. Only replayed parsers were
checked for that.

**Fix.** Those notes are not counted, by the interpreter, the engine or the bound on work. Nor are the two states that open a
segment, which made a frame within a few steps of the 16,384 time out only once split. They are free only if no state leads back to them.

**Test.** `test_the_plain_splits_notes_make_no_long_loop_time_out`.

**Cost.** A segment whose loop runs until the time-out is charged for more rounds.
