"""Turns a segment's bytecode into machine code.

```
translate   bytecode into LLVM IR, with every check that keeps a program in its own memory
function    the text of one LLVM function
backend     LLVM IR into machine code. Only this uses LLVM, which never runs in a switch's own process.
cache       what has been compiled on this machine, sealed so that nobody else can add to it
```
"""

from tasuki.emulator.engine.jit.cache import CodeCache

__all__ = ["CodeCache"]
