# A jumbo frame overruns the log (open)

**How it showed.** A split program drops a frame whose parser overwrites over 2 KB in a loop, or skips over 2 KB in one step. Whole, it delivers it.

**Cause.** Those bytes must reach the later segments, in fields of at most 16,384 bits.

**Fix.** None yet. The plain split has no such limit, but would cost every program with a loop its bytes. It could be chosen only where the fabric's MTU lets
such a frame in.

**Test.** `test_a_jumbo_frame_whose_loop_overwrites_more_than_the_log_holds_is_delivered`, which is expected to fail.

**Cost.** None.

**Found by.** A developer, from the reviews' leads or while mending their finds.
