"""Nothing fails. So whatever is accepted must end, and what its dry run said must happen.

Tenants ask for `min_copies`, registers and shards, and pause their rollouts. The operator drains switches and
links, and changes models. One seed in four fills a large fabric. One thing is asked at a time, straight after
its dry run, and the fabric must then come to rest.
"""

import random
import string
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from tasuki.errors import ConflictError, InputError
from tasuki.fabric import Refusal
from tasuki.fabric.changes import links_of
from tasuki.place.hosts.room import MANY_SWITCHES
from tasuki.rollout import (
    AdminState,
    Build,
    Proposal,
    Receipt,
    Requester,
    State,
    Submission,
    forecast,
    intent,
    maintenance_progress,
    reconciler,
    waiting_for,
)
from tasuki.rollout.hardware import changes
from tasuki.rollout.model.records import unpack
from tasuki.rollout.operations import deadlines
from tests.simulator import tenants
from tests.simulator.promises import PROGRESS, expect
from tests.simulator.refits import RefittingWorld
from tests.simulator.world import Weather, World, is_decided

FORETOLD = "a dry run says what happens"
REDUNDANCY = "planned work leaves the copies that were asked for"
COPIES = ((1, 1), (2, 1), (2, 1), (2, 1), (2, 2), (3, 2))
"""The choices of `copies` and `min_copies`."""
_BLOCKS_OF_A_TENANT = 40


