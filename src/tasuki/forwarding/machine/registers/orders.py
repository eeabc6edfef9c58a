"""Which of the controllers' writes are in a register's cells, so that no repeat is made twice.

The names go wherever the cells go, and no clock ends them. A write whose leader died before it stored the
outcome stays unsettled. Later writes that are settled never push an unsettled name out.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator

from tasuki.forwarding.snapshots import OrderId

MOST_ORDERS = 1 << 14
"""Of each kind. Settled ones are kept for a restore, which takes the store's outcomes back."""


class Orders:
    def __init__(self, orders: Iterable[OrderId] = ()) -> None:
        self._names = {False: OrderedDict[int, None](), True: OrderedDict[int, None]()}  # By `is_settled`.
        self.add(orders)

    def __contains__(self, name: int) -> bool:
        return any(name in names for names in self._names.values())

    def __iter__(self) -> Iterator[OrderId]:
        return iter(self.freeze()())

    def freeze(self) -> Callable[[], tuple[OrderId, ...]]:
        """Copy the names now, which is quick. Return a function that lists the copy."""
        frozen = {is_settled: list(names) for is_settled, names in self._names.items()}
        return lambda: tuple(
            OrderId(name, is_settled) for is_settled, names in frozen.items() for name in names
        )

    def add(self, orders: Iterable[OrderId]) -> None:
        for name, is_settled in orders:
            self._names[not is_settled].pop(name, None)
            names = self._names[is_settled]
            names[name] = None
            if len(names) > MOST_ORDERS:
                names.popitem(last=False)
