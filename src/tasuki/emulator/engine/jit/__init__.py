"""Turns a segment's bytecode into machine code.

```
translate     bytecode into LLVM IR for 16 packets at once: how lanes part and meet
flow          the bytecode's basic blocks and live slots
instructions  the IR of one block
function      the text of one LLVM function
backend       LLVM IR into machine code. Only this uses LLVM, which never runs in a switch's own process.
linking       an object file into bytes that run anywhere
cache         what has been compiled on this machine, sealed so that nobody else can add to it
```
"""

from tasuki.emulator.engine.jit.cache import CodeCache

__all__ = ["CodeCache"]
