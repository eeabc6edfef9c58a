"""Machine code for a segment, compiled in this process."""

from tasuki.emulator.engine import RunningSegment, translate


def machine_code_of(segment: RunningSegment) -> bytes:
    return translate(segment.image.compiled)
