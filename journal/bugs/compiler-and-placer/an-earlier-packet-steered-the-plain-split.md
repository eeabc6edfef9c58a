# An earlier packet steered the plain split's parser on simple_switch

**Seen.** The split fuzzer's `looping --first-seed 104 --seeds 1` differed on `simple_switch`, in most runs and by a few packets. Work on the
compiler's fixes found it.

**Cause.** `simple_switch` leaves an earlier packet's values in an invalid header. A plain segment cleared those that its tables read, but not those that the
program's parser reads while they are absent. [The other split](a-moved-varbit-killed-simple-switch.md) did.

**Fix.** The first segment, which alone runs that parser, clears them too.

**Test.** `test_the_first_segment_of_a_plain_split_clears…` in `tests/split/test_written_segments.py`.

**Cost.** Two parser steps for each such header.
