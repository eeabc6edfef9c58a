# Open: some splits turn jumbo frames away

**Seen.** A split program whose parser may overwrite or skip over 2 KB has an MTU of 2,047, where the plain split does not fit.

**Cause.** Those bytes reach the later segments in [one field](a-jumbo-frame-overruns-the-log.md), of at most 16,384 bits.

**Fix.** None tried. A log and a skip would each need several fields.

**Test.** `test_the_split_of_a_looping_parser_takes_jumbo_frames` in `tests/split/test_jumbo_frames.py` is expected to fail.

**Found by.** A review of the splitter.
