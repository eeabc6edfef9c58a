"""Machine code for a segment, compiled in this process and with no cache."""

from tasuki.emulator.engine import RunningSegment
from tasuki.emulator.engine.jit.backend import compile_function
from tasuki.emulator.engine.jit.translate import translate


def machine_code_of(segment: RunningSegment) -> bytes:
    return compile_function(translate(segment.image.compiled))
