"""A world in which tenants also write entries, and the promise that each packet meets one revision of them.

The leader's `Writer` and the nodes' `take_feed` are the real ones. Each segment has a table of its own, and
all of them repeat one more. A packet notes all that it could have looked up, wherever it runs.
"""

import itertools
import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import ClassVar

from tasuki.entries import Catalog, ItemKind, Schema, Space, TableEntry, Update, Verb, items
from tasuki.errors import NotFoundError
from tasuki.forwarding.feeds import Feed, FeedRecord, choose_revision, take_feed
from tasuki.p4 import Call, KeySignature, Masked, Parameter, TableSignature
from tasuki.rollout import Build, Requester, Submission, reconciler
from tasuki.writes import Write, Writer, compact, writer
from tests.simulator.control import Leader
from tests.simulator.promises import DURABLE, ONE_VERSION, PROGRESS, Promises, expect, take_up
from tests.simulator.world import World

HISTORY_S = 1.0
KEYS = 3
TABLES = ("repeated", "t0", "t1", "t2")
_KEY, _ACTIONS = KeySignature("key", "exact", 8), {"set": (Parameter("value", 32),)}
SCHEMA = Schema({name: TableSignature(name, (_KEY,), _ACTIONS, KEYS, *[False] * 4) for name in TABLES})
CATALOG = Catalog(SCHEMA, {})

Rows = dict[tuple[str, int], int]
"""Values by table and key."""


# On the nodes


class Replica:
    """Keeps every state of every row, and answers wrongly for a revision that it could not really know."""

    def __init__(self, tables: tuple[str, ...]) -> None:
        self.tables = tables
        self.through = self.floor = 0
        self._states: defaultdict[tuple[str, int], list[tuple[int, int | None]]] = defaultdict(list)

    def clear(self) -> None:
        self._states.clear()

    def apply(self, record: FeedRecord) -> Iterator[None]:
        for space, encoded in record.changes.items():
            for change in items.decode_changes(encoded):
                value = change.value and items.calls_in(change.value)[0].arguments[0]
                self._states[space.name, items.numbers_in(change.key)[2]].append((record.revision, value))
        yield

    def publish(self) -> Iterator[None]:
        yield

    def rows(self, revision: int) -> Rows:
        found = {}
        for row, states in self._states.items():
            found[row] = next((value for since, value in reversed(states) if since <= revision), None)
        return {row: value for row, value in found.items() if value is not None}


@dataclass(eq=False)
class Runner:
    promises: "WritePromises"
    binding: object
    cells: object
    replica: Replica
    stamp: int = 0
    revision: int = 0

    waiting_copies = 0

    def take_up_registers(self) -> None:
        take_up(self.binding, self.cells)

    def meet(self, revision: int, stamps: bool) -> int | None:
        self.revision = choose_revision(revision, self, stamps=stamps)
        return self.revision

    def process(self, _port: int, frame: bytes) -> tuple[int, bytes, int]:
        self.promises.looked_up(
            frame, self.binding.lineage, self.replica.tables, self.replica.rows(self.revision)
        )
        return self.promises.run(self.binding, self.cells, frame)


# The promise


@dataclass(frozen=True)
class Made:
    """A write as its client knows it: made to a version, and giving rows these values, or None."""

    version: int
    revision: int
    rows: dict[tuple[str, int], int | None]


