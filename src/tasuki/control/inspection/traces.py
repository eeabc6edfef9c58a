"""Traces one packet, using the same routes, segments and entries that the nodes were given.

The segments give the route, the carried values and the verdict. `narration` gives the steps of the source.
"""

import contextlib
import copy
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import islice
from typing import Any

from msgspec import structs

from tasuki import api, p4
from tasuki.control.compiling.presets import converted_for
from tasuki.control.compiling.request import read_request
from tasuki.control.inspection import answers
from tasuki.control.inspection.narration import Narrator
from tasuki.control.inspection.registers import clock_lag_us, read_pages
from tasuki.control.inspection.sources import document_of, sessions_left_out
from tasuki.control.inspection.splits import split_of
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.stored_cells import cells_of_unused
from tasuki.entries import ContentsView
from tasuki.entries.excerpts import Excerpt, Lookup
from tasuki.errors import ConflictError, InputError, NotFoundError, UnavailableError
from tasuki.fabric import Port
from tasuki.forwarding import DeclaredShape, Deliver, Ingress, NextHop, Page, Run
from tasuki.forwarding.flows import flow_hash, share_bounds
from tasuki.forwarding.packets import drop_after_segment
from tasuki.rollout import Deployment, Generation, Release, Situation
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.shards import shard_name, sharded_entries
from tasuki.split import Split
from tasuki.system.program_clock import PROGRAM_CLOCK
from tasuki.trial import Passes, changed_fields, copies_of

MOST_COPIES = 64
"""How many copies of one packet are searched for a copy that the program does not drop."""
_MOST_ROUNDS = 64

_EntriesOf = Callable[[Release], Awaitable[ContentsView]]


class PagedCells(dict[int, int]):
    """A register for the interpreter.

    It keeps the interpreter's writes, and decompresses a page only to `get` a cell.

    A meter's buckets hold times. They are moved by `lag_us`, from their owner's clock to the trace's.
    """

    def __init__(self, pages: list[Page], shape: DeclaredShape, lag_us: int = 0) -> None:
        super().__init__()
        self.pages = pages
        self._shape = shape
        self.lag_us = lag_us
        self._lags_by_page_us: dict[int, int] = {}

    @classmethod
    def joined(cls, slices: Mapping[int, "PagedCells"], size: int) -> "PagedCells":
        """Return a whole register, given its slices by their first cells. Each may have another owner."""
        some = next(iter(slices.values()))
        whole = cls([], structs.replace(some._shape, size=size), some.lag_us)
        for first, own in slices.items():
            whole.pages += (page.moved(first, size) for page in own.pages)
            whole._lags_by_page_us |= {first + page.start: own.lag_us for page in own.pages}
        return whole

    def get(self, index: int, default: Any = None, /) -> Any:
        if index in self:
            return self[index]
        for page in self.pages:
            if page.start <= index < page.stop:
                cell = page.nonzero(self._shape).get(index)
                lag_us = self._lags_by_page_us.get(page.start, self.lag_us)
                return default if cell is None else p4.later_by(cell, lag_us)
        return default


@dataclass(frozen=True, slots=True)
class TraceInputs:
    """Everything that decides a packet's path. Without `document`, only the route can be traced."""

    name: str
    version: int
    document: bytes | None
    generation: Generation
    split: Split
    entries: ContentsView
    registers: dict[str, PagedCells]
    down: frozenset[str]
    tenant_mtu_bytes: int
    now_us: int = 0
    """The time by the clock of this machine's switches, so that a meter's buckets refill as they do there."""
    inheritance: Inheritance = field(default_factory=Inheritance)
    inheritance_blobs: Mapping[str, bytes] = field(default_factory=dict)

    def new_state(self) -> p4.ArrayState:
        """Return the registers for one packet to change."""
        return p4.ArrayState(dict(copy.deepcopy(self.registers)))


async def trace(
    leader: Leader, deployment: Deployment, packet: api.TraceRequest, tenant: str | None
) -> bytes:
    """Return an `api.Trace` as JSON."""
    following = partial(follow, port=packet.port, frame=packet.frame_bytes())
    return await answer_from_snapshot(leader, deployment, following, tenant, port=packet.port)


