"""The five promises, checked from what clients and hardware could see."""

import struct
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from tasuki.fabric import Fabric, Port, StageUse, Switch, overuse, stage_use
from tasuki.forwarding import NO_DEPLOYMENT, NOT_DROPS, Binding, NodeRoutes, Pipeline
from tasuki.forwarding.packets import MARKER, Records, record, split_records
from tasuki.rollout import Build, Deployment, Generation, Stage, State, packet_counts
from tasuki.rollout.model.count_records import Totals
from tasuki.wire.p4runtime.externs import BankKey
from tests.simulator import verdicts
from tests.simulator.histories import Histories, Write

DURABLE, ONE_VERSION, WITHIN_LIMITS, ALL_OR_NOTHING, NO_DROPS = PROMISES = (
    "acknowledged deployments survive",
    "one version processes a packet",
    "no limit is exceeded",
    "a refusal changes nothing",
    "drops need a cause, and are counted",
)
PROGRESS = "it settles once the faults end"
LOSS = "edits and drains lose no packet"
ORDER = "planned operations reorder no flow"


class BrokenPromiseError(Exception):
    def __init__(self, promise: str, how: str) -> None:
        super().__init__(f"{promise}: {how}")
        self.promise = promise


def expect(holds: object, promise: str, how: str) -> None:
    if not holds:
        raise BrokenPromiseError(promise, how)


@dataclass(frozen=True)
class Sighting:
    """A boot of a node took a packet in, after the report with this sequence number."""

    boot: str
    sequence: int


@dataclass
class Packet:
    deployment: str
    endpoint: str
    vni: int
    to_port: int
    oldest_allowed: int
    serial: int
    """The packet's position among all packets sent. A copy has its original's serial."""
    sent_s: float
    flow: tuple[str, int, int]
    """Its endpoint, its VNI and its Ethernet source."""
    passes: int = 1
    writes: tuple[Write, ...] = field(default=(), repr=False)
    trail: list[tuple[str, str]] = field(default_factory=list)
    delivered: bool = False
    delivered_s: float | None = field(default=None, kw_only=True)
    met_an_outage: bool = False  # Its endpoint had been killed, or taken for dead, before taking it in.
    had_port: bool = False  # Its endpoint knew its VNI then.
    at_endpoint: Sighting | None = None
    at_first_switch: Sighting | None = None
    is_copy: bool = False
    given_up_with: frozenset[str] = frozenset()
    """If the operator had wrongly said that its rack was off, the racks on that side of the cut."""


@dataclass
class Runner:
    """Leaves a note with the checker of each packet that it runs."""

    process: Callable[[int, bytes], tuple[int, bytes, int]]
    take_up_registers: Callable[[], None]
    waiting_copies = 0

    @staticmethod
    def meet(revision: int, _stamps: bool) -> int:
        return revision


def take_up(binding: Binding, cells) -> None:
    """Any edit may have changed a register's shape or presets, so every version must take its cells up."""
    for register in binding.registers:
        cells[register.name].taken_up_by = binding


