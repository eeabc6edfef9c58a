# A moved varbit killed simple_switch

**How it showed.** A segment died of SIGFPE when a packet without the header followed one with it. A review also saw segments disagree about a frame whose parser reads an absent header, which the test here does not bring about on `simple_switch`.

**Cause.** `simple_switch` leaves an earlier packet's values in an invalid header.

**Fix.** A segment first clears each header that it may read while that is absent: varbits that it copies, their copies, and what its parser reads.

**Test.** `test_a_segment_clears_a_header_that_it_may_read_while_it_is_absent`, and its twin on `simple_switch`.

**Cost.** Two parser steps for each such header.

**Found by.** Following the reviews' leads, or mending their finds.
