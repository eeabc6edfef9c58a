# A division by zero ended a stock switch for all its tenants

**Found by** the compiler's fuzzer, and listed as a known issue: a segment may compute a condition for packets that never reach it. A tenant's own division by zero did the same.

**Cause.** BMv2 asserts that a divisor is positive, and that a dividend and a shift are not negative.

**Fix.** The linker guards every such operation, and the result is the reference interpreter's. Operands that cannot be negative get only a test for zero.

**What failed.** Clamping each operand names it once, so nothing grows, but gives other quotients for negative numbers than the emulator. The test of generated programs showed that.
The exact guard repeats its operands, so divisions that are nested over three deep in divisors or signed dividends are refused.
A test for zero in the splitter's own output missed the fuzzer's case, whose divisor had been folded to the constant 0. We did not go on with it: a guard there changes every emulated segment that divides, and the splitter cannot refuse nested ones.
So segments that are run on `simple_switch` without the linker can still abort it.

**Test.** `test_arithmetic_that_would_abort_bmv2…` in `tests/stock/test_linking.py`. The tests' model of the switch now aborts where BMv2 does.

**Cost.** A comparison for each division by a field, and a cast for each shift by one.
