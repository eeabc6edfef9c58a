"""The native twin of `tasuki.forwarding.loop.PacketLoop`."""

from array import array
from collections.abc import Iterable, Mapping
from operator import attrgetter

from tasuki.emulator.engine import _native
from tasuki.emulator.engine.segment import Runner
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.packets import NO_OUTLET, NO_TAG, GroupExit, IngressRule, Records, Rule, pack_exit
from tasuki.system.program_clock import PROGRAM_CLOCK

_VNI_KEY = 1 << 24
_packed = attrgetter("packed")


def set_clock_origin(origin_us: int) -> None:
    """Set this process's program clock. No program may be running, and no meter's buckets be held."""
    if origin_us != PROGRAM_CLOCK.origin_us:
        PROGRAM_CLOCK.origin_us = origin_us
        _native.set_clock_lead(PROGRAM_CLOCK.lead_us)


class NativeLoop:
    def __init__(self, budget_bytes: int) -> None:
        self._loop = _native.Loop(budget_bytes - TAG_BYTES, PROGRAM_CLOCK.lead_us)
        self._earlier_counts: list[tuple[int, int, int]] = []
        self._windows: dict[int, bytearray] = {}
        self.kept = KeptCounts()

    def keep_counts_in(self, kept: KeptCounts, /) -> None:
        self.kept = kept
        self._keep_counts(NO_TAG, NO_TAG)

    def _keep_counts(self, key: int, tag: int) -> None:
        if (row := self.kept.row(tag)) is not None:
            self._loop.keep_counts(key, row)

    def start_datapath(self, fence_s: float) -> _native.Datapath:
        """Starts a thread on this loop, which from then on may be used only under the datapath's lock."""
        return _native.Datapath(self._loop, fence_s)

    def set_budget(self, budget_bytes: int, /) -> None:
        self._loop.set_most_carried(budget_bytes - TAG_BYTES)

    def set_rule(self, tag: int, rule: Rule | None, /) -> None:
        self._earlier_counts += self._loop.remove(tag)
        if rule is None:
            return
        if not isinstance(rule.runner, Runner | None):
            raise TypeError("The native loop runs only compiled segments.")
        machine = rule.runner.machine if rule.runner else None
        if machine and rule.allowance:
            machine.set_allowance(rule.allowance.pps, rule.allowance.bytes_per_s, rule.allowance.packet_s)
        sources, exits = (
            _words(rule.sources),
            b"".join([*map(_packed, rule.shared_exits), _exits(rule.exits)]),
        )
        limits = rule.may_defer, rule.sheds_excess, rule.large_bytes
        self._loop.add(tag, tag, sources, exits, machine, rule.in_port, NO_OUTLET, 0, *limits, rule.holder)
        self._keep_counts(tag, tag)
        if rule.ways_out is not None:
            self._loop.set_ways_out(tag, _exits(dict(enumerate(rule.ways_out))))
        if machine:
            order = rule.ordering
            self._loop.set_ordering(
                tag,
                _words(order.tables),
                order.earlier_passes,
                order.group,
                order.copy_bits,
                order.sees_flows,
            )

    def set_ingress(self, vni: int, rule: IngressRule | None, /) -> None:
        self._earlier_counts += self._loop.remove(_VNI_KEY | vni)
        if rule is not None:
            bounds, exits = _words(rule.bounds), _exits(rule.exits)
            limits = rule.too_big, rule.most_bytes, False, False, rule.most_bytes - rule.growth_bytes
            self._loop.add(_VNI_KEY | vni, rule.tag, bounds, exits, None, 0, *limits)
            self._keep_counts(_VNI_KEY | vni, rule.tag)
            if rule.lanes:
                self._loop.set_lanes(_VNI_KEY | vni, rule.lanes.first, rule.lanes.numbers)
            if rule.lease_ends:
                self._loop.set_lease_ends(_VNI_KEY | vni, rule.lease_ends, hash(rule.tenant))
            if rule.renewals:
                self._loop.set_renewals(_VNI_KEY | vni, rule.renewals)
                self._loop.set_windows(_VNI_KEY | vni, self._windows_of(vni, len(rule.lease_ends or ())))
        else:
            self._windows.pop(vni, None)
        self._loop.give_up_held(_VNI_KEY | vni, False)

    def _windows_of(self, vni: int, lanes: int) -> bytearray:
        """A port keeps its lanes' windows from one rule to the next. See native/windows.h."""
        windows = self._windows[vni] = self._windows.get(vni, bytearray()).ljust(
            lanes * _native.WINDOW_BYTES, b"\0"
        )
        return windows

    def held(self, vni: int, /) -> dict[int, int]:
        return dict(self._loop.held(_VNI_KEY | vni))

    def release_held(self) -> bool:
        return self._loop.release_held()

    def give_up_held(self, vni: int, /) -> None:
        self._loop.give_up_held(_VNI_KEY | vni, True)

    def keep_strays(self, room_bytes: int, /) -> None:
        self._loop.keep_strays(room_bytes)

    def set_sampled(self, tag: int, is_sampled: bool, /) -> None:
        self._loop.set_sampled(tag, is_sampled)

    def process(self, link: int, records: Records, /) -> None:
        self._loop.process(link, records)

    def enter(self, datagrams: Records, /) -> None:
        self._loop.enter(datagrams)

    def enter_frames(self, header: bytes, records: bytes, /) -> None:
        self._loop.enter_frames(header, records)

    def take(self) -> list[tuple[int, bytes, bytes]]:
        return self._loop.take()

    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes:
        return self._loop.with_markers(link, records, origins)

    def forget_markers(self, link: int, /) -> None:
        self._loop.forget_markers(link)

    def marks(self, table: int, /) -> bytes:
        return self._loop.marks(table)

    def merge_marks(self, table: int, snapshot: bytes, /) -> None:
        self._loop.merge_marks(table, snapshot)

    def forget_marks(self, table: int, /) -> None:
        self._loop.forget_marks(table)

    def begin_turn(self) -> None:
        self._loop.begin_turn()

    def has_deferred(self) -> bool:
        return self._loop.has_deferred()

    def divide(self, records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]:
        return _native.divide_batch(records, origins, most_bytes)

    def readdress(
        self, records: bytes, origins: bytes, tag: int, group: int, exit_: GroupExit, /
    ) -> tuple[bytes, bytes]:
        return _native.readdress_batch(records, origins, tag, group, exit_.tag, exit_.most_bytes)

    def shed_excess(self, records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]:
        return _native.shed_excess_of_batch(records, origins, room_bytes)

    def sort_by_marks(self, records: bytes, origins: bytes, /) -> tuple[bytes, bytes]:
        return _native.sort_batch_by_marks(records, origins)

    def take_counts(self) -> list[tuple[int, int, int]]:
        """A tag and event come more than once if a rule was replaced."""
        counts, self._earlier_counts = self._earlier_counts + self._loop.take_counts(), []
        return counts


def _words(numbers: Iterable[int]) -> bytes:
    return array("q", numbers).tobytes()


def _exits(exits: Mapping[int, GroupExit | None]) -> bytes:
    return b"".join(map(pack_exit, exits, exits.values()))
