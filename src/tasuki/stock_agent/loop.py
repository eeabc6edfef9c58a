"""The packet loop of a stock switch: the reference loop, whose steady rules the switch takes over.

Three rules make the two behave as one loop.

- A packet that the switch gives to the agent goes through the reference loop. If that is to run it, the
  packet is injected, in order, and the switch runs it.
- The switch stops admitting a link's packets before the machine can rely on that, which is when it next
  takes the counts. It begins only at the end of a turn, and only if the agent has no earlier packet.
- When an entry closes, the switch is flushed, and its counts and its segment's state are fetched.

A cable and a switch's queues lose packets without counting them. An *audit* finds those by subtraction.

Packets have no marks on a link, and do not wait at gates. So a register has no standby, and after a failure
it may meet a flow out of order.
"""

import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container
from dataclasses import dataclass, field, replace
from typing import NamedTuple, cast

from finsy.proto import p4r

from tasuki import p4
from tasuki.emulator import engine
from tasuki.forwarding import NO_DEPLOYMENT, NodeRoutes, packets
from tasuki.forwarding.loop import PacketLoop, _LoopPacket
from tasuki.forwarding.packets import (
    EXCESS,
    GATE_OUTLETS,
    RELEASED,
    REVISIONS,
    PacketEvent,
    Records,
    Rule,
    drop_after_segment,
    record,
    split_origins,
    split_records,
)
from tasuki.stock import FrameKind, LinkHeader, SwitchOrder, base
from tasuki.stock.base import COUNTS, EntryWord
from tasuki.stock.frame import GENERATIONS
from tasuki.stock.rows import Numbers
from tasuki.stock_agent.replicas import StockReplica, StockRunner
from tasuki.stock_agent.segments import Image, StockSegment
from tasuki.stock_agent.switch import DrivenSwitch, TableRow
from tasuki.stock_agent.tallies import LinkTally

_DROPS = range(PacketEvent.PROGRAM, PacketEvent.REPLICATED)


class _Way(NamedTuple):
    link: int
    tag: int


@dataclass(slots=True)
class _SwitchEntry:
    """An entry on the switch. `rule` is the last that ran or forwarded, and `word` lists no source."""

    rule: Rule
    word: EntryWord = field(default_factory=EntryWord)
    sources: frozenset[int] = frozenset()
    ways: dict[int, _Way] = field(default_factory=dict)
    cells: dict[int, int] = field(default_factory=dict)
    """By event, its cell of `COUNTS`."""
    came_in: int = 0
    went_out: int = 0
    """The packets that the switch has sent on, given to the agent or dropped."""

    @property
    def runner(self) -> StockRunner | None:
        return cast(StockRunner | None, self.rule.runner)