async def answer_from_snapshot(
    leader: Leader,
    deployment: Deployment,
    work: Callable[[TraceInputs], api.Document],
    tenant: str | None,
    *,
    port: int | None = None,
) -> bytes:
    """Have a worker run a few packets, with only the rows that they meet. Return its answer as JSON."""
    with contextlib.ExitStack() as views:
        taken: list[tuple[Excerpt, ContentsView, Callable[[str, bytes], int]]] = []

        def pick(view: ContentsView) -> tuple[Excerpt, ContentsView]:
            return Excerpt(view), views.enter_context(contextlib.closing(view.fixed()))

        async def take_excerpt(release: Release) -> ContentsView:
            excerpt, whole = (await leader.entries.read(deployment.name, pick, of=release)).found
            shard_of = await leader.entries.shard_finder(deployment, release, excerpt)
            taken.append((excerpt, whole, shard_of))
            return excerpt

        snapshot = await snapshot_of(leader, deployment, port=port, entries_of=take_excerpt)
        excerpt, whole, shard_of = taken[-1]
        for _ in range(_MOST_ROUNDS):
            outcome = await leader.workers.run(partial(_answer_or_ask, work, snapshot, excerpt), tenant)
            if isinstance(outcome, bytes):
                return outcome
            excerpt.answer(outcome, whole, shard_of)
    raise InputError(f"The packet meets more than {_MOST_ROUNDS} rows of large tables, one after the other.")


def _answer_or_ask(
    work: Callable[[TraceInputs], api.Document], snapshot: TraceInputs, excerpt: Excerpt
) -> bytes | set[Lookup]:
    answer = answers.encoded(partial(work, snapshot))
    return excerpt.unanswered or answer


def serving(situation: Situation, deployment: Deployment) -> tuple[Generation, Release]:
    """Return what a packet that enters now would meet."""
    current = situation.state.current(deployment.id)
    release = situation.state.release(current.release) if current else None
    if current is None or release is None:
        raise ConflictError(f"{deployment.name} carries no packets yet. Wait until it is live.")
    return current, release


def port_of(situation: Situation, deployment: Deployment, number: int) -> Port:
    ports = {port.port: port for port in serving(situation, deployment)[1].chain.service.ports}
    if number not in ports:
        raise InputError(f"{deployment.name} has no port {number}, only {', '.join(map(str, ports))}.")
    return ports[number]


async def snapshot_of(
    leader: Leader, deployment: Deployment, *, port: int | None = None, entries_of: _EntriesOf | None = None
) -> TraceInputs:
    """Take a snapshot of the serving version. Retry if another version replaces it meanwhile.

    Without `entries_of` it has all that another version could take over, even what no packet meets now.
    """
    while True:
        situation = leader.situation()
        if port is not None:
            port_of(situation, deployment, port)
        try:
            return await _take_snapshot(leader, situation, deployment, entries_of)
        except UnavailableError:
            if serving(leader.situation(), deployment)[1].serial == serving(situation, deployment)[1].serial:
                raise


async def _take_snapshot(
    leader: Leader, situation: Situation, deployment: Deployment, entries_of: _EntriesOf | None
) -> TraceInputs:
    snapshot = await snapshot_without_registers(leader, situation, deployment, entries_of)
    _, release = serving(situation, deployment)
    registers: dict[str, PagedCells] = {}
    for segment in release.chain.segments:
        for register in segment.registers:
            pages = await read_pages(leader, deployment, register)
            holds_times = pages and register.name.startswith(p4.BUCKETS_PREFIX)
            lag_us = await clock_lag_us(leader, deployment, register) if holds_times else 0
            registers[register.name] = PagedCells(pages, register.shape, lag_us)
    if entries_of is None:
        snapshot = await _with_inheritance(leader, deployment, release, snapshot)
        registers |= snapshot.registers
    for name, shards in release.build.sharding.arrays.items():
        names = {cells.start: shard_name(name, number) for number, cells in enumerate(shards.slices)}
        if slices := {first: registers[own] for first, own in names.items() if own in registers}:
            registers[name] = PagedCells.joined(slices, shards.size)
    return replace(snapshot, registers=registers, now_us=PROGRAM_CLOCK.now_us())


async def _with_inheritance(
    leader: Leader, deployment: Deployment, release: Release, snapshot: TraceInputs
) -> TraceInputs:
    """Add a release's presets to a snapshot, and the cells of the registers that it only declares."""
    inheritance, blobs, registers = Inheritance.of(release.build), {}, {}
    for name in inheritance.blobs:
        with contextlib.suppress(NotFoundError):  # The blob is damaged, and an edit would do without it too.
            blobs[name] = await leader.blobs.get(name)
    for register in release.build.unused_registers:
        if (pages := await cells_of_unused(leader, deployment, register)) is None:
            raise UnavailableError(f"Version {release.version} of {deployment.name} has just been replaced.")
        if pages:
            converting = partial(
                converted_for, register, blobs.get(release.build.unused_presets, b"{}"), pages
            )
            converted = await leader.workers.run(converting, deployment.tenant or None)
            registers[register.name] = PagedCells(list(converted), register.shape)
    return replace(snapshot, registers=registers, inheritance=inheritance, inheritance_blobs=blobs)


