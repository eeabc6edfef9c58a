"""Takes a switch out of a generation for a planned outage, and back in, with no new generation.

1. The leader's *order* makes all the switch's entries leave: see `leaving.py`.
2. Once all are vacated, the switch *seals* the generation. It suspends each link, and makes no new promise.
3. It is *empty* when each neighbour has answered, or has lost its session. No packet can come: every source
   has promised to send none, and can be released from that only by rebinding.
4. Reprogramming *unloads* the share. The switch keeps its counts, and the newest commit that it has heard of.
5. Once the share is installed again and the order has ended, the switch recalls its neighbours. An entry goes
   on leaving until it has a hop, and its sources then return behind barriers.

**A register loses no write.** The switch seals only if it runs none of the register's packets (see
`registers/switchover.py`), and the holders are paired over two whole streams. It then breaks its streams, and
keeps its cells, standings and votes. To the register that is one cut, which `terms.py` allows at any time.

**A stale entry cannot come back to life.** The way back is ordinary rebinding, so a neighbour that has
superseded or removed the generation meanwhile answers `Unbind`. A superseded generation gives up suspended
edges as it does down ones, and closes without the switch. A switch that restarts takes nothing back.
"""

from collections.abc import Mapping

from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import NodeGeneration, Recovery
from tasuki.forwarding.machine.rebinding import Rebinding
from tasuki.forwarding.machine.registers import NodeRegisters


class Outages:
    def __init__(
        self,
        generations: Mapping[int, NodeGeneration],
        closing: Closing,
        rebinding: Rebinding,
        registers: NodeRegisters,
    ) -> None:
        self._generations, self._closing, self._rebinding = generations, closing, rebinding
        self._registers = registers
        self._ordered: dict[int, None] = {}
        self._mending: dict[int, None] = {}

    def follow(self, orders: Mapping[int, int]) -> None:
        """Leaves the generations that have an order, and returns to all others."""
        for number in self._ordered | dict.fromkeys(orders):
            generation = self._generations.get(number)
            if generation is None or generation.order == orders.get(number, 0):
                continue
            generation.order = orders.get(number, 0)
            if not generation.order:
                self._return_to(generation)
            self._registers.watch(generation)
            self._closing.examine(generation.vertices)
            self._closing.changed = True
        self._ordered = dict.fromkeys(orders)

    def move_on(self) -> None:
        """Seals what is vacated, and notes what is empty. Each entry must have been examined or put off."""
        for generation in filter(None, map(self._generations.get, self._ordered)):
            if generation.order and not generation.is_sealed and self._is_vacated(generation):
                generation.is_sealed = True
                self._registers.suspend(generation)
                self._mending[generation.number] = None
                for neighbour in generation.listeners():
                    self._rebinding.suspend(generation, neighbour)
            has_all_answers = Recovery.SUSPENDING not in generation.recovering.values()
            if generation.is_sealed and has_all_answers and not generation.is_empty:
                generation.is_empty = self._closing.changed = True
        for number in list(self._mending):
            if (mending := self._generations.get(number)) is None or self._registers.has_mended(mending):
                del self._mending[number]
                if mending and mending.is_mending:
                    mending.is_mending, self._closing.changed = False, True

    def _is_vacated(self, generation: NodeGeneration) -> bool:
        is_idle = all(each.closed or each.is_vacated or each.entry.watched for each in generation.vertices)
        is_idle = is_idle and generation.open_vertices.isdisjoint(self._closing.put_off)
        return (
            generation.awake and is_idle and not generation.buffered and self._registers.may_seal(generation)
        )

    def _return_to(self, generation: NodeGeneration) -> None:
        """Recalls all its lost neighbours afresh, since it may have ignored their recalls."""
        generation.is_sealed = generation.is_empty = False
        for neighbour, recovery in generation.recovering.items():
            if recovery in (Recovery.RECALLED, Recovery.AWAY):
                generation.recovering[neighbour] = Recovery.DOWN
        self._rebinding.recall(generation)
        self._registers.resume(generation)
