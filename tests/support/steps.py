"""Measures work by the lines that run, which no busy machine can change."""

import contextlib
import sys
from collections.abc import Iterator


@contextlib.contextmanager
def counted_steps() -> Iterator[list[None]]:
    """Gives a list that gains an item for each line of the functions that are called meanwhile."""
    steps, tracer = [], sys.gettrace()

    def count(*_):
        steps.append(None)
        return count

    sys.settrace(count)
    try:
        yield steps
    finally:
        sys.settrace(tracer)