async def snapshot_without_registers(
    leader: Leader, situation: Situation, deployment: Deployment, entries_of: _EntriesOf | None = None
) -> TraceInputs:
    """Take a snapshot with a copy of all entries, or with the entries that `entries_of` returns."""

    async def copy_all(release: Release) -> ContentsView:
        return (await leader.entries.read(deployment.name, ContentsView.copy, of=release)).found

    current, release = serving(situation, deployment)
    with leader.blobs.reading(situation.state):
        split = await split_of(leader, release)
        document = await document_of(leader, situation.state, deployment, release.version)
    return TraceInputs(
        deployment.name,
        release.version,
        document,
        current,
        split,
        await (entries_of or copy_all)(release),
        {},
        frozenset(situation.observed.down),
        release.chain.tenant_mtu_bytes(situation.fabric.mtu_bytes),
    )


def follow(snapshot: TraceInputs, port: int, frame: bytes) -> api.Trace:
    """Trace a packet through the segments, and then through the source. It runs in a worker."""
    if snapshot.document is None:
        return _Walker(snapshot).route(port, frame)
    request = read_request(snapshot.name, snapshot.document)
    narrator = Narrator(request, without=sessions_left_out(snapshot.split))
    walker = _Walker(replace(snapshot, split=narrator.names.renamed(snapshot.split)))
    route = walker.route(port, frame)
    switches = walker.switches_by_pass(route)
    if not switches:
        return route
    entries = snapshot.entries.entries(narrator.program.tables())
    source = p4.Interpreter(narrator.program, entries, state=snapshot.new_state())
    made = copies_of(source, port, frame, most_passes(snapshot.generation), snapshot.now_us)
    copies = list(islice(made, MOST_COPIES))
    trace = narrated(route, narrator, copies, switches, source.parsed_headers(port, frame))
    fresh = p4.Interpreter(narrator.program, entries, state=p4.ArrayState())
    return with_varying_fields(trace, fresh, port, frame, most_passes(snapshot.generation))


def with_varying_fields(
    trace: api.Trace, fresh: p4.Interpreter, port: int, frame: bytes, passes: int
) -> api.Trace:
    """Run the packet again as a test would, to find the fields that a test cannot expect."""
    if not trace.changed_fields:
        return trace
    endings = (each[-1] for each in islice(copies_of(fresh, port, frame, passes, trace=False), MOST_COPIES))
    ending = next((each for each in endings if each.port == trace.out_port), None)
    tested = changed_fields(fresh.program, {}, ending) if ending else {}
    varying = tuple(name for name, value in trace.changed_fields.items() if tested.get(name) != value)
    return trace.model_copy(update={"varying_fields": varying})


def narrated(
    route: api.Trace,
    narrator: Narrator,
    copies: list[Passes],
    switches: list[dict[str, str]],
    arrived_with: dict[str, dict[str, int]],
) -> api.Trace:
    """Add the steps of the packet's copy that took this route.

    If it is not the first copy, also say why the first was dropped.
    """
    kept = [each for each in copies if not each[-1].dropped]
    passes = next((each for each in kept if each[-1].port == route.out_port), (kept or copies)[0])
    steps: list[api.TraceStep] = []
    for number, outcome in enumerate(passes):
        if number:
            steps.append(api.TraceStep(kind="replication", text=f"pass {number + 1}"))
        steps += narrator.steps(outcome, switches[number] if number < len(switches) else {})
    if passes is not copies[0]:
        first = copies[0][-1]
        why = narrator.why_dropped(first) if first.dropped else f"it cannot reach port {first.port}"
        text = f"an earlier copy, or the original, is dropped: {why}"
        steps.append(api.TraceStep(kind="replication", text=text))
    is_dropped = route.drop == "program" and passes[-1].dropped
    dropped_by = narrator.why_dropped(passes[-1]) if is_dropped else None
    before = {
        f"{header}.{name}": value for header, own in arrived_with.items() for name, value in own.items()
    }
    changed = {} if route.drop else changed_fields(narrator.program, before, passes[-1])
    return route.model_copy(
        update={"steps": tuple(steps), "dropped_by": dropped_by, "changed_fields": changed}
    )