class StockLoop(PacketLoop):
    """`ports` has the switch's port for each link to another switch.

    `arrivals` has, by link, the markers and the packets that the switch has not admitted. `has_moved` is set
    whenever there are new counts or outputs. `busy_links` gets each link that the switch has sent packets on.
    `count_lost` is given a tag, a reason and a number of packets, while the machine takes the counts.
    """

    def __init__(
        self, budget_bytes: int, switch: DrivenSwitch, count_lost: Callable[[int, str, int], None]
    ) -> None:
        super().__init__(budget_bytes, time.monotonic)
        self.ports: dict[int, int] = {}
        self.arrivals: defaultdict[int, deque[tuple[LinkHeader, bytes]]] = defaultdict(deque)
        self.has_moved = False
        self.busy_links: set[int] = set()
        self.backlogged_links: Container[int] = ()
        self.tallies: defaultdict[int, LinkTally] = defaultdict(LinkTally)  # By link, for its session.
        self._switch, self._count_lost = switch, count_lost
        self._lost: Counter[tuple[int, str]] = Counter()  # By tag and reason.
        self._routes: dict[int, NodeRoutes] = {}  # By tag.
        self._deployments: dict[int, str] = {}
        self._usable: set[int] = set()
        self._silent: set[int] = set()
        self._entries: dict[int, _SwitchEntry] = {}
        self._changed: set[int] = set()
        self._to_open: set[int] = set()
        self._waiting_runners: set[int] = set()  # By `id`.
        self._lent: dict[tuple[StockSegment, str], engine.Cells] = {}
        self._parked: Counter[int] = Counter()
        self._are_counts_due = False
        self.begin_pipeline()

    def begin_pipeline(self) -> None:
        """The switch has been emptied."""
        self._image, self._cells = Image(self._switch), Numbers()
        self._counted: dict[int, tuple[int, int]] = {}
        self._serials: dict[int, int] = {}

    # From the node

    def expect(self, node: str, routes: NodeRoutes) -> None:
        """To be called before a generation is installed."""
        first = routes.first_tags.get(node, 0)
        for tag in range(first, first + len(routes.entries)):
            self._routes[tag], self._deployments[tag] = routes, routes.deployment

    def retire(self, generation: int | None) -> None:
        """To be called before a generation is removed, or with None all, so that its last counts are in."""
        for tag in [tag for tag, routes in self._routes.items() if generation in (None, routes.generation)]:
            del self._routes[tag]
            self._changed.add(tag)
        self.follow_rules()

    def lend(self, cells: engine.Cells) -> None:
        """Bring a register's cells up to date, and keep packets off it for the rest of the turn."""
        self.follow_rules()
        for tag, entry in self._entries.items():
            for name, own in entry.runner.registers.items() if entry.runner else ():
                if own is cells and entry.runner:
                    self._set(tag, entry, frozenset())
                    self._to_open.add(tag)
                    self._lent[entry.runner.replica.segment, name] = cells
                    self._counts[tag, PacketEvent.RAN] += 1
        for (segment, name), own in self._lent.items():
            if own is cells:
                self._flush()
                segment.fetch_cells(name, cells)

    def publish(self, replica: StockReplica) -> None:
        """Put a replica's floor and its runners' stamps in force."""
        tags = [
            tag for tag, entry in self._entries.items() if entry.runner and entry.runner.replica is replica
        ]
        self._changed.update(tags)
        self.follow_rules()
        if tags:
            self._flush()

    @property
    def running_segments(self) -> set[StockSegment]:
        return {entry.runner.replica.segment for entry in self._entries.values() if entry.runner}

    # From the machine

    def set_rule(self, tag: int, rule: Rule | None, /) -> None:
        if rule:
            rule = rule.unshared()
            exits = {
                g: each.backup if each and each.outlet >= GATE_OUTLETS else each
                for g, each in rule.exits.items()
            }
            rule = replace(rule, exits=exits)
        super().set_rule(tag, rule)
        self._changed.add(tag)

    def process(self, link: int, records: Records, /) -> None:
        self.follow_rules()
        super().process(link, records)
        self.has_moved = True
        if link == RELEASED:  # Their entry may close at once.
            self.settle()

    def take_counts(self) -> list[tuple[int, int, int]]:
        self.follow_rules()
        while self._lost:
            (tag, reason), lost = self._lost.popitem()
            self._count_lost(tag, reason, lost)
        counts = super().take_counts()
        for tag, event, count in counts:
            if event in _DROPS:
                self.kept.add(
                    self._deployments.get(tag, NO_DEPLOYMENT), PacketEvent(event).name.lower(), count
                )
        return counts

    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes:
        """On a link to another switch, each packet gets its link header instead."""
        if link not in self.ports:
            return super().with_markers(link, records, origins)
        framed = []
        for (tag, frame), (revision, own, _, _) in zip(
            split_records(records), split_origins(origins), strict=True
        ):
            header = LinkHeader(
                self._generation(own), tag & ~EXCESS, revision, order=SwitchOrder.SEND, port=self.ports[link]
            )
            framed.append(record(tag, header.pack() + frame))
        return b"".join(framed)

    # From the datapath

    def set_usable(self, link: int, is_usable: bool) -> None:
        """The switch sends on a link, and admits its packets, only while that is usable."""
        if link in self.ports and is_usable != (link in self._usable):
            self._usable ^= {link}
            self._silent.discard(link)
            self._change_all()
            self._are_counts_due |= not is_usable and bool(self._entries)
            self.follow_rules()

    def set_silent(self, link: int, is_silent: bool) -> None:
        """Packets for a silent link come to the agent, where they can still take a backup."""
        if link in self.ports:
            self._silent = self._silent | {link} if is_silent else self._silent - {link}
            self._change_all()

    def _change_all(self) -> None:
        self._changed.update(self._entries, (tag for tag, rule in self._rules.items() if rule))

    @property
    def has_dropped(self) -> bool:
        return bool(self._lost) or any(event in _DROPS for _, event in self._counts)

    def collect(self) -> None:
        """Take the frames that the switch has given the agent."""
        links = {port: link for link, port in self.ports.items()} if self._switch.frames else {}
        for _ in range(len(self._switch.frames)):
            header, body = self._switch.frames.popleft()
            if header.order == SwitchOrder.RAN:
                self._leave_the_switch(header, body)
            elif header.port in links:
                self.arrivals[links[header.port]].append((header, body))
                if header.kind == FrameKind.DATA:
                    self.tallies[links[header.port]].received[header.generation] += 1
            if header.order == SwitchOrder.UNRUN and header.kind == FrameKind.DATA:
                self._serials[header.tag] = header.note
                self._parked[header.tag] += header.port in links
                self._to_open.add(header.tag)

    def settle(self) -> None:
        """Return once the switch has run all that was injected, and what it gave back has been taken."""
        self._switch.settle()
        self.collect()

    def expects(self, link: int, header: LinkHeader) -> bool:
        rule = self._rules.get(header.tag)
        return bool(rule and link in rule.sources) and self._generation(header.tag) == header.generation

    def take_arrival(self, link: int, *, is_discarded: bool = False) -> None:
        """Pass the first of a link's `arrivals` through the loop, unless it is a marker."""
        header, body = self.arrivals[link].popleft()
        if header.kind != FrameKind.DATA:
            return
        self._parked[header.tag] -= 1
        if not is_discarded:
            self.follow_rules()
            tag = header.tag if self.expects(link, header) else packets.NO_TAG
            self._arrive(link, tag, _LoopPacket(body, 0, header.revision))
            self.has_moved = True

    def fetch_counts(self) -> None:
        for cell, before, after in self._image.changes(COUNTS, self._cells.end) if self._counted else ():
            tag, event = self._counted[cell]
            entry, count = self._entries[tag], after - before
            self._counts[tag, event] += count
            if event >= PacketEvent.DEPARTED:
                entry.went_out += count
                self.tallies[event - PacketEvent.DEPARTED].count_sent(entry.word.generation, count)
                self.busy_links.add(event - PacketEvent.DEPARTED)
            elif event >= PacketEvent.ARRIVED:
                entry.came_in += count
                self.tallies[event - PacketEvent.ARRIVED].received[entry.word.generation] += count
            else:
                entry.went_out += count
            self.has_moved = True

    def end_turn(self) -> None:
        """Let the switch take over the entries that the agent has no packet of."""
        self.follow_rules()
        self._take_back_cells()
        for tag in list(self._to_open):
            entry, rule = self._entries.get(tag), self._rules.get(tag)
            if entry is None or rule is not entry.rule:
                self._to_open.remove(tag)
                continue
            if self._meets_a_backlog(ways := self._ways(rule)):
                continue
            if ways != entry.ways:
                self.settle()
            if not (self.outlets or self._parked[tag]):
                self._set_ways(tag, entry, ways)
                self._set(tag, entry, rule.sources & self._usable, SwitchOrder.OPEN)
                self._to_open.remove(tag)

    # Audits

    def tally_for(self, link: int) -> bytes:
        """Return what has been sent on a link. A marker that is sent next follows all those packets."""
        return self.tallies[link].encode(self._generations())

    def audit_link(self, link: int, tally: bytes) -> None:
        """Count as lost what the neighbour's tally has and no packet was seen for. Its marker has come."""
        own, installed = self.tallies[link], self._generations()
        if own.missing(tally, installed):
            self.fetch_counts()
        missing = own.missing(tally, installed)
        # With no entry left for them, the generation's last balance shows them.
        for tag, rule in self._rules.items() if missing else ():
            if rule and link in rule.sources and (lost := missing.pop(self._generation(tag), 0)):
                own.received[self._generation(tag)] += lost
                self._counts[tag, PacketEvent.ARRIVED + link] += lost
                self._lose(tag, "switch_failure", lost)

    def audit_queues(self) -> None:
        """Count as lost what had come into the switch by the last fetch, and is not out after a flush."""
        if came_in := {
            tag: each.came_in for tag, each in self._entries.items() if each.came_in > each.went_out
        }:
            self._flush()
            self.fetch_counts()
            for tag, count in came_in.items():
                self._write_off(tag, count)

    def _write_off(self, tag: int, came_in: int) -> None:
        if (lost := came_in - self._entries[tag].went_out) > 0:
            self._entries[tag].went_out += lost
            self._lose(tag, "link_overload", lost)

    def _lose(self, tag: int, reason: str, lost: int) -> None:
        self._lost[tag, reason] += lost
        self.has_moved = True

    def _generations(self) -> set[int]:
        return set(map(self._generation, self._routes))

    # Packets

    def _is_in_order(self, rule: Rule, packet: _LoopPacket) -> bool:
        return True

    def _is_out_of_time(self, runner: int, link: int) -> bool:
        if runner in self._waiting_runners:
            self._deferred.add(runner)
        return super()._is_out_of_time(runner, link)

    def _run(self, tag: int, rule: Rule, runner: packets.SegmentRunner, packet: _LoopPacket) -> None:
        self._take_back_cells()
        if entry := self._entries.get(tag):
            entry.came_in += 1
        self._switch.inject(LinkHeader(self._generation(tag), tag, packet.revision % REVISIONS), packet.frame)

    def _leave_the_switch(self, header: LinkHeader, frame: bytes) -> None:
        if (entry := self._entries.get(header.tag)) is None or entry.word.generation != header.generation:
            return
        entry.went_out += 1
        tag, port, rule = header.tag, header.note, entry.rule
        if (newer := self._rules.get(tag)) and newer.runner is rule.runner:
            rule = newer
        if rule.runner and (drop := drop_after_segment(port, frame, rule.exits)):
            self._counts[tag, drop] += 1
        else:
            self._leave(tag, port, rule.exits.get(port), _LoopPacket(frame, 0, header.revision))
        self.has_moved = True

    def _generation(self, tag: int) -> int:
        return self._routes[tag].generation % GENERATIONS if tag in self._routes else 0

    # Entries

    def follow_rules(self) -> None:
        """Make the switch do no more than the rules say. Anything more waits for the end of the turn."""
        changed, self._changed = self._changed, set()
        rules = {tag: self._rules.get(tag) if tag in self._routes else None for tag in changed}
        if closed := [tag for tag, rule in rules.items() if rule is None and tag in self._entries]:
            self._close(closed)
        self._waiting_runners.clear()
        inserts: list[TableRow] = []
        for tag, rule in rules.items():
            if rule is not None:
                self._follow(tag, rule, inserts)
        self._switch.write(p4r.Update.INSERT, inserts)
        if self._are_counts_due:
            self._are_counts_due = False
            self._flush()
            self.fetch_counts()

    def _follow(self, tag: int, rule: Rule, inserts: list[TableRow]) -> None:
        entry, ways = self._entries.get(tag), self._ways(rule)
        if not (rule.runner or ways):
            if entry:
                self._set(tag, entry, frozenset())
                self._set_ways(
                    tag, entry, {group: way for group, way in entry.ways.items() if self._may_send(way.link)}
                )
            return
        if entry is None:
            if rule.runner and not self._start(cast(StockRunner, rule.runner)):
                self._waiting_runners.add(id(rule.runner))
                self._changed.add(tag)
                return
            entry = self._entries[tag] = _SwitchEntry(rule, ways={} if self._meets_a_backlog(ways) else ways)
            inserts += (self._departure(tag, entry, group, way) for group, way in entry.ways.items())
        entry.rule = rule
        for link in rule.sources & self.ports.keys():
            if PacketEvent.ARRIVED + link not in entry.cells:
                inserts.append(self._arrival(tag, entry, link))
        # A group that goes by the agent does so until the agent has no packet of it.
        has_more = not ways.keys() <= entry.ways.keys()
        self._set(tag, entry, frozenset() if has_more else entry.sources & rule.sources & self._usable)
        self._set_ways(tag, entry, {group: way for group, way in ways.items() if group in entry.ways})
        self._to_open.add(tag)

    def _start(self, runner: StockRunner) -> bool:
        """Give the switch a runner's cells, unless an older generation still runs the segment on others."""
        segment = runner.replica.segment
        others = [
            e.runner for e in self._entries.values() if e.runner and e.runner.replica.segment is segment
        ]
        if any(
            cells is not each.registers[name] for each in others for name, cells in runner.registers.items()
        ):
            return False
        if runner not in others:
            segment.count_in(runner.epoch)
            for name, cells in runner.registers.items():
                segment.store_cells(name, cells)
        return True

    def _close(self, tags: list[int]) -> None:
        for tag in tags:
            self._switch.order(LinkHeader(tag=tag, order=SwitchOrder.SET), EntryWord().pack())
        self._flush()
        self.fetch_counts()
        for tag in tags:
            self._write_off(tag, self._entries[tag].came_in)
        closed, deletes = {tag: self._entries.pop(tag) for tag in tags}, list[TableRow]()
        for tag, entry in closed.items():
            deletes += (self._departure(tag, entry, group, way) for group, way in entry.ways.items())
            deletes += (
                self._arrival(tag, entry, link)
                for link in self.ports
                if PacketEvent.ARRIVED + link in entry.cells
            )
            for cell in entry.cells.values():
                self._cells.give_back(cell)
                del self._counted[cell]
        self._switch.write(p4r.Update.DELETE, deletes)
        running = {entry.runner for entry in self._entries.values()}
        for runner, tag in {entry.runner: tag for tag, entry in closed.items()}.items():
            if runner and runner not in running:
                self._take_back_cells()
                self._fetch_state(runner, tag)

    def _fetch_state(self, runner: StockRunner, tag: int) -> None:
        segment = runner.replica.segment
        for name, cells in runner.registers.items():
            segment.fetch_cells(name, cells)
        segment.fetch_counts()
        segment.fetch_digests()
        self._counts[tag, PacketEvent.RAN] += 1

    def _take_back_cells(self) -> None:
        while self._lent:
            (segment, name), cells = self._lent.popitem()
            segment.store_cells(name, cells)

    def _flush(self) -> None:
        self._switch.flush(self.ports.values())
        self.collect()

    def _ways(self, rule: Rule) -> dict[int, _Way]:
        exits = ((group, each) for group, each in rule.exits.items() if each and group < p4.DROP_PORT)
        return {group: _Way(each.outlet, each.tag) for group, each in exits if self._may_send(each.outlet)}

    def _meets_a_backlog(self, ways: dict[int, _Way]) -> bool:
        return any(way.link in self.backlogged_links for way in ways.values())

    def _may_send(self, link: int) -> bool:
        return link in self._usable and link not in self._silent

    def _set(
        self, tag: int, entry: _SwitchEntry, sources: frozenset[int], order: SwitchOrder = SwitchOrder.SET
    ) -> None:
        word = EntryWord(0, self._generation(tag), drops=self._cell(tag, entry, PacketEvent.PROGRAM))
        if runner := entry.runner:
            replica = runner.replica
            slot, stamp, floor = (
                replica.segment.slot.number,
                runner.stamp % REVISIONS,
                replica.floor % REVISIONS,
            )
            word = word._replace(
                slot=slot, in_port=entry.rule.in_port, replica=replica.number, stamp=stamp, floor=floor
            )
        if (word, sources) != (entry.word, entry.sources) or (order is SwitchOrder.OPEN and sources):
            entry.word, entry.sources = word, sources
            listed = word._replace(sources=sum(1 << self.ports[link] for link in sources))
            self._switch.order(
                LinkHeader(tag=tag, order=order, note=self._serials.get(tag, 0)), listed.pack()
            )

    def _set_ways(self, tag: int, entry: _SwitchEntry, ways: dict[int, _Way]) -> None:
        old, entry.ways = entry.ways, ways
        steps = (
            (p4r.Update.DELETE, {group: way for group, way in old.items() if group not in ways}),
            (p4r.Update.MODIFY, {group: way for group, way in ways.items() if old.get(group, way) != way}),
            (p4r.Update.INSERT, {group: way for group, way in ways.items() if group not in old}),
        )
        for kind, own in steps:
            self._switch.write(kind, [self._departure(tag, entry, group, way) for group, way in own.items()])

    def _arrival(self, tag: int, entry: _SwitchEntry, link: int) -> TableRow:
        counting = p4.Call(base.COUNT, (self._cell(tag, entry, PacketEvent.ARRIVED + link),))
        return base.ARRIVE, p4.Entry(_exactly(tag, self.ports[link]), (counting,))

    def _departure(self, tag: int, entry: _SwitchEntry, group: int, way: _Way) -> TableRow:
        going = p4.Call(
            base.GO, (self.ports[way.link], way.tag, self._cell(tag, entry, PacketEvent.DEPARTED + way.link))
        )
        return base.DEPART, p4.Entry(_exactly(tag, group), (going,))

    def _cell(self, tag: int, entry: _SwitchEntry, event: int) -> int:
        if event not in entry.cells:
            entry.cells[event] = cell = self._cells.take()
            self._counted[cell] = tag, event
        return entry.cells[event]


def _exactly(*values: int) -> tuple[p4.Masked, ...]:
    return tuple(p4.Masked(value, -1) for value in values)
