"""Machine code for a segment, compiled in this process. Only the last is remembered."""

import functools

from tasuki.emulator.engine import RunningSegment
from tasuki.emulator.engine.jit.backend import compile_function
from tasuki.emulator.engine.jit.translate import translate

_compile = functools.lru_cache(maxsize=1)(compile_function)


def machine_code_of(segment: RunningSegment) -> bytes:
    return _compile(translate(segment.image.compiled))
