"""Groups items by their cost."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

Item = TypeVar("Item")


def in_batches(items: Iterable[Item], cost_of: Callable[[Item], int], most: int) -> Iterator[list[Item]]:
    """Group the items in order, so that no batch costs over `most` unless it has only one item."""
    batch, total = list[Item](), 0
    for item in items:
        cost = cost_of(item)
        if batch and total + cost > most:
            yield batch
            batch, total = [], 0
        batch.append(item)
        total += cost
    if batch:
        yield batch
