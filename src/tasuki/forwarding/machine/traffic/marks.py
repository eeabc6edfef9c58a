"""The marks that each register on this node has met. See `tasuki.forwarding.marks`."""

import itertools

from tasuki.forwarding.packets import Loop


class Marks:
    """The marks of each register. They belong with its cells, and must travel in the same message."""

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._tables: dict[str, int] = {}

    def table(self, register_id: str) -> int:
        """Returns the number by which the packet loop knows a register's marks."""
        if register_id not in self._tables:
            taken = set(self._tables.values())
            self._tables[register_id] = next(number for number in itertools.count() if number not in taken)
        return self._tables[register_id]

    def export(self, register_id: str) -> bytes:
        return self._loop.marks(self._tables[register_id]) if register_id in self._tables else b""

    def apply(self, register_id: str, snapshot: bytes) -> None:
        """Takes in another holder's marks. Any that are higher here stay, so a snapshot may be old."""
        if snapshot:
            self._loop.merge_marks(self.table(register_id), snapshot)

    def forget(self, register_id: str) -> None:
        """To be called when the cells are dropped, and no entry names the register."""
        if register_id in self._tables:
            self._loop.forget_marks(self._tables.pop(register_id))