class Promises:
    is_strict = False
    """Whether registers are held to `verdicts.py`."""

    def __init__(self) -> None:
        self.histories = Histories()
        self.packets: list[Packet] = []
        self.arrivals: list[Packet] = []
        self.passed: list[Packet] = []
        """The packets that reached their host after a later packet of their flow."""
        self._newest_arrivals: dict[tuple, int] = {}
        self.stored: dict[str, dict[int, Build]] = defaultdict(dict)
        self.acknowledged: dict[str, int] = {}
        self.deleted: set[str] = set()
        self.live: dict[str, int] = {}
        self.reachable: dict[str, dict[int, int]] = defaultdict(dict)
        """By deployment and port, the latest `reachable_version` that was stored without naming that port."""
        self.given_up_racks: set[str] = set()
        self.seen: dict[str, list[int]] = defaultdict(list)
        self.met: dict[str, list[Packet]] = defaultdict(list)
        self.killed_boots: set[str] = set()
        self.boots_without_counts: set[str] = set()  # The `killed_boots` whose counts died with them.
        self.lost_their_counts: set[str] = set()
        self.was_restored = False
        self.killed: set[str] = set()
        self.crashed: set[str] = set()  # Killed, or given up by the operator.
        self.taken_for_dead: set[str] = set()
        self.may_drop: set[str] = set()  # Deployments that a drain has cut off, with the operator's leave.
        self._loads: dict[int, Counter[tuple[str, str]]] = {}
        self._holders: dict[str, set[str]] = defaultdict(set)
        self._copiers: dict[str, set[str]] = defaultdict(set)
        self._stored_sequences: Counter[str] = Counter()
        self._segments: dict[str, tuple] = {}
        self._known_drops: Counter[str] = Counter()

    def propose(self, build: Build) -> None:
        for index, segment in enumerate(build.chain.segments):
            ports = len(build.chain.forks.following(index))
            self._segments[segment.id] = segment.needs, segment is build.chain.segments[-1], ports

    def splits_of(self, build: Build) -> list[Build]:
        """Lists the builds as which a version that was submitted as this one may run."""
        return [build]

    def datagram(self, deployment: str, port: Port, to_port: int, source: int = 0) -> bytes:
        serial, now_s, flow = len(self.packets), self.histories.now_s, (port.endpoint, port.vni, source)
        oldest = max(self.live[deployment], self.reachable[deployment].get(port.port, 0))
        self.packets.append(Packet(deployment, port.endpoint, port.vni, to_port, oldest, serial, now_s, flow))
        if port.endpoint in self.given_up_racks:
            self.packets[-1].given_up_with = frozenset(self.given_up_racks)
        return record(0, struct.pack("!II8xII", 1 << 27, port.vni << 8, source, serial))

    def _packet(self, frame: bytes) -> Packet:
        return self.packets[int.from_bytes(frame[-4:])]

    def entered(self, datagram: bytes, sighting: Sighting, known_vnis: set[int]) -> None:
        packet = self._packet(datagram)
        packet.had_port = packet.vni in known_vnis
        packet.at_endpoint, packet.met_an_outage = sighting, packet.endpoint in self.taken_for_dead

    def arrived(self, records: Records, sighting: Sighting) -> None:
        for tag, frame in split_records(records):
            if tag != MARKER:
                packet = self._packet(frame)
                packet.at_first_switch = packet.at_first_switch or sighting

    def runner(self, _process, binding: Binding, cells) -> Runner:
        return Runner(lambda _port, frame: self.run(binding, cells, frame), lambda: take_up(binding, cells))

    def run(self, binding: Binding, cells, frame: bytes) -> tuple[int, bytes, int]:
        packet = self._packet(frame)
        packet.trail.append((binding.segment, binding.bank))
        for register in binding.registers:
            is_its_own = cells[register.name].taken_up_by == binding
            expect(is_its_own, ONE_VERSION, f"{packet} met {register.id} in another version's shape")
            self.seen[register.id].append(cells[register.name].add_one("packets"))
            self.met[register.id].append(packet)
            flow = *packet.flow, packet.passes
            packet.writes += (self.histories.write(register.id, cells[register.name], flow, packet.serial),)
        _, is_last, ports = self._segments[binding.segment]
        return packet.to_port if is_last else _way_of(packet) % ports, frame, 0

    def delivered(self, port: Port, frame: bytes) -> None:
        packet = self._packet(frame)
        expect(not packet.delivered, ONE_VERSION, f"{packet} was delivered twice")
        packet.delivered, packet.delivered_s = True, self.histories.now_s
        self.arrivals.append(packet)
        stream = packet.flow, packet.passes, port.vni  # A host keeps its VNI wherever its port goes.
        self._newest_arrivals[stream] = max(packet.serial, self._newest_arrivals.get(stream, 0))
        if packet.serial < self._newest_arrivals[stream]:
            self.passed.append(packet)
        for write in packet.writes:
            self.histories.show(write)
        oldest = 0 if port.endpoint in packet.given_up_with else packet.oldest_allowed
        versions = [b for version, b in self.stored[packet.deployment].items() if version >= oldest]
        allowed = [each for build in versions for each in self.splits_of(build)]
        right = any(packet.trail == _due_trail(b, packet) and port in b.chain.service.ports for b in allowed)
        expect(right and port.port == packet.to_port, ONE_VERSION, f"{packet} left by {port}")

    def check_loaded(self, switch: str, pipeline: Pipeline, binding: Binding) -> None:
        loaded = any(segment.id == binding.segment for segment in pipeline.segments)
        expect(loaded, ONE_VERSION, f"{switch} is to run {binding.segment}, which it lacks")

    def check_pipeline(self, switch: Switch, pipeline: Pipeline) -> tuple[StageUse, ...]:
        use = stage_use((segment.layout, self._segments[segment.id][0]) for segment in pipeline.segments)
        expect(not (faults := overuse(switch.model, use)), WITHIN_LIMITS, f"{switch.name}: {faults}")
        return use

    def check_routes(self, switch: Switch | None, shares: list[NodeRoutes], held: frozenset[BankKey]) -> None:
        needed = {(binding.segment, binding.bank) for share in shares for binding in share.bindings.values()}
        expect(
            needed <= held, ONE_VERSION, f"routes need the banks {needed - held}, which were never written"
        )
        if switch:
            entries = sum(len(share.entries) for share in shares)
            expect(
                entries <= switch.model.route_entries, WITHIN_LIMITS, f"{switch.name} has {entries} entries"
            )
            banks = Counter(s for s, _ in held)
            expect(max(banks.values(), default=0) <= 2, WITHIN_LIMITS, f"{switch.name} has banks {banks}")

    def check_stored(self, state: State, budget_bytes: int) -> None:
        """Called with what a new leader finds, and with each state that one saves."""
        for tally in state.tallies.values():
            self._stored_sequences[tally.boot] = tally.sequence
        self._check_known_drops(state)
        for generation in state.generations.values():
            self._holders[generation.deployment].update(*generation.routing.holders.values())
            self._copiers[generation.deployment] |= generation.routing.copiers
        for name, version in self.acknowledged.items():
            found = state.deployments.get(name)
            expect(found and found.target and found.version >= version, DURABLE, f"{name} {version} is gone")
        for deployment in state.deployments.values():
            if target := state.release(deployment.target):
                known = self.stored[deployment.id].get(deployment.version)
                is_stored = known and target.build in self.splits_of(known)
                expect(is_stored, ALL_OR_NOTHING, f"{deployment.id} has a target that nobody stored")
                expect(
                    target.chain.metadata_bytes <= budget_bytes,
                    WITHIN_LIMITS,
                    f"{deployment.id} is over budget",
                )
            if deployment.live_version:
                self.live[deployment.id] = deployment.live_version
            if deployment.reachable_version:
                self._note_reachable(state, deployment)

    def _check_known_drops(self, state: State) -> None:
        """Drops that are called known never fall, so the last count of them vouches for each earlier one."""
        for name, counts in packet_counts(state).items():
            known, before = known_drops(counts), self._known_drops[name]
            expect(known >= before, NO_DROPS, f"{name} had {before} known drops, and now shows {counts}")
            is_a_part = counts["unknown_fate"] <= counts["switch_failure"]
            expect(is_a_part, NO_DROPS, f"{name} has packets of unknown fate outside its drops: {counts}")
            self._known_drops[name] = known

    def _note_reachable(self, state: State, deployment: Deployment) -> None:
        version, by_port = deployment.reachable_version, self.reachable[deployment.id]
        floor = max([deployment.live_version or 0, *by_port.values()])
        expect(floor <= version <= deployment.version, ONE_VERSION, f"{deployment} was reachable at {floor}")
        is_explained = deployment.unreachable_ports or version == deployment.live_version
        expect(is_explained, ONE_VERSION, f"no port is named that holds {deployment} back")
        for port in (port for each in state.releases_of(deployment) for port in each.chain.service.ports):
            if port.port not in deployment.unreachable_ports:
                by_port[port.port] = version

    def check_links(self, state: State, fabric: Fabric) -> None:
        """Unless a node has failed, no link is asked for more than it has, whoever has flipped so far."""
        largest: dict[str, Counter[tuple[str, str]]] = defaultdict(Counter)
        for generation in state.generations.values():
            if generation.stage is Stage.COMMITTED and generation.release is not None:
                largest[generation.deployment] |= self._load_of(state, generation)
        for link, mbps in sum(largest.values(), Counter()).items():
            expect(mbps <= fabric.capacity_mbps[link] + 1e-6, NO_DROPS, f"{link} is given {mbps:.2f} Mbit/s")

    def _load_of(self, state: State, generation: Generation) -> Counter[tuple[str, str]]:
        """Works it out from the paths and the demand, and not from what the planner says it is."""
        if generation.number not in self._loads:
            chain, load = state.releases[generation.release].chain, Counter()
            demands = {(each.from_port, each.to_port): each for each in chain.service.demand}
            for route in generation.routing.routes:
                if demand := demands.get((route.from_port, route.to_port)):
                    pps = route.share * demand.pps * demand.fan_out
                    again = (
                        list(pairwise(route.path[route.runs[0] : route.runs[-1] + 1])) if route.share else []
                    )
                    for link in [*pairwise(route.path), *again * (chain.passes - 1)]:
                        load[link] += pps * (demand.packet_bytes + chain.metadata_bytes) * 8e-6
            self._loads[generation.number] = load
        return self._loads[generation.number]

    def note_leave_to_drop(self, state: State) -> None:
        """Notes the deployments that may lose packets, being stranded while drops are allowed."""
        for generation in state.generations.values() if state.may_drop() else ():
            if generation.routing.stranded:
                self.may_drop.add(generation.deployment)

    def _is_beyond_counting(self, packet: Packet) -> bool:
        """Says whether a packet's endpoint was dead, died with it inside, or died with its first switch."""
        if packet.at_endpoint is None:
            return True
        last = packet.at_first_switch or packet.at_endpoint
        unreported = self._stored_sequences[last.boot] <= last.sequence
        has_no_witness = unreported and last.boot in self.killed_boots
        return has_no_witness and packet.at_endpoint.boot in self.boots_without_counts

    def check_accounts(self, state: State, *, nodes_failed: bool, endpoints_died: bool) -> None:
        """Called at the end, when nothing is in flight."""
        if self.is_strict:
            self.check_histories(state)
        expect(nodes_failed or not self.passed, ORDER, f"{len(self.passed)} were passed: {self.passed[:1]}")
        self._check_exactness(state)
        self.packets = list(self._countable_packets())
        lost = Counter(packet.deployment for packet in self.packets if not packet.delivered)
        excused = Counter(packet.deployment for packet in self.packets if self._is_beyond_counting(packet))
        all_counts, unexplained, uncounted = packet_counts(state), 0, Counter()
        strays = all_counts.pop(NO_DEPLOYMENT)
        expect(not strays["unknown_tag"] or nodes_failed, NO_DROPS, f"{strays}")
        for name, counts in all_counts.items():
            reported = sum(n for reason, n in counts.items() if reason not in NOT_DROPS)
            if not nodes_failed:
                self._check_only_allowed_drops(name, lost[name], counts)
            missed = lost[name] - reported
            never_entered = (
                sum(p.deployment == name and not p.is_copy for p in self.packets) - counts["entered"]
            )
            expect(endpoints_died or missed <= never_entered, NO_DROPS, f"{name} lost {lost[name]}: {counts}")
            unexplained += never_entered
            uncounted[name] = max(0, missed - excused[name])
        # An endpoint that has restarted, or was out of reach when a port was first laid, does not know it.
        expect(
            endpoints_died or unexplained <= strays["unknown_vni"],
            NO_DROPS,
            f"{unexplained} vanished: {strays}",
        )
        expect(uncounted.total() <= strays["unknown_vni"], NO_DROPS, f"{+uncounted} uncounted: {strays}")
        self._check_strays(uncounted)
        self._check_registers(state, nodes_failed=nodes_failed)

    def _countable_packets(self) -> Iterator[Packet]:
        return iter(self.packets)

    def _check_exactness(self, state: State) -> None:
        """Counts with no gap are the truth. A gap needs a crashed rack or copier, and excuses no excess.

        More may be counted as lost than was lost only if a rack or a copier really died with its counts.
        """
        all_counts = packet_counts(state)
        strays = all_counts.pop(NO_DEPLOYMENT)["unknown_vni"]
        for name, counts in all_counts.items():
            packets = [packet for packet in self.packets if packet.deployment == name]
            copies, delivered = sum(p.is_copy for p in packets), sum(p.delivered for p in packets)
            truth = {"entered": len(packets) - copies, "replicated": copies, "delivered": delivered}
            short = {what: true - counts[what] for what, true in truth.items()}
            how = f"{name} shows {counts}, and the truth is {truth}"
            is_low = counts["entered_or_replicated"] <= short["entered"] + short["replicated"]
            expect(is_low and min(short.values()) >= 0, NO_DROPS, f"a count is too high: {how}")
            racks = {p.endpoint for build in self.stored[name].values() for p in build.chain.service.ports}
            sources = racks | self._copiers[name]
            dropped = sum(n for reason, n in counts.items() if reason not in NOT_DROPS)
            expect(
                known_drops(counts) <= len(packets) - delivered, NO_DROPS, f"a guess is called known: {how}"
            )
            expect(not counts["waiting"], NO_DROPS, f"packets are shown as waiting at rest: {how}")
            is_counted_once = dropped <= len(packets) - delivered
            expect(
                is_counted_once or self.lost_their_counts & sources,
                NO_DROPS,
                f"too many are counted as lost: {how}",
            )
            if state.totals.get(name, Totals()).count_gaps:
                expect(self.crashed & sources, NO_DROPS, f"a false gap: {how}")
                if self.lost_their_counts & sources or self.was_restored:
                    continue
                unread = sum(not p.is_copy and p.at_endpoint is None for p in packets)
                short["entered"] -= unread  # They were sent to a rack that had no process.
                packets = [p for p in packets if p.is_copy or p.at_endpoint]
            is_exact = short["entered"] <= strays and short["replicated"] == short["delivered"] == 0
            is_exact &= dropped >= len(packets) - delivered - short["entered"]
            expect(is_exact, NO_DROPS, f"a count is too low, and no gap is shown: {how}")

    def _check_only_allowed_drops(self, name: str, lost: int, counts: Counter[str]) -> None:
        """A switch that is taken for dead before it has reported its drops has them counted twice."""
        drops = Counter({reason: packets for reason, packets in counts.items() if reason not in NOT_DROPS})
        allowed = Counter(no_path=lost if name in self.may_drop else 0)
        if self.taken_for_dead:
            allowed["switch_failure"] = allowed["no_path"]
        expect(lost == drops["no_path"] and drops <= allowed, NO_DROPS, f"{name} lost {lost}: {counts}")

    def _check_strays(self, uncounted: Counter[str]) -> None:
        """`unknown_vni` excuses only packets that met an endpoint's outage before it ever had the port."""
        refused, served = Counter(), set()
        for packet in self.packets:
            port = packet.at_endpoint and packet.at_endpoint.boot, packet.deployment, self._laid_in(packet)
            if packet.delivered or packet.at_first_switch:
                served.add(port)
            elif packet.had_port or port in served or self._is_beyond_counting(packet):
                continue
            elif packet.met_an_outage:
                refused[packet.deployment] += 1
        expect(uncounted <= refused, NO_DROPS, f"{uncounted - refused} are not counted against their tenant")

    def _laid_in(self, packet: Packet) -> int:
        """The version that put its port at its endpoint. Ports laid together vouch for each other."""
        versions, since = self.stored[packet.deployment], packet.oldest_allowed
        while since > 1 and any(
            (port.endpoint, port.vni) == (packet.endpoint, packet.vni)
            for port in versions[since - 1].chain.service.ports
        ):
            since -= 1
        return since

    def has_one_copy(self, deployment: str) -> bool:
        return any(build.chain.service.copies == 1 for build in self.stored[deployment].values())

    def check_histories(self, state: State) -> None:
        """Raises the gravest of the verdicts on the registers, and notes the others."""
        found = []
        for register in self.histories.last_made:
            name = register.partition(":")[0]
            is_gone = name not in state.deployments
            judge = verdicts.Judge(
                self.histories, register, has_one_copy=self.has_one_copy(name), is_gone=is_gone
            )
            found += judge.verdicts()
        found.sort(key=lambda verdict: verdicts.GRAVEST_FIRST.index(verdict.promise))
        if found:
            error = BrokenPromiseError(found[0].promise, found[0].how)
            for verdict in found[1:10]:
                error.add_note(f"{verdict.promise}: {verdict.how}")
            raise error

    def _check_registers(self, state: State, *, nodes_failed: bool) -> None:
        for register, values in self.seen.items():
            name = register.split(":")[0]
            excused = name not in state.deployments or (
                name in state.totals and state.totals[name].register_losses
            )
            holder_seemed_dead = self._holders[name] & self.taken_for_dead
            expect(
                nodes_failed or holder_seemed_dead or name not in state.deployments or not excused,
                NO_DROPS,
                f"{name}: a false alarm",
            )
            exact = values == list(range(1, len(values) + 1))
            # After a failure, `check_histories` decides: writes that nobody has seen may be undone.
            may_differ = nodes_failed and (self.is_strict or excused)
            expect(exact or may_differ, NO_DROPS, f"{register} counted {values}")


def known_drops(counts: Counter[str]) -> int:
    return sum(n for reason, n in counts.items() if reason not in NOT_DROPS) - counts["unknown_fate"]


def _way_of(packet: Packet) -> int:
    """All packets of a flow have their row in one shard."""
    return zlib.crc32(repr(packet.flow).encode())


def _due_trail(build: Build, packet: Packet) -> list[tuple[str, str]]:
    segments = build.chain.forks.on_way(_way_of(packet), len(build.programs))
    return [(build.programs[index], build.banks[index]) for index in segments]
