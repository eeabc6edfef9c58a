"""Structured logs: one JSON object to a line, on standard error.

Code logs with `structlog.get_logger()`. The supervisor points each process's standard error at
`logs/NAME.log` in the state folder, so a crash's traceback lands beside the lines that led up to it.
"""

import contextlib
import logging
import os
import queue
import sys
import threading

import structlog
from structlog.typing import Processor

LEVEL_VARIABLE = "TASUKI_LOG_LEVEL"
_LONGEST_WAIT_S, _MOST_WAITING_LINES = 0.1, 10_000


def configure_logging(process: str, *, may_wait: bool = True) -> None:
    """Set up logging, with this process's name in every line, also from libraries that use `logging`.

    Unless it `may_wait`, a disk that stalls does not stop the process. It must then fork no more.
    """
    sink = _DirectLog() if may_wait else _ThreadedLog()
    level = logging.getLevelNamesMapping().get(os.environ.get(LEVEL_VARIABLE, "").upper(), logging.INFO)
    annotate: list[Processor] = [
        lambda _logger, _method, line: {"process": process, **line},
        structlog.contextvars.merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        structlog.processors.format_exc_info,
    ]
    render = structlog.processors.JSONRenderer(default=str)
    structlog.configure(
        processors=[*annotate, render],
        wrapper_class=structlog.make_filtering_bound_logger(level),
        logger_factory=lambda *_: sink,
    )
    handler = logging.StreamHandler(sys.stderr if may_wait else sink)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(render, foreign_pre_chain=annotate))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)


class _DirectLog:
    """Drops a line that cannot be written: a full disk must not stop a switch."""

    def msg(self, line: str) -> None:
        self.write(f"{line}\n")

    debug = info = warning = error = critical = exception = msg

    def write(self, text: str, /) -> None:
        with contextlib.suppress(OSError):
            os.write(2, text.encode())


class _ThreadedLog(_DirectLog):
    """Writes on a thread. Unless that is behind, it waits a moment for each line, lest a crash lose it."""

    def __init__(self) -> None:
        self._lines: queue.Queue[tuple[str, threading.Event]] = queue.Queue(_MOST_WAITING_LINES)
        self._thread: threading.Thread | None = None

    def write(self, text: str, /) -> None:
        if self._thread is None:
            self._thread = threading.Thread(target=self._write_all, name="log", daemon=True)
            self._thread.start()
        is_behind, written = self._lines.unfinished_tasks > 0, threading.Event()
        with contextlib.suppress(queue.Full):
            self._lines.put_nowait((text, written))
        written.wait(0 if is_behind else _LONGEST_WAIT_S)

    def _write_all(self) -> None:
        while True:
            text, written = self._lines.get()
            super().write(text)
            self._lines.task_done()
            written.set()
