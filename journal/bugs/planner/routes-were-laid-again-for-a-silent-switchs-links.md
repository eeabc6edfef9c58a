# Routes were laid again for the links of a silent switch

**Found by.** The simulator, at seed 199 of `--registers`.

**How it showed.** Two needless flips during a partition delayed a program with three passes by over 1.5 s.

**Cause.** A link counted as back once its hold-down had ended, although one of its ends was still down.

**Fix.** `what_is_back` leaves such links out.

**Test.** `test_routes_are_not_laid_again_for_the_links_of_a_switch_that_is_still_silent`.

**Cost.** None.
