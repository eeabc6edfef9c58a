"""An endpoint's side towards its hosts: VXLAN (RFC 7348), one packet to a datagram.

The datapath reads, polices and delivers. This module configures its sockets and ports, and collects its
counts.
"""

import asyncio
import contextlib
import functools
import socket
import time
import zlib
from collections import Counter
from collections.abc import Callable, Container, Mapping
from contextlib import AbstractContextManager
from functools import partial
from itertools import takewhile
from pathlib import Path

import msgspec

from tasuki.emulator.datapath import Datapath, TrafficClass
from tasuki.emulator.engine import connected_socket, spread_datagrams
from tasuki.emulator.node.batching import CATCHING_UP_BATCH_S, LONGEST_BATCH_S, MACHINE_RATES
from tasuki.emulator.node.grown import GrownAnswerer
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.emulator.node.intake import Intake
from tasuki.emulator.node.load import MachineLoad
from tasuki.emulator.node.policing import DROP_REASONS, STEP_S, Heard, Policer, policer_of
from tasuki.emulator.node.trend import LaneBacklogs
from tasuki.errors import NotFoundError
from tasuki.fabric import Port
from tasuki.forwarding import NO_DEPLOYMENT, Delivery, MayGrow, NodeMachine, SenderRule, TooBig
from tasuki.forwarding.node import SHED_EXCESS, UNKNOWN_FATE, UNREAD_TRAINS
from tasuki.forwarding.packets import CopyAllowance, record, split_records, vxlan_header
from tasuki.system.priorities import available_cores
from tasuki.wire.directory import DefaultSenders, Directory
from tasuki.wire.keyring import edition_of
from tasuki.wire.overload import (
    EVERY_DEPLOYMENT,
    GrownPacket,
    NoticeSeverity,
    notice_socket,
    take_notices,
    tell_relay,
)
from tasuki.wire.socket_keeper import leave_sockets, take_sockets

# Until the first look a port takes no trains, and its datagrams cost ten times as much.
_LULL_S, _FIRST_LOOK_S = 1.0, 1.1 * STEP_S
# Notices come when cores are short. An endpoint with nothing to limit must not spend more of them on that.
_UNINVOLVED_REST_S = 0.4
# Counts are collected a little more often than this while packets flow.
_RATES_GOOD_FOR_S = 0.6
_LOOK_AT_SENDERS_EVERY_S = 0.25

MOST_ANSWERS_PER_S = 1000
"""A deployment gets ICMP for so many frames that are too big. A host sends again what it has not heard of."""

SOURCE_PORTS = 8
"""How many source ports the datagrams to one host use.

A flow keeps to one port, so that ECMP and a card's queues can share flows out. More ports would make shorter
trains: see journal/decisions/a-source-port-for-each-flow.md.
"""


def _connect(address: str) -> tuple[socket.socket, ...]:
    return tuple(connected_socket(address) for _ in range(SOURCE_PORTS))