class _Walker:
    """Takes the steps of `forwarding.packets`, with the reference interpreter for the segments."""

    def __init__(self, snapshot: TraceInputs) -> None:
        self._snapshot = snapshot
        state, sharding, view = snapshot.new_state(), snapshot.split.sharding, snapshot.entries
        programs = [p4.load_segment(segment.program) for segment in snapshot.split.segments]
        whole = view.entries(sharding.whole_name(name) for program in programs for name in program.tables())
        entries = sharded_entries(whole, view.schema.tables, sharding)
        self._segments = [p4.Interpreter(program, entries, state=state) for program in programs]
        self._looked_up: dict[tuple[int, str], set[str]] = defaultdict(set)
        """The sharded tables that a packet has tried, by the number of the hop and its node."""

    def route(self, port: int, frame: bytes) -> api.Trace:
        """Return the way of the first copy that is delivered, or else that the program does not drop."""
        entrance = _entrance(self._snapshot.generation, port)
        endings = list(islice(self._walk(entrance, frame, ()), MOST_COPIES))
        return min(endings, key=lambda ending: (ending.drop is not None, ending.drop == "program"))

    def switches_by_pass(self, route: api.Trace) -> list[dict[str, str]]:
        """For each pass, give the first switch on the route that has each table, or whose shard decided."""
        passes: list[dict[str, str]] = []
        for number, hop in enumerate(route.hops):
            if hop.segment == 0:
                passes.append({})
            if hop.segment is not None:
                for table in self._segments[hop.segment].program.tables():
                    passes[-1].setdefault(table, hop.node)
                passes[-1] |= dict.fromkeys(self._looked_up[number, hop.node], hop.node)
        return passes

    def _walk(self, at: NextHop | None, frame: bytes, before: tuple[api.Hop, ...]) -> Iterator[api.Trace]:
        """Yield how each copy ends, for a packet that has come as far as `at`."""
        if at is None:
            yield self._ending(before, "no_path")
            return
        generation = self._snapshot.generation
        tag = generation.first_tags[at.node] + at.entry if before else None
        hop = api.Hop(node=at.node, tag=tag, carried=before[-1].carried if before else "")
        hops = (*before, hop)
        match generation.routing.entries[at.node][at.entry].action:
            case Deliver(port=port):
                yield self._ending(hops).model_copy(update={"out_port": port, "frame": frame.hex()})
            case Ingress() if len(frame) > self._snapshot.tenant_mtu_bytes:
                yield self._ending(hops, "too_big")
            case Ingress(shares=shares):
                yield from self._leave(at, bisect_right(share_bounds(shares), flow_hash(frame)), frame, hops)
            case Run() as run:
                segment = self._segments[run.segment]
                sharding, now_us = self._snapshot.split.sharding, self._snapshot.now_us
                for outcome in segment.process_copies(
                    run.in_port, frame, now_us=now_us, trace=bool(sharding)
                ):
                    tried = {sharding.whole_name(step.node) for step in outcome.trace}
                    self._looked_up[len(before), at.node] |= tried & sharding.tables.keys()
                    hops = (*before, self._after_segment(hop, run.segment, outcome))
                    yield from self._leave(at, outcome.port, outcome.frame, hops)
            case _:
                yield from self._leave(at, 0, frame, hops)

    def _leave(
        self, at: NextHop, group: int | None, frame: bytes, hops: tuple[api.Hop, ...]
    ) -> Iterator[api.Trace]:
        entry = self._snapshot.generation.routing.entries[at.node][at.entry]
        if drop := drop_after_segment(group, frame, entry.groups):
            yield self._ending(hops, drop.name.lower() if isinstance(entry.action, Run) else "no_path")
        elif group is not None:
            alive = (each for each in entry.groups[group] if each.node not in self._snapshot.down)
            yield from self._walk(next(alive, None), frame, hops)

    def _ending(self, hops: tuple[api.Hop, ...], drop: str | None = None) -> api.Trace:
        snapshot = self._snapshot
        return api.Trace(
            version=snapshot.version, generation=snapshot.generation.number, hops=hops, drop=drop
        )

    def _after_segment(self, hop: api.Hop, index: int, outcome: p4.PacketOutcome) -> api.Hop:
        carried = outcome.frame[: self._snapshot.split.segments[index].carried_bytes]
        values = {} if outcome.dropped else self._handed_on(index, outcome.frame)
        return hop.model_copy(update={"segment": index, "carried": carried.hex(), "values": values})

    def _handed_on(self, index: int, packet: bytes) -> dict[str, int]:
        """Return the values that a segment carries to the next.

        They are packed and encoded, so the next segment is run to decode them.
        """
        carried = self._snapshot.split.segments[index].carried
        if not carried:
            return {}
        steps = p4.Interpreter(self._segments[index + 1].program).process(0, packet, trace=True).trace
        fields = steps[0].values if steps else {}
        return {value.name: fields.get(value.received_as, 0) for value in carried if value.received_as}


def most_passes(generation: Generation) -> int:
    earlier_passes = 0
    for entries in generation.routing.entries.values():
        for entry in entries:
            if isinstance(entry.action, Run):
                earlier_passes = max(earlier_passes, entry.action.earlier_passes)
    return earlier_passes + 1


def _entrance(generation: Generation, port: int) -> NextHop | None:
    for node, entries in generation.routing.entries.items():
        for index, entry in enumerate(entries):
            if isinstance(entry.action, Ingress) and entry.action.port == port:
                return NextHop(node, index)
    return None
