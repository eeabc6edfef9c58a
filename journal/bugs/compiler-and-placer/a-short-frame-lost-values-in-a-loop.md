# A frame that ended inside a loop's first round left with wrong bits

**Seen.** A split program delivered a packet with a byte of 0, where the whole one had 0xd9. The split fuzzer found it, in one of some
45,000 programs.

**Cause.** The loop's first state extracted one header twice. Values were put in the second extraction whenever the header was valid. But a
frame that ends between the two has a valid header and no second extraction. Version 0.3.0 does the same.

**Fix.** They are put in the first.

**Test.** `tests/split/test_loop_homes.py`.

**Cost.** None.
