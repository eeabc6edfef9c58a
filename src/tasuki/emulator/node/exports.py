"""Tells the datapath which registers' writes to send ahead of their packets, and after which stamp."""

from typing import cast

from tasuki.emulator.datapath import Datapath, frames
from tasuki.emulator.engine import Cells
from tasuki.forwarding import NodeMachine, StandbyRoute


class Exports:
    def __init__(self, machine: NodeMachine, datapath: Datapath) -> None:
        self._machine, self._datapath = machine, datapath
        self._keys: dict[StandbyRoute, int] = {}
        self._last_key = 0

    def follow(self) -> None:
        """Needs the lock, and flushed links, so that the datapath knows what it would overtake."""
        earlier, self._keys = self._keys, {}
        for route in self._machine.standby_routes():
            self._keys[route] = earlier.pop(route, 0) or self._add(route)
        for key in earlier.values():
            self._datapath.remove_export(key)

    def _add(self, route: StandbyRoute) -> int:
        cells, link = cast(Cells, route.cells), self._machine.link_numbers[route.neighbour]
        subject = frames.subject_of_early_writes(route.generation, route.register, route.stamp)
        self._last_key += 1
        self._datapath.add_export(
            self._last_key, link, route.tag, subject, cells.values, cells.marks, cells.value_bytes
        )
        return self._last_key
