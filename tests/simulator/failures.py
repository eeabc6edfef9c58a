"""Failures of switches, racks, domains, machines and the network, and the moments to aim them at."""

import itertools
from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

from tasuki.rollout import Stage

if TYPE_CHECKING:
    from tests.simulator.registers import RegisterWorld

Links = frozenset[frozenset[str]]

DURATIONS_S = (0.3, 0.7, 1.1, 1.5, 2.2, 3.0, 5.0, 5.0, 10.0)
KINDS = {"pause": 5, "kill": 4, "power off": 1, "partition": 4, "cut between two": 2, "cut links": 1}
SCOPES = {"switch": 5, "domain": 2, "machine": 2}


@dataclass(frozen=True, eq=False)
class Failure:
    """A failure. The leader cannot reach its `hidden` nodes, and so does not know whether they are dead."""

    kind: str
    scope: str
    nodes: frozenset[str]
    cut: Links = frozenset()
    hidden: frozenset[str] = frozenset()

    @property
    def kills(self) -> bool:
        return self.kind in ("kill", "power off")

    def __str__(self) -> str:
        text = f"{self.kind}: {self.scope} {' '.join(sorted(self.nodes))}"
        if self.kind.startswith("cut") or self.scope == "any side":
            text += f"; cut {' '.join(sorted('-'.join(sorted(link)) for link in self.cut))}"
        return text + (f"; the leader cannot reach {' '.join(sorted(self.hidden))}" if self.hidden else "")


