"""Names for counts that are kept apart, so that a version can start from 0 with nothing to clear.

A version that clears its counters begins an *epoch*, whose number only rises. Later versions inherit it. A
switch counts each packet in the epoch of the version that runs it, and the epoch is part of the name under
which those counts are reported and stored. An epoch's counts are dropped once traffic flips to a later one.
"""

from collections.abc import Mapping
from typing import TypeVar

from tasuki.p4 import is_added

_PREFIX = "tasuki.since."

Held = TypeVar("Held")


def in_epoch(counter: str, epoch: int) -> str:
    """Return the name of a counter's counts in an epoch. Counters that Tasuki has added have no epochs."""
    return f"{_PREFIX}{epoch}.{counter}" if epoch and not is_added(counter) else counter


def epoch_and_counter(name: str) -> tuple[int, str]:
    """Take apart what `in_epoch` has returned."""
    if not name.startswith(_PREFIX):
        return 0, name
    epoch, _, counter = name.removeprefix(_PREFIX).partition(".")
    return int(epoch), counter


def of_epoch(arrays: Mapping[str, Held], epoch: int) -> dict[str, Held]:
    """Return the counts of one epoch, by the names of their counters."""
    parts = ((*epoch_and_counter(name), held) for name, held in arrays.items())
    return {counter: held for its_epoch, counter, held in parts if its_epoch == epoch}


def since_epoch(arrays: Mapping[str, Held], epoch: int) -> dict[str, Held]:
    """Leave out the counts of earlier epochs."""
    return {name: held for name, held in arrays.items() if epoch_and_counter(name)[0] >= epoch}
