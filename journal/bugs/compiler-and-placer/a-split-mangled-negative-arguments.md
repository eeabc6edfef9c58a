# A split mangled negative arguments

**How it showed.** `(int<16>) offset` with -2 left as 0xfffe whole, and as 0x00fe split.

**Cause.** The compiler took every parameter for unsigned, and folded masks and comparisons away.

**Fix.** Such a parameter is an unbounded term. A meter that saves an argument saves its sign too.

**Test.** `test_a_split_keeps_the_sign_of_a_negative_argument`.

**Cost.** None for other programs.

**Found by.** The independent review of the splitter in 0.3.0.