class WritePromises(Promises):
    def __init__(self) -> None:
        super().__init__()
        self.durable: defaultdict[str, list[Made]] = defaultdict(list)
        self.answered: defaultdict[str, int] = defaultdict(int)
        self.answered_at: defaultdict[tuple[str, str, int], int] = defaultdict(int)
        """By deployment, rack and VNI, the last write that was answered as live there and not everywhere."""
        self.checked = 0
        self._places: dict[str, int] = {}
        self._possible: dict[int, set[int]] = {}
        self._oldest: dict[int, int] = {}
        self._replicas: dict[tuple, Replica] = {}

    def propose(self, build: Build) -> None:
        super().propose(build)
        self._places.update((segment.id, place) for place, segment in enumerate(build.chain.segments))

    def runner(self, process, binding, cells) -> Runner:
        """A replica lasts while some generation of that boot runs it."""
        in_use = (each for routes in process.routes.values() for each in routes.bindings.values())
        key = process.boot, binding
        if binding not in in_use or key not in self._replicas:
            self._replicas[key] = Replica(("repeated", f"t{self._places[binding.segment]}"))
        return Runner(self, binding, cells, self._replicas[key])

    def entered(self, datagram, sighting, known_vnis) -> None:
        super().entered(datagram, sighting, known_vnis)
        packet = self._packet(datagram)
        here = self.answered_at[packet.deployment, packet.endpoint, packet.vni]
        self._oldest[id(packet)] = max(self.answered[packet.deployment], here)

    def note_answer(self, deployment: str, revision: int, unreachable_ports: tuple[int, ...]) -> None:
        if not unreachable_ports:
            self.answered[deployment] = max(self.answered[deployment], revision)
            return
        for port in {
            port for build in self.stored[deployment].values() for port in build.chain.service.ports
        }:
            if port.port not in unreachable_ports:
                place = deployment, port.endpoint, port.vni
                self.answered_at[place] = max(self.answered_at[place], revision)

    def states(self, deployment: str, lineage: int) -> Iterator[tuple[int, Rows]]:
        """Yield each durable revision with the rows that it leaves, among the writes that a lineage has."""
        rows: Rows = {}
        yield 0, rows
        for made in self.durable[deployment]:
            if made.version >= lineage:
                rows = {row: value for row, value in (rows | made.rows).items() if value is not None}
            yield made.revision, rows

    def looked_up(self, frame: bytes, lineage: int, tables: tuple[str, ...], met: Rows) -> None:
        packet = self._packet(frame)
        fitting = set()
        for revision, rows in self.states(packet.deployment, lineage):
            if met == {row: value for row, value in rows.items() if row[0] in tables}:
                fitting.add(revision)
        expect(fitting, ONE_VERSION, f"{packet} met {met}, which no durable revision has")
        possible = self._possible[id(packet)] = self._possible.get(id(packet), fitting) & fitting
        expect(possible, ONE_VERSION, f"{packet} met different writes on different switches")

    def delivered(self, port, frame) -> None:
        super().delivered(port, frame)
        packet = self._packet(frame)
        oldest = 0 if port.endpoint in packet.given_up_with else self._oldest[id(packet)]
        expect(max(self._possible[id(packet)]) >= oldest, ONE_VERSION, f"{packet} missed write {oldest}")
        self.checked += oldest > 0


# The leader


@dataclass
class _Asked:
    deployment: str
    revision: int


class WritingLeader(Leader):
    """Feeds and their answers are late, out of order and sometimes lost, and may outlive their leader."""

    def __init__(self, world: "WritingWorld") -> None:
        super().__init__(world)
        self.writer = Writer(self.store.values, self.situation(world.now_s), **world.history_limits)
        self.asked: dict[int, _Asked] = {}
        self._decided: list[tuple[str, Made]] = []
        self._write_tickets = itertools.count()
        self._chores: list[tuple[float, partial]] = []
        for name in self.state.deployments.keys() & world.promises.answered.keys():
            has_all = self.writer.deployment(name).revision >= world.promises.answered[name]
            expect(has_all, DURABLE, f"an answered write to {name} is gone")

    def open(self, deployment: str):
        writes = self.writer.deployment(deployment)
        writes.catalogs.update(dict.fromkeys(writes.missing_catalogs(), CATALOG))
        if not writes.is_open:
            list(writes.open())
        return writes

    def write(self, deployment: str, rows: dict[tuple[str, int], int | None]) -> None:
        writes, updates = self.open(deployment), []
        view, before = writes.view(writes.latest), writes.revision
        for (table, key), value in rows.items():
            entry = TableEntry(table, (Masked(key, 255),), calls=(Call("set", (value or 0,)),))
            verb = Verb.DELETE if value is None else Verb.MODIFY if view.find(entry) else Verb.INSERT
            updates.append(SCHEMA.check(Update(verb, entry)))
        steps = writes.decide(Write(updates))
        try:
            while True:  # A step also ends by the clock, so on a busy machine there may be several.
                next(steps)
        except StopIteration as end:
            written = end.value
        if written.revision > before:
            self._decided.append((deployment, Made(written.version, written.revision, rows)))
        live, ticket = 0 if written.rejections else written.revision, next(self._write_tickets)
        self.asked[ticket] = _Asked(deployment, live)
        self.writer.wait(ticket, deployment, live=live, where_reachable=self.world.writes_where_reachable)

    def carry_out(self, output) -> None:
        if isinstance(output, reconciler.Send | reconciler.Answer):
            self.follow()
        super().carry_out(output)

    def follow(self) -> None:
        self.writer.follow(self.situation(self.world.now_s))
        self._observer.hear_of_writes(self.lagging(), self.writer.failing, self.writer.outlived)

    def lagging(self) -> frozenset[int]:
        return self.writer.lagging

    def work(self) -> None:
        if self.is_stalled:
            return
        self.follow()
        super().work()
        now_s = self.world.now_s
        due = [chore for at_s, chore in self._chores if at_s <= now_s]
        self._chores = [each for each in self._chores if each[0] > now_s]
        for chore in due:
            chore()
        for output in self.writer.advance(now_s):
            self.carry_out_write(output)

    def carry_out_write(self, output: writer.Output) -> None:
        match output:
            case writer.SaveWrites(changes):
                decided, self._decided = self._decided, []
                self._soon(partial(self._save_writes, changes, decided))
            case writer.SendFeed(node, feed):
                self.world.feeds.append((node, feed, self))
            case writer.Compact():
                self._soon(partial(self.writer.compacted, compact(output.records)))
                self.world.compactions += 1
            case writer.AnswerWaiter(ticket, error, unreachable_ports):
                asked = self.asked.pop(ticket)
                expect(not error or isinstance(error, NotFoundError), PROGRESS, f"a write waits: {error}")
                if not error:
                    self.world.promises.note_answer(asked.deployment, asked.revision, unreachable_ports)
            case writer.CaughtUp():
                self._has_news = True

    def _soon(self, chore: partial) -> None:
        self._chores.append((self.world.now_s + self.rng.choice([0, 0, 0, 0.1, 0.3]), chore))

    def _save_writes(self, changes, decided: list[tuple[str, Made]]) -> None:
        self._maybe_crash()
        self.store.commit(self.epoch, changes)
        for deployment, made in decided:
            self.world.promises.durable[deployment].append(made)
        self._maybe_crash()
        self.writer.saved()


