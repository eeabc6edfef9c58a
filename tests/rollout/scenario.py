"""A simulated cluster with no faults, driven step by step, with packets flowing all the while."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace

from tasuki.fabric import ArrayNeed, Demand, Fabric, Needs, Port, Refusal, Service, TableNeed
from tasuki.forwarding import NodeReport, Register
from tasuki.place import Chain, ChainSegment, Placement
from tasuki.rollout import (
    DEFAULT_POLICY,
    Build,
    Deployment,
    Observed,
    Observer,
    Policy,
    Receipt,
    Situation,
    State,
    intent,
)
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.workload import clos
from tests.simulator.tenants import MODEL
from tests.simulator.world import Weather, World


def small_clos(**changes) -> Fabric:
    return clos(**{"pods": 2, "racks": 2, "planes": 2, "spines": 2, "mbps": 1000, "model": MODEL} | changes)


def observed_with(situation: Situation, reports: Mapping[str, NodeReport | None]) -> Observed:
    """What the leader would know if it now heard these. None is a node out of reach."""
    known, observer = situation.observed, Observer(situation.fabric.neighbours)
    for heard in (known.before_restart, known.reports, dict.fromkeys(known.down), reports):
        for node, report in heard.items():
            observer.hear(node, report, known.down.get(node, situation.now_s))
    return observer.observed()


class Scenario(World):
    is_strict = puts_off_routine = False

    def __init__(self, fabric: Fabric | None = None, policy: Policy = DEFAULT_POLICY) -> None:
        self.policy = policy
        super().__init__(0, Weather(), fabric=fabric or small_clos())
        self.wiring.kept_counts_percent = 0
        self.settle()

    @property
    def situation(self) -> Situation:
        return self.leader.situation(self.now_s)

    def deployment(self, name: str) -> Deployment:
        return intent.find(self.leader.state, name)

    def build(
        self,
        name: str,
        segments: str,
        *,
        entries: str = "",
        blocks: int = 5,
        racks=(0, -1),
        copies: int = 2,
        min_copies: int = 1,
        pps: float = 1000,
    ) -> Build:
        """One segment for each letter. A capital has a register, named for its place in the chain."""
        endpoints, vni = sorted(self.fabric.endpoints), 10 * ord(name)
        ports = tuple(Port(i, endpoints[rack], vni + i) for i, rack in enumerate(racks, 1))
        tables = TableNeed("a", blocks, 0), TableNeed("b", blocks, 0, ((0, 1),))
        chain = []
        for i, letter in enumerate(segments):
            registers = (Register(f"{name}:r{i}", f"r{i}", 32, 8),) * letter.isupper()
            arrays = tuple(ArrayNeed(register.name, 1) for register in registers)
            chain.append(ChainSegment(f"{name}:{letter}{i}", Needs(tables, arrays), registers))
        ids = tuple(segment.id for segment in chain)
        service = Service(ports, (Demand(1, 2, pps, 256),), copies=copies, min_copies=min_copies)
        return Build(Chain(name, service, 4, tuple(chain)), "", "", ids, tuple(i + entries for i in ids))

    def submit(self, name: str, segments: str, **options) -> Refusal | None:
        answer = self.answer(self.send_version(name, self.build(name, segments, **options)))
        assert isinstance(answer, Receipt | Refusal), answer
        return answer if isinstance(answer, Refusal) else None

    def answer(self, ticket: int) -> object:
        """Returns a ticket's answer. Simulated time passes only if the answer has to wait."""
        self.leader.work()
        self.until(lambda: ticket in self.leader.answers)
        return self.leader.answers[ticket]

    def propose(self, name: str, build: Build, avoid: frozenset[str] = frozenset()) -> Placement | Refusal:
        return replace(place_job(self.situation, name, build.chain, None), avoid=avoid).run(self.network)

    def acknowledge(self, name: str, build: Build, placement: Placement, *, tenant: str = "") -> None:
        known = self.leader.state.named(name)
        edit = intent.Edit(
            name,
            name,
            tenant,
            tenant or "tenant",
            known.version + 1 if known else 1,
            self.new_document(name, build),
        )
        self.change(intent.acknowledge, edit, build, placement)
        assert self.deployment(name).version == edit.version
        self.promises.acknowledged[name] = edit.version

    def deploy(self, name: str, segments: str, **options) -> None:
        assert self.submit(name, segments, **options) is None
        self.until(lambda: self.deployment(name).live_version == self.deployment(name).version)
        self.settle()

    def change(self, decide: Callable[..., State], *args, **options) -> None:
        self.answer(super().change(decide, *args, **options))

    def until(self, reached: Callable[[], object], within_s: float = 30) -> None:
        deadline_s = self.now_s + within_s
        while not reached():
            assert self.now_s < deadline_s
            self.tick(self.send_packets)

    def wait(self, seconds: float) -> None:
        end_s = self.now_s + seconds
        self.until(lambda: self.now_s >= end_s, seconds + 1)

    @contextlib.contextmanager
    def stalled(self) -> Iterator[None]:
        """The leader hears the nodes, and decides nothing."""
        self.leader.is_stalled = True
        yield
        self.leader.is_stalled = False

    def pipelines(self) -> dict[str, int]:
        return {name: process.pipeline.number for name, process in self.wiring.processes.items()}

    def expect_nothing_lost(self) -> None:
        self.settle()
        assert self.promises.packets
        self.promises.check_accounts(self.leader.state, nodes_failed=False, endpoints_died=False)