class RoomWorld(RefittingWorld):
    rounds = 12

    def __init__(self, seed: int, log: Callable[[str], None] | None = None) -> None:
        rng, self._is_full = random.Random(f"setting {seed}"), seed % 4 == 3
        setting = tenants.Setting(
            models=rng.choice([(tenants.MODEL,), tenants.MIXED_MODELS]),
            is_wan=not self._is_full and rng.random() < 0.3,
            blocks=rng.choice([(1, 4), (1, 7), (4, 9)]),
            names="abcd",
            has_forks=not self._is_full and rng.random() < 0.2,
        )
        if self._is_full:
            self.sizes = (MANY_SWITCHES, MANY_SWITCHES + 2)
            blocks = rng.uniform(0.6, 0.9) * tenants.MODEL.totals.sram_blocks * MANY_SWITCHES
            names = string.ascii_lowercase[: round(blocks / _BLOCKS_OF_A_TENANT)]
            setting = replace(setting, models=(tenants.MODEL,), blocks=(2, 8), names=names)
        super().__init__(seed, Weather(), log, setting=setting)
        self._had: dict[str, int] = {}
        """The fewest copies that a segment of each deployment had as the present operation began."""
        self._keeps_backups = False
        """Whether the present operation's plan has promised that no segment is left with one copy."""
        self._drained_links: set[frozenset[str]] = set()

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        return cls(seed, log)

    def run(self) -> None:
        self.settle()
        for name in self.setting.names:
            self._ask(reconciler.Submit(self._submission(name)))
        self.come_to_rest()
        operations = {
            self._apply_a_version: 6,
            self._drain_switches: 3,
            self._drain_links: 2,
            self._change_a_model: 1,
            self._end_a_drain: 3,
            self._pause_or_resume: 2,
        }
        for _ in range(self.rounds):
            [operation] = self.rng.choices(list(operations), list(operations.values()))
            self.note(f"? {operation.__name__}")
            self._note_copies()
            operation()
            self.tick(self.send_packets)
            self.come_to_rest()
        self._note_copies()
        for deployment in [each for each in self.leader.state.deployments.values() if each.paused]:
            self._ask(
                reconciler.ChangeIntent(partial(intent.pause, name=deployment.name, author="t", paused=False))
            )
        self.come_to_rest()
        while self.leader.state.maintenance:
            self._end_a_drain()
        self.come_to_rest()
        self.check_accounts()

    # The oracle

    def _undecided(self) -> object:
        """Only a drain of switches may be blocked, since only that is never refused."""
        if motion := self._in_motion():
            return motion
        situation = self.leader.situation(self.now_s)
        state, waits = situation.state, {}
        if state.topology and state.topology.change:
            return f"the change, and {changes.waiting_for(situation)}"
        for name, request in state.maintenance.items():
            progress = maintenance_progress(situation, request)
            if not is_decided(situation, request) or (request.links and progress.state != "ready"):
                return f"the drain {name}: {progress}"
        for deployment in state.deployments.values():
            is_live = deployment.live_version == deployment.version
            if not ((deployment.paused and state.is_held(deployment)) or (is_live and state.maintenance)):
                waits[deployment.id] = waiting_for(situation, deployment)
        return {name: what for name, what in waits.items() if what}

    def _undo_if_blocked(self) -> None:
        """Nothing here excuses a change that is blocked."""

    def check_stored(self, state: State) -> None:
        super().check_stored(state)
        for name, had in self._had.items():
            if copies := self._copies_in_service(state, name):
                asked = state.releases[state.current(name).release].chain.service
                least = max(asked.min_copies, min(2, asked.copies) if self._keeps_backups else 1)
                expect(
                    min(copies) >= min(had, least), REDUNDANCY, f"{name} has {copies} copies, and had {had}"
                )

    def _copies_in_service(self, state: State, name: str) -> list[int]:
        """Counts the copies that the routes in use may choose from, and that a rack can reach."""
        current = state.current(name)
        if current is None or current.release is None:
            return []
        taken = AdminState.REPROGRAMMING, AdminState.DRAINED
        out = {each for each, node in state.nodes.items() if node.admin_state in taken}
        reached = {port.endpoint for port in state.releases[current.release].chain.service.ports}
        ahead = list(reached)
        while ahead:
            node = ahead.pop()
            for other in (self.fabric.switches.keys() & self.fabric.neighbours[node]) - reached - out:
                if frozenset((node, other)) not in self._drained_links:
                    reached.add(other)
                    ahead.append(other)
        return [len(reached.intersection(row)) for row in current.hosts]

    def _note_copies(self) -> None:
        state, self._keeps_backups = self.leader.state, False
        counts = {name: self._copies_in_service(state, name) for name in state.deployments}
        self._had = {name: min(copies) for name, copies in counts.items() if copies}

    # Operations

    def _ask(self, request: reconciler.Request) -> object:
        """Asks again if the term ends first."""
        answers, leader, deadline_s = [], None, self.now_s + 300
        while not answers:
            if self.leader and self.leader is not leader:
                leader = self.leader
                leader.ask(request, answers.append)
            self.tick(self.send_packets)
            expect(self.now_s < deadline_s, PROGRESS, f"no answer to {type(request).__name__}")
        self.note(f"the answer is {answers[0]!r:.400}")
        if isinstance(answers[0], Exception) and not isinstance(answers[0], ConflictError | InputError):
            raise answers[0]
        return answers[0]

    def _submission(self, name: str) -> Submission:
        state = self.leader.state
        if known := state.named(name):
            build = tenants.edited(self.rng, self.fabric, name, state.target(known).build, self.setting)
        else:
            build = tenants.first_build(self.rng, self.fabric, name, name, self.setting)
        if known is None or self.rng.random() < 0.2:
            build = self._with_other_copies(build)
        return Submission(
            name, build.chain.service, self.new_document(name, build), Requester("tenant"), name
        )

    def _with_other_copies(self, build: Build) -> Build:
        copies, least = self.rng.choice(COPIES)
        service = replace(build.chain.service, copies=copies, min_copies=least)
        return replace(build, chain=replace(build.chain, service=service))

    def _apply_a_version(self) -> None:
        submission = self._submission(self.rng.choice(self.setting.names))
        plan = self._ask(reconciler.DryRun(submission))
        if isinstance(plan, Proposal) and not plan.moves:
            situation = self.leader.situation(self.now_s)
            foreseen = forecast.forecast_rollout(situation, plan.build.chain, plan.placement)
            self._keeps_backups = not (foreseen.warnings or situation.state.maintenance)
        answer = self._ask(reconciler.Submit(submission))
        agree = isinstance(plan, Refusal) == isinstance(answer, Refusal)
        expect(agree, FORETOLD, f"the plan was {plan!r:.200}, and the answer {answer!r:.200}")
        if isinstance(answer, Receipt):
            self.promises.acknowledged[submission.name] = answer.version
        self.settle(self._undecided)
        self._keeps_backups = False  # The plan does not speak for the compaction that may follow.

    def _drain_switches(self) -> None:
        state = self.leader.state
        if "m" in state.maintenance:
            return
        rows = [hosts for release in state.releases.values() for hosts in release.hosts]
        hosts = self.rng.choice(rows) if rows and self.rng.random() < 0.4 else ()
        switches = tuple(dict.fromkeys((*hosts, *self.switches_to_drain()[: 1 if hosts else 3])))
        self.note(f"? {switches}")
        plan = self._ask(reconciler.DryRunDrain("m", switches, allow_drops=False))
        asking = partial(
            intent.request_maintenance, name="m", switches=switches, author="o", allow_drops=False
        )
        self._ask(reconciler.ChangeIntent(asking))
        self.come_to_rest()
        progress = maintenance_progress(self.leader.situation(self.now_s), self.leader.state.maintenance["m"])
        expect(bool(plan.blocked) == bool(progress.blocked), FORETOLD, f"blocked: {plan.blocked}; {progress}")
        for name, deployment in state.deployments.items():
            before, after = (each.target(each.deployments[name]) for each in (state, self.leader.state))
            if before.switches.isdisjoint(switches) and deployment.serving == deployment.target:
                owed = min(2, before.chain.service.copies, *map(len, before.hosts))
                is_whole = min(map(len, after.hosts)) >= owed
                expect(is_whole, REDUNDANCY, f"the drain has taken a last spare of {name}")

    def _drain_links(self) -> None:
        if "links" in self.leader.state.maintenance:
            return
        switch = self.rng.choice(sorted(self.fabric.switches))
        links = [each for each in sorted(links_of(self.fabric)) if switch in each]
        links = links if self.rng.random() < 0.5 else self.rng.sample(links, 1)
        self.note(f"? {links}")
        options = {"name": "links", "switches": (), "author": "operator", "allow_drops": False}
        self._refit(partial(intent.request_maintenance, links=links, **options))
        self.come_to_rest()
        if "links" in self.leader.state.maintenance:
            self._drained_links = set(map(frozenset, links))
            self.check_stored(self.stored)

    def _change_a_model(self) -> None:
        """A change may wait for a maintenance, so none is under way."""
        if self.leader.state.maintenance:
            return
        present = unpack(changes.topology_of(self.leader.situation(self.now_s)).present)
        name, model = self.rng.choice(sorted(present.switches)), self.rng.choice(tenants.MIXED_MODELS)
        self.note(f"? {name} is to be {model.name}")
        wanted = replace(
            present, switches={**present.switches, name: replace(present.switches[name], model=model)}
        )
        homes = {name: self.homes[name] for name in self.fabric.neighbours}
        self._refit(
            partial(changes.begin, wanted=wanted, author="o", homes=homes, wait_of=deadlines.of_the_change)
        )

    def _refit(self, decide: Callable[..., State | Refusal]) -> None:
        plan, answer = (self._ask(reconciler.Refit(decide, is_dry_run=is_dry)) for is_dry in (True, False))
        agree = bool(getattr(plan, "reasons", True)) == bool(getattr(answer, "reasons", True))
        expect(agree, FORETOLD, f"the plan was {plan!r:.200}, and the answer {answer!r:.200}")

    def _end_a_drain(self) -> None:
        if names := sorted(self.leader.state.maintenance):
            name = self.rng.choice(names)

            if name == "links":
                self._drained_links = set()

            def end(situation):
                is_left = name in situation.state.maintenance
                return intent.end_maintenance(situation, name, "operator") if is_left else situation.state

            self._ask(reconciler.ChangeIntent(end))
            self.come_to_rest()

    def _pause_or_resume(self) -> None:
        if known := self.leader.state.named(self.rng.choice(self.setting.names)):
            self._ask(
                reconciler.ChangeIntent(
                    partial(intent.pause, name=known.name, author="t", paused=not known.paused)
                )
            )
