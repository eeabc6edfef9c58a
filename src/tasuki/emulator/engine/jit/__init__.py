"""Turns a segment's bytecode into machine code that runs 16 packets at once.

```
translate   the whole function: how lanes part and meet, and why it stays in its own memory. Start here.
flow        the bytecode's basic blocks and live slots
comparisons the jumps that need not compare again
arithmetic  the instructions that are done in vector registers
widths      how AVX-512, AVX2 and a single lane differ
x86         the assembler
```
"""
