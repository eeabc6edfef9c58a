"""What to save of a decided state, and then whom to tell. The leader and the simulator's both go by this.

No node may hear of what a new leader would not find. So a state is first given to `to_save`, and to `adopt`
only once those changes are durable. A change to the nodes' counts alone may wait for a later save.
"""

from collections.abc import Collection

from tasuki.control import ledger
from tasuki.fabric import Fabric
from tasuki.rollout import State, changed_nodes

SAVE_COUNTS_EVERY_S = 2.0


class Publisher:
    """`state` is the one in force."""

    def __init__(self, fabric: Fabric, state: State) -> None:
        self.state = self._saved = state
        self._fabric = fabric
        self._counts_due_s = 0.0
        self._told_all = False

    def to_save(self, state: State, now_s: float) -> dict[str, bytes | None]:
        """The changes to commit, if any. It gives the state a new serial just where there are some."""
        changed = ledger.changed_tables(self._saved, state)
        if changed - {"tallies"} or (changed and now_s >= self._counts_due_s):
            state.next_serial()
            return ledger.changes(self._saved, state)
        state.serial = self._saved.serial
        return {}

    def adopt(self, state: State, now_s: float, *, has_heard_of_all: bool) -> Collection[str]:
        """Puts the state in force, and gives the nodes to configure. A term's first time, that is all."""
        if state.serial != self._saved.serial:
            self._saved, self._counts_due_s = state, now_s + SAVE_COUNTS_EVERY_S
        before, self.state = self.state, state
        if not has_heard_of_all:
            return ()
        nodes = changed_nodes(before, state) if self._told_all else self._fabric.neighbours
        self._told_all = True
        return nodes