class WritingWorld(World):
    leader_type = WritingLeader
    promises_type = WritePromises
    share_keeping_entries = 0.5
    history_limits: ClassVar = {"history_s": HISTORY_S}
    writes_where_reachable = False
    """Whether writes are answered as over HTTP, with the ports that are cut off, or as over P4Runtime."""

    def __init__(self, *arguments, **options) -> None:
        super().__init__(*arguments, **options)
        self.feeds: list[tuple[str, Feed, WritingLeader]] = []
        self.compactions = 0
        self._values = itertools.count(1)

    def run(self) -> None:
        super().run()
        for deployment in self.leader.state.deployments.values():
            writes = self.leader.open(deployment.id)
            *_, (_, expected) = self.promises.states(deployment.id, writes.latest.build.lineage)
            view = writes.view(writes.latest)
            rows = [row for table in TABLES for row in view.all_in(Space(ItemKind.ROW, table))]
            found = {(row.table, row.match[0].value): row.calls[0].arguments[0] for row in rows}
            expect(found == expected, DURABLE, f"{deployment.id} has {found}, and not {expected}")
        gone = [key for key in self.store.values if key.startswith("entries:")]
        gone = [key for key in gone if key.split(":")[1] not in self.leader.state.deployments]
        expect(not gone, DURABLE, f"the store still has {gone}")

    def storm(self) -> None:
        super().storm()
        for deployment in self.leader.state.deployments.values() if self.leader else ():
            for _ in range(self.rng.choice([0, 1, 3]) if deployment.target else 0):
                self.leader.write(deployment.id, self._draw_rows(self.rng))

    def _draw_rows(self, rng: random.Random) -> dict[tuple[str, int], int | None]:
        rows = [(rng.choice(TABLES), rng.randrange(KEYS)) for _ in range(rng.randint(1, 3))]
        return {row: None if rng.random() < 0.25 else next(self._values) for row in rows}

    def tick(self, happen) -> None:
        super().tick(happen)
        for _ in range(3):
            self._deliver_feeds()
            if self.leader:
                self._attempt(self.leader.work)

    def _deliver_feeds(self) -> None:
        feeds, self.feeds = self.feeds, []
        for node, feed, sender in feeds:
            process, luck = self.wiring.processes.get(node), self.rng.random()
            if process is None or node in self.out_of_reach or luck < 0.02:
                continue
            if process.paused or luck < 0.2:
                self.feeds.append((node, feed, sender))
            elif runner := process.machine.runner(feed.generation, feed.segment):
                *_, fed = take_feed(feed, runner)
                if luck < 0.98:
                    sender.writer.hear(node, fed)

    def _in_motion(self) -> object:
        return super()._in_motion() or (bool(self.leader.asked) and "writes to be answered")

    def send_version(self, deployment: str, build: Build) -> int:
        known = self.leader.state.deployments.get(deployment)
        version = known.version if known and known.target else 0
        keeps = version and self.rng.random() < self.share_keeping_entries
        lineage = self.leader.state.target(known).build.lineage if keeps else version + 1
        build = replace(build, catalog="catalog", lineage=lineage)
        document, chain = self.new_document(deployment, build), build.chain
        fresh_id = f"{deployment}+" if known else deployment
        wanted = Submission(chain.name, chain.service, document, Requester("tenant"), fresh_id, None, version)
        return self.leader.ask(reconciler.Submit(wanted), partial(self._judge_answer, self.leader, document))
