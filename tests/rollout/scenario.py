"""A simulated cluster with no faults, driven step by step, with packets flowing all the while."""

from collections.abc import Callable

from tasuki.fabric import ArrayNeed, Demand, Fabric, Needs, Port, Refusal, Service, TableNeed
from tasuki.forwarding import Register
from tasuki.place import Chain, ChainSegment, Placement
from tasuki.rollout import Build, Deployment, Situation, State, intent, switches_to_avoid
from tasuki.workload import clos
from tests.simulator.tenants import MODEL
from tests.simulator.world import Weather, World


def small_clos(**changes) -> Fabric:
    return clos(**{"pods": 2, "racks": 2, "planes": 2, "spines": 2, "mbps": 1000, "model": MODEL} | changes)


class Scenario(World):
    def __init__(self, fabric: Fabric | None = None) -> None:
        super().__init__(0, Weather(), fabric=fabric or small_clos())
        self.settle()

    @property
    def situation(self) -> Situation:
        return self.leader.situation(self.now_s)

    def deployment(self, name: str) -> Deployment:
        return intent.find(self.leader.state, name)

    def build(self, name: str, segments: str, *, entries: str = "", blocks: int = 5, racks=(0, -1)) -> Build:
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
        service = Service(ports, (Demand(1, 2, 1000, 256),))
        return Build(Chain(name, service, 4, tuple(chain)), "", "", ids, tuple(i + entries for i in ids))

    def submit(self, name: str, segments: str, **options) -> Refusal | None:
        build = self.build(name, segments, **options)
        self.promises.propose(build)
        placement = self.propose(self.situation, name, build, switches_to_avoid(self.situation))
        if isinstance(placement, Refusal):
            return placement
        self.acknowledge(name, build, placement)
        return None

    def acknowledge(self, name: str, build: Build, placement: Placement) -> None:
        known = self.leader.state.named(name)
        edit = intent.Edit(name, name, "", "tenant", known.version + 1 if known else 1, "")
        self._acknowledge(edit, build, placement)
        assert self.deployment(name).version == edit.version

    def deploy(self, name: str, segments: str, **options) -> None:
        assert self.submit(name, segments, **options) is None
        self.until(lambda: self.deployment(name).live_version == self.deployment(name).version)
        self.settle()

    def change(self, decide: Callable[..., State], *args, **options) -> None:
        self.leader.publish(decide(self.situation, *args, **options))

    def until(self, reached: Callable[[], object], within_s: float = 30) -> None:
        deadline_s = self.now_s + within_s
        while not reached():
            assert self.now_s < deadline_s
            self.tick(self.send_packets)

    def wait(self, seconds: float) -> None:
        end_s = self.now_s + seconds
        self.until(lambda: self.now_s >= end_s, seconds + 1)

    def pipelines(self) -> dict[str, int]:
        return {name: process.pipeline.number for name, process in self.wiring.processes.items()}

    def expect_nothing_lost(self) -> None:
        self.settle()
        assert self.promises.packets
        self.promises.check_accounts(self.leader.state, nodes_failed=False, endpoints_died=False)
