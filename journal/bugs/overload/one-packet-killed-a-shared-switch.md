# One packet killed a shared switch

**How it showed.** Fifteen saturating sums and a product took minutes for each packet. 93 nested casts got a 500.

**Cause.** A saturating cast uses its operand three times, and two walks took that graph for a tree. The compiler also ran out of stack.

**Fix.** Both walks visit each part once, without recursion. The compiler has the stack that the deepest expression needs. Other nests still compile to
more code than their text suggests, so the engine counts what it really emits for the dearest way, and refuses over a million instructions.

**Test.** `tests/emulator/engine/test_deep_expressions.py`.

**Cost.** None that was measured.

**Found by.** The independent review of the packet engine in 0.3.0.
