"""Nodes that do what they are told at no cost, and carry no packets. Only reprogramming takes its time."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import replace
from functools import partial
from itertools import count

from msgspec import structs

from tasuki.fabric import Fabric
from tasuki.forwarding import NodeConfig, NodeReport, Phase, Progress
from tasuki.forwarding.terms import Holding, Standing, Vote
from tasuki.rollout import State
from tasuki.rollout.model.generation_records import Generation

Later = Callable[[float, Callable[[], None]], None]


class InstantNodes:
    """`later` calls a function after a delay. `report` tells the leader of a node, or that it is gone."""

    def __init__(
        self, fabric: Fabric, later: Later, report: Callable[[str, NodeReport | None], None]
    ) -> None:
        self.reprogrammings = 0
        self._fabric, self._later, self._report = fabric, later, report
        self.reports: dict[str, NodeReport] = {}
        self._boots = count(1)

    def start(self, name: str) -> None:
        self._say(name, NodeReport(f"boot {next(self._boots)}", 0))

    def resume(self, reports: Mapping[str, NodeReport]) -> None:
        """Go on from the `reports` of an earlier run."""
        for name, report in reports.items():
            self._say(name, report)
            if report.reprogramming:
                self._finish_loading(name)

    def kill(self, names: Collection[str], state: State) -> None:
        """End these nodes. Their neighbours find the links dead, as they would under traffic."""
        for name in names:
            del self.reports[name]
            self._report(name, None)
        for name, last in list(self.reports.items()):
            dead = set(self._fabric.neighbours[name]).intersection(names)
            progress = dict(last.generations)
            for number in progress.keys() & state.generations.keys():
                if cut := frozenset(dead.intersection(state.generations[number].routing.entries)):
                    progress[number] = replace(progress[number], cut=cut, severed=dict.fromkeys(cut, 0))
            if progress != last.generations:
                self._say(name, structs.replace(last, generations=progress))

    def obey(self, name: str, config: NodeConfig, state: State) -> None:
        """`state` is the one that the config came from. It stands in for what neighbours would tell."""
        last = self.reports.get(name)
        if last is None or last.boot != config.boot:
            return
        if config.reprogram and config.reprogram.number != last.pipeline:
            left = {
                n: replace(each, is_unloaded=True) for n, each in last.generations.items() if each.left_for
            }
            number = config.reprogram.number
            last = NodeReport(last.boot, last.sequence, pipeline=number, reprogramming=True, generations=left)
            self.reprogrammings += 1
            outage_s = self._fabric.switches[name].model.reprogram_ms / 1000
            self._later(outage_s, partial(self._finish_loading, name))
        progress = {}
        for routes in config.routes:
            commits, routing = config.commits[routes.deployment], state.generations[routes.generation].routing
            held = frozenset(register for register, holders in routing.holders.items() if name in holders)
            if routes.generation not in commits:
                progress[routes.generation] = Progress(Phase.INSTALLED if last.reprogramming else Phase.READY)
            elif routes.generation in last.generations:
                is_open = routes.generation == commits[-1] and name in routing.lasting
                old, phase = last.generations[routes.generation], Phase.AWAKE if is_open else Phase.CLOSED
                is_as_before = (old.phase, old.confirmed) == (phase, held)
                progress[routes.generation] = (
                    old if is_as_before else replace(old, phase=phase, confirmed=held)
                )
        kept = {each: last.registers[each] for each in config.kept_registers & last.registers.keys()}
        registers = _holdings(name, map(state.generations.__getitem__, progress), kept)
        probed = {each: each in self.reports for each in config.probes}
        report = structs.replace(last, generations=progress, registers=registers, probed=probed)
        if report != self.reports[name]:
            self._say(name, structs.replace(report, revision=config.revision))

    def _finish_loading(self, name: str) -> None:
        if last := self.reports.get(name):
            ready = {
                n: replace(each, phase=max(each.phase, Phase.READY), is_unloaded=False)
                for n, each in last.generations.items()
            }
            self._say(name, structs.replace(last, reprogramming=False, generations=ready))

    def _say(self, name: str, report: NodeReport) -> None:
        self.reports[name] = structs.replace(report, sequence=report.sequence + 1)
        self._report(name, self.reports[name])


def _holdings(name: str, generations: Iterable[Generation], kept: dict[str, Holding]) -> dict[str, Holding]:
    holdings = dict(kept)
    for generation in generations:
        number, routing = generation.number, generation.routing
        for register, holders in routing.holders.items():
            known = holdings.get(register, Holding())
            if name in holders:
                standings = {**known.standings, number: Standing(is_running=name == holders[0])}
                holdings[register] = replace(known, cells_of=number, standings=standings)
            elif name == routing.arbiters.get(register):
                standings, votes = {**known.standings, number: Standing()}, {**known.votes, number: Vote()}
                holdings[register] = replace(known, standings=standings, votes=votes)
    return holdings