class Hosts:
    """Methods need the datapath's lock, which `turn` takes."""

    def __init__(
        self,
        name: str,
        directory: Directory,
        machine: NodeMachine,
        datapath: Datapath,
        turn: Callable[[], AbstractContextManager[None]],
        load: MachineLoad | None,
    ) -> None:
        """With no `load` to go by, it gathers no batches."""
        addresses = directory.nodes[name]
        if addresses.vxlan is None:
            raise NotFoundError(f"{name} has no address for hosts.")
        self._name, self._directory, self._load = name, directory, load
        self._backlogs = LaneBacklogs()
        self._device_id, self._cores = addresses.device_id, available_cores()
        self._machine, self._datapath, self._turn = machine, datapath, turn
        self._intake = Intake(addresses.vxlan, addresses.process_probe, name, directory.default_senders)
        self._has_left = False
        self._sockets_to = functools.lru_cache(maxsize=256)(_connect)
        self._policers: dict[int, Policer] = {}
        self._deployments: dict[int, str] = {}
        self._keeper, self._name_for_frames = addresses.process_probe, f"{name}'s large frames"
        frames, sockets = take_sockets(self._keeper, self._name_for_frames) if self._keeper else (b"", [])
        self._grown = GrownAnswerer(frames)
        self._answers: dict[str, CopyAllowance] = {}  # By deployment.
        self._deliveries: dict[int, Port] = {}
        self._delivery_sockets: list[socket.socket] = []  # Kept open for as long as the datapath uses them.
        self._measured_at = time.monotonic()
        self._admitted: dict[int, list[int]] = {}
        self._offered: Counter[int] = Counter()
        self._busiest_pps = 0.0
        self._next_step: asyncio.TimerHandle | None = None
        self._next_look: asyncio.TimerHandle | None = None
        self._notices = sockets[0] if sockets else notice_socket(directory, name)
        self._notices.setblocking(False)
        self._loop = asyncio.get_running_loop()
        if load:
            datapath.set_batch_budget(MACHINE_RATES.budget(self._cores))
        self._watch_intake()
        self._next_senders: asyncio.TimerHandle | None = None
        if directory.senders_file:
            self._next_senders = self._loop.call_later(0, self._follow_senders, directory.senders_file)

    def close(self) -> None:
        for pending in (self._next_step, self._next_look, self._next_senders):
            if pending:
                pending.cancel()
        self._loop.remove_reader(self._notices)
        self._notices.close()
        self._intake.close()

    def leave(self) -> None:
        """Reads no more, and leaves what hosts send from now on to this endpoint's next process."""
        for sock in self._intake.stop_trains():
            self._datapath.empty_intake(sock.fileno())
        self._measured_at = time.monotonic()  # So that no trains begin again.
        self.collect_counts()
        for sock in self._intake.sockets:
            self._datapath.stop_intake(sock.fileno())
        self._has_left = True
        self._intake.bequeath()

    def bequeath_large_frames(self) -> None:
        """Lets the next process answer this process's frames that may yet grow too large."""
        if self._keeper and (frames := self._grown.bequest()):
            with contextlib.suppress(OSError):
                leave_sockets(self._keeper, self._name_for_frames, frames, [self._notices])

    @property
    def sender_rules(self) -> tuple[SenderRule, ...]:
        """The rules in force, which at first are its predecessor's."""
        return self._intake.sender_rules

    def follow_ports(self) -> None:
        """To be called when generations have come or gone."""
        self.collect_counts()
        routes_by_vni = self._machine.routes_by_vni()
        for vni in self._policers.keys() - routes_by_vni.keys():
            self._datapath.remove_policer(vni)
        earlier, self._policers = self._policers, {}
        for vni, routes in routes_by_vni.items():
            policer = self._policers[vni] = policer_of(
                routes, self._machine.demand_of(routes.generation, vni)
            )
            if vni in earlier and earlier[vni].deployment == policer.deployment:
                self._policers[vni] = earlier[vni].with_demand_of(policer)
            self._set_policer(vni)
        deployments = {vni: policer.deployment for vni, policer in self._policers.items()}
        if deployments != self._deployments and not self._has_left:
            self._grown.keep_only(deployments)
            self._answers = {
                name: self._answers[name] for name in self._answers.keys() & deployments.values()
            }
            self._deployments = deployments
            tenants = {vni: routes.tenant for vni, routes in routes_by_vni.items()}
            while left := self._intake.steer(deployments, tenants):
                for sock in left:
                    self._datapath.empty_intake(sock.fileno())
            self._await_notices()
            self._watch_intake()
            self._empty_common_socket()

    def empty_sockets(self, vnis: Container[int]) -> bool:
        """Reads all that hosts have sent on some VNIs so far. False once it has left."""
        for sock, vni, _ in () if self._has_left else self._intake.sources():
            if vni is None or vni in vnis:
                self._datapath.empty_intake(sock.fileno())
        return not self._has_left

    def _empty_common_socket(self) -> None:
        """Reads what came for the VNIs without a socket of their own, so that nothing later gets ahead."""
        if not self._has_left:
            self._datapath.empty_intake(self._intake.sockets[0].fileno())

    def follow_deliveries(self) -> None:
        """Has the datapath send what the machine delivers. What has no socket comes to `send`."""
        if self._machine.deliveries == self._deliveries:
            return
        self._deliveries, self._delivery_sockets = dict(self._machine.deliveries), []
        self._datapath.clear_deliveries()
        for outlet, port in self._deliveries.items():
            if port.is_cpu:
                continue
            if port.deliver_to is None:
                self._datapath.add_delivery(outlet, (), port.vni)
                continue
            with contextlib.suppress(OSError, UnicodeError):
                self._delivery_sockets += (sockets := self._sockets_to(port.deliver_to))
                self._datapath.add_delivery(outlet, tuple(sock.fileno() for sock in sockets), port.vni)

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        """What has passed the earlier rules on a VNI with no port is barred, if that VNI's senders change."""
        before, after = (partial(self._intake.senders_under, each) for each in (self.sender_rules, rules))
        self._intake.restrict_senders(rules)
        self._empty_common_socket()
        self._machine.bar_strays(lambda vni: before(vni) != after(vni))

    def _follow_senders(self, file: Path, edition_in_force: tuple[int, int] | None = None) -> None:
        """Takes on new default senders. While the disk or the kernel fails, the last ones hold."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if (edition := edition_of(file)) != edition_in_force and not self._has_left:
                networks = msgspec.json.decode(file.read_bytes(), type=DefaultSenders)
                with self._turn():
                    self._intake.set_default_senders(networks)
                edition_in_force = edition
        self._next_senders = self._loop.call_later(
            _LOOK_AT_SENDERS_EVERY_S, self._follow_senders, file, edition_in_force
        )

    def send(self, notice: Delivery | TooBig | MayGrow) -> None:
        if isinstance(notice, MayGrow):
            if notice.port.vni in self._deployments:
                self._grown.remember(self._deployments[notice.port.vni], notice)
        elif isinstance(notice, TooBig):
            self._answer_too_big(notice)
        elif failed := self._send(notice.port, notice.records):
            self.count_unreachable(notice.port.vni, failed)

    def _answer_too_big(self, notice: TooBig) -> None:
        deployment, now = self._deployments.get(notice.port.vni, NO_DEPLOYMENT), time.monotonic()
        allowance = self._answers.setdefault(deployment, CopyAllowance(MOST_ANSWERS_PER_S, 0))
        frames = takewhile(lambda _: allowance.spend(0, now), split_records(notice.records))
        answers = (answer_too_big(frame, notice.tenant_mtu_bytes) for _, frame in frames)
        self._send(notice.port, b"".join(record(0, answer) for answer in answers if answer))

    def deployment_at(self, descriptor: int) -> str:
        return self._intake.deployment_at(descriptor)

    def count_unreachable(self, vni: int, packets: int) -> None:
        self._machine.count_outside(self._deployments.get(vni, NO_DEPLOYMENT), "host_unreachable", packets)

    def collect_counts(self) -> None:
        """Counts what was dropped before it could enter, by the kernel or by a policer."""
        if self._has_left:
            return
        for deployment, reason, packets in self._intake.overflows():
            self._machine.count_outside(deployment, reason, packets)
            if reason == "switch_failure":
                self._machine.count_outside(deployment, UNREAD_TRAINS, packets)
                self._machine.count_outside(deployment, UNKNOWN_FATE, packets)
        for vni, admitted, shed in self._datapath.take_policed():
            totals = self._admitted.setdefault(vni, [0, 0])
            self._offered[vni] += sum(admitted) + sum(shed)
            for kind in TrafficClass:
                totals[kind] += admitted[kind]
                if shed[kind]:
                    self._machine.count_outside(self._deployments[vni], DROP_REASONS[kind], shed[kind])
                    if kind is TrafficClass.BEYOND_DEMAND:
                        self._machine.count_outside(self._deployments[vni], SHED_EXCESS, shed[kind])
                    self._policers[vni].limits[kind].has_shed = True
        self._measure_rates()

    def note_traffic(self) -> None:
        """Packets have come. After a lull that may be a surge, so the load is looked at soon."""
        if time.monotonic() - self._measured_at > _LULL_S and not self._next_look:
            self._next_look = self._loop.call_later(_FIRST_LOOK_S, self._look)
            self.collect_counts()

    def _look(self) -> None:
        with self._turn():
            self._next_look = None
            self.collect_counts()
            self._look_while_guarded()

    def _look_while_guarded(self) -> None:
        if self._intake.is_guarded and not self._next_look:
            self._next_look = self._loop.call_later(_LULL_S, self._look)

    def _measure_rates(self) -> None:
        """Counts are collected twice a second while packets flow, which is often enough for this too."""
        now = time.monotonic()
        if (window_s := now - self._measured_at) < STEP_S:
            return
        for vni, policer in self._policers.items():
            for limit, packets in zip(policer.limits, self._admitted.get(vni, (0, 0)), strict=True):
                limit.admitted_pps = packets / window_s
        self._busiest_pps = max(self._offered.values(), default=0) / window_s
        self._intake.follow_rates({vni: packets / window_s for vni, packets in self._offered.items()})
        MACHINE_RATES.post(self._device_id, [sum(each) / window_s for each in self._admitted.values()], now)
        self._measured_at, self._admitted, self._offered = now, {}, Counter()
        self._judge_backlogs(now)
        self._watch_intake()
        self._look_while_guarded()

    def _judge_backlogs(self, now: float) -> None:
        """Sheds the lanes that are overloaded. Any backlog on a full machine limits everyone's excess."""
        backlogs = self._datapath.lane_backlogs()
        for vni, group in self._backlogs.overloaded(backlogs, now):
            self._datapath.shed_lane(vni, group)
        if backlogs and self._load and self._load.is_crowded(now):
            MACHINE_RATES.note_behind(now)
        if (stood_s := self._backlogs.longest_stood_s(now)) and self._load and self._load.is_full(now):
            tell_relay(self._directory, self._name, stood_s)

    def _step(self) -> None:
        """Moves the ports' limits. Steps go on while notices come, or any port has a limit."""
        notices, grown = take_notices(self._directory, self._notices)
        if grown:
            self._answer_grown(grown)
        if not notices and not self._next_step:
            return
        starved_s = notices.get((EVERY_DEPLOYMENT, NoticeSeverity.EXCESS), 0)
        if self._load and starved_s:
            self._load.note_starved(starved_s, time.monotonic())
        # Most notices of a full machine limit only excess, and most ports have none.
        has_rates = self._next_step and time.monotonic() < self._measured_at + _RATES_GOOD_FOR_S
        if not has_rates or self._heeds(notices):
            with self._turn():
                self.collect_counts()
                for vni, policer in self._policers.items():
                    stood_s, excess_s, is_full, flood = _heard(notices, policer.deployment)
                    policer.step(stood_s, excess_s, is_full=is_full, flood_bytes_per_s=flood)
                    self._set_policer(vni)
        is_limiting = any(policer.is_limiting for policer in self._policers.values())
        rest_s = STEP_S if self._heeds(notices) else _UNINVOLVED_REST_S
        self._next_step = self._loop.call_later(rest_s, self._step) if is_limiting or notices else None
        self._await_notices()

    def _heeds(self, notices: Mapping[tuple[str, int], float]) -> bool:
        return any(each.heeds(_heard(notices, each.deployment)) for each in self._policers.values())

    def _answer_grown(self, packets: list[GrownPacket]) -> None:
        with self._turn():
            pass  # That brings the newest frames out of the loop. No packet need wait for the search.
        for port, icmp in filter(None, map(self._grown.answer, packets)):
            self._send(port, record(0, icmp))

    def _await_notices(self) -> None:
        """Notices come when cores are short, so they wake only an endpoint with ports and no next step."""
        if self._policers and not self._next_step:
            self._loop.add_reader(self._notices, self._step)
        else:
            self._loop.remove_reader(self._notices)

    def _set_policer(self, vni: int) -> None:
        policer = self._policers[vni]
        within, beyond = policer.limits
        self._datapath.set_policer(vni, policer.packets, policer.bytes_, within.rate, beyond.rate)

    def _watch_intake(self) -> None:
        """Has the datapath read each socket, in batches that suit the machine's rate and its load.

        All ports of a deployment get one phase, so that their batches merge where their routes meet.
        """
        interval_s = self._batch_interval_s(time.monotonic())
        for sock, vni, trains in self._intake.sources():
            policer = None if vni is None else self._policers.get(vni)
            deployment = policer.deployment if policer else NO_DEPLOYMENT
            phase_s = zlib.crc32(deployment.encode()) / (1 << 32) * CATCHING_UP_BATCH_S
            self._datapath.set_intake(sock.fileno(), interval_s, phase_s, trains.fileno() if trains else -1)

    def _batch_interval_s(self, now: float) -> float:
        if not self._load:
            return 0
        interval_s = MACHINE_RATES.batch_interval_s(self._cores, now)
        if interval_s < LONGEST_BATCH_S:  # The load is dear to read.
            return max(interval_s, self._load.least_batch_interval_s(now))
        if interval_s > LONGEST_BATCH_S and not self._intake.has_room_for(self._busiest_pps * interval_s):
            return LONGEST_BATCH_S
        return interval_s

    def _send(self, port: Port, records: bytes) -> int:
        """Returns how many could not be sent."""
        if port.deliver_to is None:
            return 0
        try:
            sockets, header = self._sockets_to(port.deliver_to), vxlan_header(port.vni)
        except (OSError, UnicodeError):
            return sum(1 for _ in split_records(records))
        return spread_datagrams(sockets, header, records)


def _heard(notices: Mapping[tuple[str, int], float], deployment: str) -> Heard:
    excess_s, stood_s, full_s, flood_bytes_per_s = (
        notices.get((deployment, each), 0) for each in NoticeSeverity
    )
    starved_s = notices.get((EVERY_DEPLOYMENT, NoticeSeverity.EXCESS), 0)
    return Heard(stood_s, max(excess_s, starved_s), full_s > 0, flood_bytes_per_s)
