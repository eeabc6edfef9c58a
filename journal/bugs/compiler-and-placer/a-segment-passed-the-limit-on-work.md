# A segment passed the limit on work

**How it showed.** A source of 10 µs had a segment of 1.8 ms, which counted 96 million operations.

**Cause.** Only the source was verified. The log was shifted once for each field, and written out with computed shifts.

**Fix.** Every segment is loaded and verified. The log takes one constant shift for each round, and is written out with constant shifts. A loop is now
priced by its dearest cycle. ONOS's fabric-full fell from 96 million operations to 196,000, and still carries 18 bytes.

**Test.** `test_no_segment_passes_the_limit_on_work`, `test_a_loop_over_longer_headers_is_replayed_within_the_limit_on_work`.

**Cost.** `tasuki place` loads each segment that it writes. Some loops get the plain split.

**Found by.** The independent review of the splitter in 0.3.0.
