"""Programs with a planted answer, at the very edge of the budget, the stages and `max_hops`.

A program is a few *strands*, each a chain of tables that look up the last one's result. A strand's values are
wide, but for one narrow *waist* at each planted cut. The waists of a cut add up to the answer, so a split
that misses one of them carries at least three bytes more. Strands also read one another between cuts, and
the source order is shuffled, so that it gives nothing away.

One strand, the *spine*, is as deep as a switch, or nearly, between any two cuts. The others are tied to its
two ends, so that each crosses every cut. The parser matches nothing and header fields are only toggled, which
leaves a compiler no room in the frame. The answer carries those toggles in their own fields, for nothing.

The answer is checked, not assumed: `_verify` writes its segments by hand, packs them, and runs the packets.
"""

import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from random import Random

import msgspec

from tasuki import p4
from tasuki.fabric import TAG_BYTES, Fabric, SwitchModel, needs_of, pack
from tasuki.p4 import Assign, Field, Param, op
from tasuki.workload.families import records
from tasuki.workload.families.family import FamilyTenant, FamilyVersion
from tasuki.workload.families.learning import learn_entries, resalted
from tasuki.workload.programs import control, headers
from tasuki.workload.programs.control import AppliedRows
from tasuki.workload.programs.draft import NOTHING
from tasuki.workload.vectors import Packet

ANSWER_SUFFIX = ".answer.json"

_TABLES_PER_SEGMENT = 42
_STRANDS = 6
_SPINE = 0
_EXTRA_BITS = (24, 64)
"""By how much a strand's other values are wider than its waists."""
_SIZES = (256, 512, 1024)
_SHARE_AT_THE_BUDGET = 0.5
_SHARE_WITHOUT_A_SPARE_STAGE = 0.7
_LAST_TABLE = "mark"
_MOST_STEPS_OF_A_ROUTE_SEARCH = 10_000


class WrongAnswerError(Exception):
    """The planted split does not hold, which is a fault of this generator."""


@dataclass(frozen=True, slots=True)
class PlantedAnswer:
    """The tables of each segment, and the bytes between any two. The demand can go by `route`, if any."""

    carried_bytes: int
    segments: tuple[tuple[str, ...], ...]
    route: tuple[str, ...]