class Failures:
    """Draws failures and applies them. They may overlap, and each ends by itself."""

    def __init__(self, world: "RegisterWorld") -> None:
        self._world, self._rng = world, world.rng
        self.active: list[Failure] = []
        self._ended = 0

    # Drawing

    def draw(self) -> Failure:
        kind, scope = self._weighted(KINDS), self._weighted(SCOPES)
        victim, everyone = self._victim(), frozenset(self._world.fabric.neighbours)
        nodes = self._around(victim, scope)
        if kind == "cut links":
            links = sorted(self._links(frozenset({victim}), everyone), key=sorted)
            some = self._rng.sample(links, self._rng.randint(1, len(links) - 1))
            return Failure(kind, "switch", frozenset({victim}), frozenset(some))
        if kind == "cut between two":
            others = self._around(self._victim(besides=nodes), scope)
            hidden = self._rng.choice([frozenset(), frozenset(), nodes, others])
            links = self._links(nodes, others)
            return Failure(kind, scope, nodes, links, hidden) if links else self.draw()
        if kind == "partition":
            if (luck := self._rng.random()) < 0.6:
                scope, nodes = "any side", (self._any_side if luck < 0.25 else self._with_traffic)(nodes)
            hidden = self._rng.choice([nodes, nodes, everyone - nodes, frozenset()])
            return Failure(kind, scope, nodes, self._links(nodes, everyone), hidden)
        if kind == "power off":
            return Failure(kind, scope, nodes, self._links(nodes, everyone), nodes)
        return Failure(kind, scope, nodes)

    def draw_silence(self) -> Failure:
        """Hides a register's holders for as long as an operator takes to give them up."""
        holders = self._rng.choice(self._holders() or [(self._victim(),)])
        scope, everyone = self._weighted(SCOPES), frozenset(self._world.fabric.neighbours)
        victims = holders[: self._rng.randint(1, len(holders))]
        nodes = frozenset().union(*(self._around(victim, scope) for victim in victims))
        if self._rng.random() < 0.4:
            return Failure("pause", scope, nodes)
        return Failure("partition", scope, nodes, self._links(nodes, everyone), nodes)

    def _weighted(self, weights: Mapping[str, int]) -> str:
        return self._rng.choices(list(weights), list(weights.values()))[0]

    def _holders(self) -> list[tuple[str, ...]]:
        generations = self._world.stored.generations.values()
        return [holders for generation in generations for holders in generation.routing.holders.values()]

    def _victim(self, besides: frozenset[str] = frozenset()) -> str:
        """Picks a node to fail: most often an owner or a standby of the present or the next routes."""
        holders, everyone = self._holders(), sorted(self._world.fabric.neighbours)
        owners, standbys = [each[0] for each in holders], [name for each in holders for name in each[1:]]
        en_route = [name for each in self._world.stored.generations.values() for name in each.routing.entries]
        candidates = self._rng.choice([owners, owners, owners, standbys, standbys, en_route, en_route])
        left = [name for name in sorted(candidates) if name not in besides]
        return self._rng.choice(left or [name for name in everyone if name not in besides])

    def _around(self, node: str, scope: str) -> frozenset[str]:
        groups = {"domain": self._world.domains, "machine": self._world.machines}.get(scope, ())
        return next((group for group in groups if node in group), frozenset({node}))

    def _any_side(self, nodes: frozenset[str]) -> frozenset[str]:
        singles = [frozenset({name}) for name in sorted(self._world.fabric.neighbours)]
        groups = self._rng.choice([singles, self._world.domains, self._world.machines])
        return nodes.union(*self._rng.sample(groups, self._rng.randint(1, len(groups) // 2)))

    def _with_traffic(self, nodes: frozenset[str]) -> frozenset[str]:
        """Adds a rack that has a port, and a path from it, so that packets can flow on both sides."""
        fabric, releases = self._world.fabric, self._world.stored.releases.values()
        racks = [port.endpoint for release in releases for port in release.chain.service.ports]
        paths, reached = [[self._rng.choice(racks or sorted(fabric.endpoints))]], set()
        for path in paths:
            if path[-1] in nodes:
                return nodes.union(path)
            onward = [name for name in fabric.neighbours[path[-1]] if name not in reached]
            reached.update(onward)
            paths += [[*path, name] for name in onward]
        return nodes

    def _links(self, side: frozenset[str], others: frozenset[str]) -> Links:
        neighbours = self._world.fabric.neighbours
        return frozenset(frozenset((a, b)) for a in side for b in (others - side).intersection(neighbours[a]))

    # Applying

    def begin(self, failure: Failure, seconds: float | None) -> None:
        """With no `seconds` it lasts until `end` is called."""
        world = self._world
        world.note(f"! {failure}" + (f"; for {seconds} s" if seconds else ""))
        world.note_failure()
        self.active.append(failure)
        for name in sorted(failure.nodes & world.wiring.processes.keys()) if failure.kills else ():
            world.kill(name)
        self._apply()
        if seconds:
            world.after(seconds, partial(self.end, failure))

    def end(self, failure: Failure) -> None:
        world = self._world
        world.note(f"! ended: {failure.kind} of {' '.join(sorted(failure.nodes))}")
        self.active.remove(failure)
        self._ended += 1
        still_dead = frozenset().union(*(each.nodes for each in self.active if each.kills))
        for name in sorted(failure.nodes - still_dead - world.wiring.processes.keys()):
            if failure.kills:
                world.wiring.start(name)
        self._apply()

    def _apply(self) -> None:
        world = self._world
        world.wiring.cut = set().union(*(each.cut for each in self.active))
        world.out_of_reach = set().union(world.control_cut, *(each.hidden for each in self.active))
        paused = set().union(*(each.nodes for each in self.active if each.kind == "pause"))
        for name, process in world.wiring.processes.items():
            process.paused = name in paused

    def cut_control(self, nodes: frozenset[str]) -> None:
        """The leader loses just these nodes. They forward as before, so it is no failure."""
        self._world.control_cut = nodes
        self._apply()

    # Aiming

    def moments(self) -> dict[str, Callable[[], Hashable]]:
        """Gives, for each moment that is worth aiming at, something that changes at that moment."""
        world = self._world
        processes, histories = world.wiring.processes, world.promises.histories

        def newest(*stages: Stage) -> int:
            return max((n for n, each in world.stored.generations.items() if each.stage in stages), default=0)

        def copies() -> Hashable:
            pairs = itertools.product(processes.items(), histories.last_made)
            return [(name, each) for (name, p), each in pairs if histories.latest_in(p.machine.cells(each))]

        return {
            "new routes": partial(newest, *Stage),
            "a flip": partial(newest, Stage.COMMITTED),
            "a reprogramming": lambda: [name for name, process in processes.items() if process.loading],
            "a hand-over": copies,
            "a new owner's first packet": lambda: [write.switch for write in histories.last_made.values()],
            "the end of a failure": lambda: self._ended,
        }
