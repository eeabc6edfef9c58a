"""A world whose operator also moves switches between machines, and sometimes cancels that."""

from functools import partial

from tasuki.control.persistence import ledger
from tasuki.errors import ConflictError
from tasuki.place import Network
from tasuki.rollout import State, reconciler
from tasuki.rollout.hardware import moves
from tasuki.rollout.model.records import NodeMove
from tests.simulator.refits import MACHINES, RefittingLeader, RefittingWorld

MOVES, CANCELS = 0.08, 0.01
"""Chances in each tick."""


class MovingLeader(RefittingLeader):
    def __init__(self, world: "MovingWorld") -> None:
        topology = ledger.topology_of(world.store.values)
        known = {
            node: home.machine
            for node, home in (topology.homes if topology else {}).items()
            if home.addresses
        }
        world.fabric = world.fabric.on_machines({n: home.machine for n, home in world.homes.items()} | known)
        world.network = Network(world.fabric)
        super().__init__(world)


class MovingWorld(RefittingWorld):
    leader_type = MovingLeader

    def storm(self) -> None:
        super().storm()
        if self.leader and self.rng.random() < MOVES:
            self.move(self.rng.sample(sorted(self.fabric.switches), self.rng.randint(1, 4)))
        if self.leader and self.rng.random() < CANCELS:
            self.change(moves.cancel, "operator")

    def move(self, nodes: list[str]) -> int:
        """Each goes to the other machine."""
        targets = {node: MACHINES[self.fabric.machines[node] == MACHINES[0]] for node in nodes}
        begin = partial(moves.begin, move=NodeMove(targets, False, "operator"), last_device_id=1)
        return self.leader.ask(reconciler.ChangeIntent(begin), self._judge_move)

    def _judge_move(self, answer: object) -> None:
        if not isinstance(answer, State | ConflictError):
            raise answer

    def _report(self, machine: str) -> None:
        before = dict(self.homes)
        try:
            super()._report(machine)
        finally:
            for node in sorted(before.keys() & self.wiring.processes.keys() & self.fabric.neighbours.keys()):
                if before[node].machine != self.homes[node].machine:
                    self.note(f"! {node} moves")
                    self.wiring.kill(node)
                    self.wiring.start(node)

    def _undo_if_blocked(self) -> None:
        wait = moves.waiting_for(self.leader.situation(self.now_s))
        if wait and wait.reasons:
            self.leader.ask(reconciler.ChangeIntent(partial(moves.cancel, author="operator")))
        else:
            super()._undo_if_blocked()

    def _in_motion(self) -> object:
        return super()._in_motion() or moves.waiting_for(self.leader.situation(self.now_s))
