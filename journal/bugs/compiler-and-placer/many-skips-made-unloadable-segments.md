# Many skips made segments that could not be loaded

**How it showed.** A stack of 64 options got 422 for having over a million bits of headers. It has 1,136.

**Cause.** Each unrolled skip has a shadow of 2 KB, and nothing loaded the segments before the plain split was given up.

**Fix.** Segments are loaded before a split is chosen, and any failure of the compiler gives the plain split its turn.

**Test.** `test_segments_that_could_not_be_loaded_give_way_to_the_plain_split`.

**Cost.** Such a program carries what its plain split does.

**Found by.** The independent review of the splitter in 0.3.0.
