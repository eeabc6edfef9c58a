"""Compiles a switch's segments to machine code in the background, where that speeds them up.

A segment runs as bytecode from the start. If its machine code is late or fails, packets cost more time but
get exactly the same result. A long segment is compiled during the outage of its reprogramming, and a new
version with much demand waits a limited time for the machine code. A short segment is quick enough as
bytecode, and is compiled only once its demand or its traffic shows that this pays. See
journal/decisions/sixteen-lanes.md.
"""

import threading
import time
from collections.abc import Container, Mapping

import structlog

from tasuki.emulator import engine
from tasuki.emulator.device import loading
from tasuki.emulator.loader import Loader
from tasuki.errors import TasukiError

# Shorter bytecode carries over a million packets a second on one core.
LONG_SEGMENT_INSTRUCTIONS = 2000
# By then the interpreter has lost about the time that compiling takes.
BUSY_SEGMENT_RUNS = 20_000
# Less than a leader gives a generation to become ready.
AWAITED_FOR_S = 20.0

log = structlog.get_logger()


class BackgroundCompiler:
    """Has segments compiled from a thread of its own, so that no bank waits for that."""

    def __init__(self, loader: Loader) -> None:
        self._loader = loader
        self._uncompiled: dict[str, engine.RunningSegment] = {}
        self._awaited: set[str] = set()
        self._started_at = 0.0

    def start(self, segments: Mapping[str, engine.RunningSegment]) -> None:
        """Start on a new pipeline's segments, and drop the last pipeline's that have not been begun."""
        uncompiled = {name: each for name, each in segments.items() if not each.machine_code.installed}
        long = {name: each for name, each in uncompiled.items() if _length(each) >= LONG_SEGMENT_INSTRUCTIONS}
        self._awaited, self._started_at = set(long), time.monotonic()
        self._uncompiled = {name: each for name, each in uncompiled.items() if name not in long}
        self._compile_soon(long)

    def compile_busy_segments(self, with_much_demand: Container[str] = ()) -> None:
        """To be called when routes have come, and now and then while there is traffic."""
        left = self._uncompiled
        busy = [
            name
            for name, each in left.items()
            if name in with_much_demand or each.machine_code.interpreted_runs >= BUSY_SEGMENT_RUNS
        ]
        self._compile_soon({name: left.pop(name) for name in busy})

    def is_worth_awaiting(self, segment: str) -> bool:
        return segment in self._awaited and time.monotonic() < self._started_at + AWAITED_FOR_S

    def _compile_soon(self, segments: Mapping[str, engine.RunningSegment]) -> None:
        if segments:
            threading.Thread(target=self._compile_all, args=(segments, self._awaited), daemon=True).start()

    def _compile_all(self, segments: Mapping[str, engine.RunningSegment], awaited: set[str]) -> None:
        """The smallest goes first, so that one tenant's huge segment does not keep the others waiting."""
        for name, segment in sorted(segments.items(), key=lambda item: _length(item[1])):
            if self._awaited is not awaited:  # The switch has another pipeline by now.
                return
            started = time.monotonic()
            try:
                code = self._loader.run(name, loading.machine_code, segment.image.compiled)
                segment.machine_code.install(code)
            except (TasukiError, OSError) as error:
                log.warning("segment stays bytecode", segment=name, reason=str(error))
            else:
                log.info(
                    "segment runs machine code", segment=name, after_s=round(time.monotonic() - started, 3)
                )
            awaited.discard(name)


def _length(segment: engine.RunningSegment) -> int:
    return len(segment.image.compiled.code)