def versions(tenant: FamilyTenant, fabric: Fabric, random: Random) -> Iterator[FamilyVersion]:
    """Only the entries are edited, so that the answer stays."""
    flows = records.draw_record_flows(tenant.service, random)
    packets, salts = [flow.packet for flow in flows], dict[str, int]()
    model, budget_bytes = _usual_model(fabric), fabric.metadata_budget_bytes - TAG_BYTES
    at_the_budget = random.random() < _SHARE_AT_THE_BUDGET
    carried_bytes = budget_bytes if at_the_budget else random.randint(budget_bytes // 4, budget_bytes)
    depth = model.stages if random.random() < _SHARE_WITHOUT_A_SPARE_STAGE else model.stages - 1

    weave = _Weave(carried_bytes, depth, _count_segments(tenant), random)
    program = weave.program(_shuffled([table for tables in weave.segments for table in tables], random))
    names = tuple(tuple(table.name for table in tables) for tables in weave.segments)
    files = {ANSWER_SUFFIX: msgspec.json.encode(PlantedAnswer(carried_bytes, names, tenant.route))}
    while True:
        salts[_LAST_TABLE] = random.getrandbits(32)
        entries = learn_entries(program, flows, seed=tenant.seed, salts=salts, hit_rate=1.0)
        _verify(weave, p4.Interpreter(program, entries), packets, model, carried_bytes)
        yield FamilyVersion(program, entries, packets, files=files)
        salts = resalted(salts, program, random)


def _count_segments(tenant: FamilyTenant) -> int:
    return max(2, round(tenant.tables / _TABLES_PER_SEGMENT))


def _usual_model(fabric: Fabric) -> SwitchModel:
    models = Counter(switch.model for switch in fabric.switches.values() if switch.model.stages)
    return models.most_common(1)[0][0]


class _Weave:
    """`segments` are the tables between the planted cuts, and `cuts` the values that cross each."""

    def __init__(self, carried_bytes: int, depth: int, count: int, random: Random) -> None:
        self._depth, self._random = depth, random
        self._share_rewriting = random.choice((0.0, 0.2))
        self._bits: dict[str, int] = {}
        # A waist has 8 bits or more, so that few flows merge in it.
        ends = [0, *sorted(random.sample(range(1, 8 * carried_bytes - 7 * _STRANDS), _STRANDS - 1))]
        ends.append(8 * carried_bytes - 7 * _STRANDS)
        self._waist_bits = [7 + last - first for first, last in itertools.pairwise(ends)]
        self._latest = [Field("udp", "src")] * _STRANDS
        self.segments: list[list[p4.Table]] = []
        self.cuts: list[list[Field]] = []
        for number in range(count):
            self.segments.append(self._segment(is_first=number == 0, is_last=number == count - 1))
            self.cuts.append(list(self._latest))
        del self.cuts[-1]

    def program(self, tables: Sequence[p4.Table]) -> p4.Program:
        start = p4.ParserState("start", tuple(p4.Extract(name) for name in records.WIRE))
        return p4.Program(
            headers.declare(self._bits, records.WIRE),
            p4.Parser(start.name, {start.name: start}),
            control.lower(tuple(map(AppliedRows, tables))),
            p4.ControlFlow(),
            deparser=tuple(records.WIRE),
        )

    def _segment(self, *, is_first: bool, is_last: bool) -> list[p4.Table]:
        """A table reads only what was there before its stage, so that all fit the planted depth."""
        random, last_stage = self._random, self._depth - 1
        inner_stages = range(1, last_stage)
        stages_of = [list(range(self._depth))]
        for _ in range(_STRANDS - 1):
            length = random.randint(min(3, len(inner_stages)), len(inner_stages) * 4 // 5)
            stages_of.append(sorted(random.sample(inner_stages, length)))
        tables: list[p4.Table] = []
        first_values: dict[int, Field] = {}
        for stage in range(self._depth):
            before = list(self._latest)
            for strand in (strand for strand in range(_STRANDS) if stage in stages_of[strand]):
                is_waist = stage == stages_of[strand][-1]
                keys = [before[strand], *[random.choice(before)] * (random.random() < 0.3)]
                if is_waist and strand == _SPINE and is_first:
                    keys += first_values.values()
                if is_waist and strand != _SPINE and is_last:
                    keys.append(before[_SPINE])
                if is_waist and strand == _SPINE and is_last:
                    tables += [_marking(before), records.routes()]
                else:
                    addends = random.sample(before, 2) if random.random() < 0.2 else []
                    tables.append(self._link(strand, keys, addends, is_waist=is_waist))
                    first_values.setdefault(strand, self._latest[strand])
        return tables

    def _link(
        self, strand: int, keys: Sequence[Field], addends: Sequence[Field], *, is_waist: bool
    ) -> p4.Table:
        """The strand's next table. Its name is drawn, so as not to tell its place."""
        random = self._random
        name = f"t{random.getrandbits(40):010x}"
        self._bits[name] = self._waist_bits[strand] + (0 if is_waist else random.randint(*_EXTRA_BITS))
        self._latest[strand] = Field(headers.META, name)
        total: p4.Expression = Param(0)
        for addend in addends:
            total = op("+", total, addend)
        body = [Assign(self._latest[strand], total)]
        if random.random() < self._share_rewriting:
            word = Field("record", f"word{strand}")
            body.append(Assign(word, op("^", word, Param(0))))
        hit = p4.Action("hit", (p4.Parameter("value", self._bits[name]),), tuple(body))
        return records.table(name, dict.fromkeys(keys, "exact"), [hit, NOTHING], random.choice(_SIZES))


def _marking(values: Sequence[Field]) -> p4.Table:
    """The spine's last table, which shows every strand in the packet."""
    toggle = Assign(headers.SRC_MAC, op("^", headers.SRC_MAC, Param(0)))
    hit = p4.Action("hit", (p4.Parameter("value", 40),), (toggle,))
    return records.table(_LAST_TABLE, dict.fromkeys(values, "exact"), [hit, NOTHING], _SIZES[0])


def _shuffled(tables: Sequence[p4.Table], random: Random) -> list[p4.Table]:
    """Any order in which each table follows the tables that it reads. A value has the name of its table."""
    waiting, order, written = list(tables), [], set[str]()
    random.shuffle(waiting)

    def is_ready(table: p4.Table) -> bool:
        read = {key.field for key in table.keys}
        for statement in table.actions[0].body:
            if isinstance(statement, Assign):
                read |= p4.fields_in(statement.value)
        return all(field.header != headers.META or field.name in written for field in read)

    while waiting:
        order.append(next(filter(is_ready, waiting)))
        waiting.remove(order[-1])
        written.add(order[-1].name)
    return order


def _verify(
    weave: _Weave, whole: p4.Interpreter, packets: Sequence[Packet], model: SwitchModel, carried_bytes: int
) -> None:
    """Raises unless each segment fits a switch, and the chain does what the program does within the bytes."""
    chain = []
    for tables, incoming, outgoing in zip(weave.segments, [[], *weave.cuts], [*weave.cuts, []], strict=True):
        segment = _segment_program(weave, tables, incoming, outgoing)
        if pack(needs_of(segment), model, thorough=True) is None:
            raise WrongAnswerError(f"the segment of {tables[0].name} does not fit a switch")
        chain.append(p4.Interpreter(segment, whole.entries))
    for port, frame in packets:
        outcome = p4.PacketOutcome(port, frame)
        for switch in chain:
            if len(outcome.frame) > len(frame) + carried_bytes:
                raise WrongAnswerError(f"a packet carries more than {carried_bytes} bytes")
            outcome = switch.process(outcome.port or 0, outcome.frame)
        if outcome != whole.process(port, frame):
            raise WrongAnswerError("the chain does not do what the program does")


def _segment_program(
    weave: _Weave, tables: Sequence[p4.Table], incoming: Sequence[Field], outgoing: Sequence[Field]
) -> p4.Program:
    """These tables, which get the `incoming` values in a header before the frame, and send the `outgoing`."""
    sending: list[p4.Statement] = [
        p4.SetValid("sent"),
        *(Assign(Field("sent", value.name), value) for value in outgoing),
    ]
    send = records.table("send", {}, [p4.Action("send", (), tuple(sending))], 1)
    program = weave.program([*tables, send])
    receiving: list[p4.ParserStep] = [
        p4.Extract("received"),
        *(Assign(value, Field("received", value.name)) for value in incoming),
    ]
    start = program.parser.states[program.parser.start]
    carriers = {
        name: p4.Header(name, {value.name: program.type_of(value) for value in values})
        for name, values in (("received", incoming), ("sent", outgoing))
    }
    return replace(
        program,
        headers={**program.headers, **carriers},
        parser=p4.Parser(start.name, {start.name: replace(start, steps=(*receiving, *start.steps))}),
        deparser=("sent", *program.deparser) if outgoing else program.deparser,
    )


def plant_routes(tenants: Sequence[FamilyTenant], fabric: Fabric) -> list[FamilyTenant]:
    """Gives each tenant one demand, and the least `max_hops` for which a route of its own is left.

    Every switch of that route can host a segment, and is on no other tenant's. A tenant with no such route
    within a hop of its number of segments gets no `max_hops`.
    """
    model = _usual_model(fabric)
    free = {name for name, switch in fabric.switches.items() if switch.model == model}
    attached = []
    for tenant in tenants:
        demand, segments = tenant.service.demand[0], _count_segments(tenant)
        racks = {port.port: port.endpoint for port in tenant.service.ports}
        ends = racks[demand.from_port], racks[demand.to_port]
        route = _free_route(fabric.neighbours, free, *ends, segments)
        route = route or _free_route(fabric.neighbours, free, *ends, segments + 1)
        free -= set(route)
        service = replace(tenant.service, demand=(demand,), max_hops=len(route) or None)
        attached.append(replace(tenant, service=service, route=route))
    return attached


def _free_route(
    neighbours: Mapping[str, Sequence[str]], free: set[str], source: str, target: str, visits: int
) -> tuple[str, ...]:
    """Exactly `visits` different free switches that lead from one rack to another, or none."""
    reaching = [{target}]  # the nodes from which some walk of 0, 1, 2... links ends at the target
    for _ in range(visits):
        reaching.append({other for node in reaching[-1] for other in neighbours[node]} & free)
    unfinished: list[tuple[str, ...]] = [(source,)]
    for _ in range(_MOST_STEPS_OF_A_ROUTE_SEARCH):
        if not unfinished:
            break
        route = unfinished.pop()
        if len(route) > visits:
            return route[1:]
        onward = reaching[visits + 1 - len(route)].intersection(neighbours[route[-1]]).difference(route)
        unfinished += [(*route, switch) for switch in sorted(onward)]
    return ()
