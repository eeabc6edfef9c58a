# A loop that skips lost packets on simple_switch

**How it showed.** Of three well-formed packets with options, the segments delivered one.

**Cause.** Each round was extracted into one varbit, whose last length `simple_switch` adds when it checks the next.

**Fix.** No loop is replayed through a varbit. To append a computed length to the log cannot be done within the limit on work in any case,
so such a program gets the plain split, which runs its own parser once.

**Test.** `test_a_loop_that_skips_is_never_replayed_through_one_varbit`, and its twin on `simple_switch`.

**Cost.** Such programs carry more bytes, and a large one may be refused. A plain first cut, followed by compiled ones, would win that back.

**Found by.** The independent review of the splitter in 0.3.0.
