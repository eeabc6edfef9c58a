"""Structured logs: one JSON object to a line, on standard error.

Code logs with `structlog.get_logger()`. The supervisor points each process's standard error at
`logs/NAME.log` in the state folder, so a crash's traceback lands beside the lines that led up to it.
"""

import logging
import os
import sys

import structlog
from structlog.typing import Processor

LEVEL_VARIABLE = "TASUKI_LOG_LEVEL"


def configure_logging(process: str) -> None:
    """Set up logging, with this process's name in every line, also from libraries that use `logging`."""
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
        logger_factory=lambda *_: _StandardError(),
    )
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(structlog.stdlib.ProcessorFormatter(render, foreign_pre_chain=annotate))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)


class _StandardError:
    """Drops a line that cannot be written: a full disk must not stop a switch."""

    def msg(self, line: str) -> None:
        try:
            os.write(2, f"{line}\n".encode())
        except OSError:
            return

    debug = info = warning = error = critical = exception = msg
