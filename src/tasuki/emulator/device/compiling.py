"""Gets a switch's segments their machine code, without the switch waiting for it.

A segment runs as bytecode from the start. Compiling begins with the outage of a reprogramming and is usually
over before it. If it is late or fails, packets cost more time and meet exactly the same fate. So a new
version with much demand waits for it, for a while.
"""

import signal
import threading
import time
from collections.abc import Mapping

import structlog

from tasuki import priorities
from tasuki.emulator import engine
from tasuki.emulator.device.worker import Loader
from tasuki.errors import TasukiError

# Long enough that one fork serves all of a pipeline's segments.
_LINGER_S = 0.2
# On a busy machine a compiler waits long for its turn, so it is its processor time that is kept short.
_LONGEST_WAIT_S = 600.0
_MOST_PROCESSOR_S = 20.0
# Less than a leader gives a generation to become ready.
AWAITED_FOR_S = 20.0

log = structlog.get_logger()


class BackgroundCompiler:
    """LLVM runs in a fork of its own, so that it neither grows the switch nor holds up a bank."""

    def __init__(self, cache: engine.CodeCache) -> None:
        self._cache = cache
        self._loader = Loader(_LINGER_S, _LONGEST_WAIT_S)
        self._wanted: Mapping[str, engine.RunningSegment] = {}
        self._unfinished: set[str] = set()
        self._started_at = 0.0

    def start(self, segments: Mapping[str, engine.RunningSegment]) -> None:
        """Returns at once. Segments of an earlier call that have not been begun are given up."""
        segments = {name: each for name, each in segments.items() if not each.machine_code.installed}
        self._wanted, self._unfinished, self._started_at = segments, set(segments), time.monotonic()
        if segments:
            threading.Thread(target=self._compile_all, args=(segments, self._unfinished), daemon=True).start()

    def is_worth_awaiting(self, segment: str) -> bool:
        return segment in self._unfinished and time.monotonic() < self._started_at + AWAITED_FOR_S

    def _compile_all(self, segments: Mapping[str, engine.RunningSegment], unfinished: set[str]) -> None:
        """The smallest goes first, so that one tenant's huge segment does not keep the others waiting."""
        for name, segment in sorted(segments.items(), key=lambda item: len(item[1].image.compiled.code)):
            if self._wanted is not segments:
                return
            started = time.monotonic()
            try:
                segment.machine_code.install(self._loader.run(_machine_code, self._cache, segment.image))
            except (TasukiError, OSError, ImportError) as error:
                log.warning("segment stays bytecode", segment=name, reason=str(error))
            else:
                log.info(
                    "segment runs machine code", segment=name, after_s=round(time.monotonic() - started, 3)
                )
            unfinished.discard(name)


def _machine_code(cache: engine.CodeCache, image: engine.SegmentImage) -> bytes:
    """Runs in the fork, which the kernel ends if it uses too much processor time."""
    priorities.become_compiler()
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    signal.setitimer(signal.ITIMER_PROF, _MOST_PROCESSOR_S)
    return cache.machine_code(image.compiled)
