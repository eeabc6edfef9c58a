"""What a node's machine and its packet loop tell the memory in which counts outlive the process."""

import contextlib
from collections.abc import Iterable, Iterator


class KeptCounts:
    """Keeps nothing. `emulator/device/last_counts.py` has the subclass that does.

    A native loop counts its own events in a deployment's `row`. The machine `add`s all other counts.
    """

    def assign(self, tags: Iterable[int], deployment: str) -> None:
        """Note whose packets these entries will handle."""

    def release(self, tags: Iterable[int]) -> None:
        """Note that these entries are gone."""

    def row(self, tag: int) -> memoryview | None:
        """Return the words in which the loop is to count for an entry, or for `NO_TAG`."""

    def add(self, deployment: str, reason: str, packets: int) -> None:
        """Add to a count that the loop does not make."""

    def add_strays(self, vni: int | None, packets: int) -> None:
        """Note packets that now wait for their port to open, or if negative, wait no longer."""

    @contextlib.contextmanager
    def delivering(self, deployment: str, packets: int) -> Iterator[None]:
        """Count packets as delivered once they have been sent. A crash meanwhile leaves them in doubt."""
        yield

    def forget(self, deployment: str) -> None:
        """Drop the counts of a deleted deployment."""
