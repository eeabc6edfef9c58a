"""Draws packets and entries that reach deep into any program.

Random bytes rarely pass a parser's first select, and random entries never hit. So packets are steered
through the parser one state at a time, and entries are learnt from the keys that those packets present.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from random import Random

from tasuki import p4
from tasuki.p4 import Const, Field, Op
from tasuki.p4.interpreter.packet import ParsedPacket, ParserError
from tasuki.p4.interpreter.parser import next_state, run_step

Packets = list[tuple[int, bytes]]
Span = tuple[int, int]  # offset and width, in bits of the frame

_FRAME_BYTES = 320
_MOST_STATES = 40
_ATTEMPTS = 6
MOST_PASSES = 3


def draw(
    program: p4.Program, seed: int, *, count: int = 48, ports: Sequence[int] = (1, 2, 3), groups: bool = False
) -> tuple[p4.Entries, Packets]:
    """Entries, and (port, frame) pairs that hit them."""
    random = Random(seed)
    packets = draw_packets(program, random, count=count, ports=ports)
    return draw_entries(program, packets, random, ports=ports, groups=groups), packets


def draw_packets(program: p4.Program, random: Random, *, count: int, ports: Sequence[int]) -> Packets:
    """Most parse without an error, and about one in ten is cut short inside its headers."""
    values, packets = _Values(program, random), []
    for _ in range(count):
        port = random.choice(ports)
        for _ in range(_ATTEMPTS):
            steering = _Steering(program, port, values, random)
            if steering.steer() or random.random() < 0.1:
                break
        parsed = steering.packet.parsed_bytes
        size = random.randint(1, parsed + 1) if random.random() < 0.1 else parsed + random.randint(16, 40)
        packets.append((port, steering.packet.frame[:size]))
    return packets


def draw_entries(
    program: p4.Program, packets: Packets, random: Random, *, ports: Sequence[int], groups: bool = False
) -> p4.Entries:
    """`groups` draws what `simple_switch.run_program` cannot load: replicas, and several actions in a row."""
    learner = _Learner(program, random, ports, groups=groups)
    for port, frame in packets:
        learner.process_passes(port, frame, MOST_PASSES)
    return learner.entries


def with_replicas(program: p4.Program, entries: p4.Entries, packets: Packets, seed: int) -> p4.Entries:
    """Adds most of the groups and sessions that these packets ask for, with clones that stay whole."""
    tables, random = dict(entries.tables), Random(seed)

    class Learner(p4.Interpreter):
        def look_up(self, table: p4.Table, key: tuple[int, ...]) -> p4.Entry | None:
            if table.fans_out and super().look_up(table, key) is None and random.random() < 0.8:
                _add_replicas(tables, program, _draw_replicas(table, key[0], (1, 2, 3), random, lengths=[0]))
            return super().look_up(table, key)

    learner = Learner(program, p4.Entries(tables))
    for port, frame in packets if program.tables().keys() & p4.FAN_OUT_TABLES else ():
        learner.process_passes(port, frame, MOST_PASSES)
    return learner.entries


def _draw_replicas(
    table: p4.Table, number: int, ports: Sequence[int], random: Random, *, lengths: Sequence[int]
) -> p4.MulticastGroup | p4.CloneSession:
    chosen = random.sample(ports, random.randint(0, len(ports)))
    replicas = tuple(p4.GroupReplica(port, random.randrange(4)) for port in chosen)
    if table.name == p4.MULTICAST_GROUPS:
        return p4.MulticastGroup(number, replicas)
    return p4.CloneSession(number, replicas, random.choice(lengths))


def _add_replicas(
    tables: dict[str, p4.TableEntries], program: p4.Program, entity: p4.MulticastGroup | p4.CloneSession
) -> None:
    for name, row in p4.rows_for(entity, program.tables()).items():
        tables[name] = p4.TableEntries((*tables.get(name, p4.TableEntries()).rows, row))


class _Values:
    """Favours small values, extremes, and the constants that the program compares things with."""

    def __init__(self, program: p4.Program, random: Random) -> None:
        self._random = random
        self._constants: dict[Field, list[int]] = defaultdict(list)
        tests = [node.condition for node in program.nodes() if isinstance(node, p4.Conditional)]
        tests += [
            s.condition
            for state in program.parser.states.values()
            for s in state.steps
            if isinstance(s, p4.Verify)
        ]
        for table in program.tables().values():
            tests += [s.condition for s in p4.statements_in(table) if isinstance(s, p4.If)]
            for entry in table.const_entries:
                for key, match in zip(table.keys, entry.match, strict=True):
                    self._constants[key.field].append(
                        match.low if isinstance(match, p4.Range) else match.value
                    )
        for part in (part for test in tests for part in p4.walk(test)):
            match part:
                case Op(_, (left, Const(value))):
                    for field in p4.fields_in(left):
                        self._constants[field].append(value)

    def of(self, field: Field | None, bits: int) -> int:
        random = self._random
        if field in self._constants and random.random() < 0.7:
            return random.choice(self._constants[field]) % (1 << bits)
        return random.choice([0, 1, random.randrange(8), -1, *[random.getrandbits(bits)] * 3]) % (1 << bits)


class _Steering:
    """Rewrites the bits of a frame that each select reads, so that it takes a case chosen at random."""

    def __init__(self, program: p4.Program, port: int, values: _Values, random: Random) -> None:
        self._program, self._values, self._random = program, values, random
        self.packet = ParsedPacket(program, random.randbytes(_FRAME_BYTES), p4.ArrayState(), random)
        self.packet.put(p4.INGRESS_PORT, port)
        self._spans: dict[Field, Span] = {}
        self._settled = 0  # a mask of the frame's bits that an earlier select relies on

    def steer(self) -> bool:
        """Whether the parser accepts the frame."""
        name = self._program.parser.start
        with suppress(ParserError):
            for _ in range(_MOST_STATES):
                state = self._program.parser.states[name]
                for step in state.steps:
                    self._step(step)
                if state.cases and self._random.random() < 0.85:
                    for key, match in zip(state.keys, self._random.choice(state.cases).match, strict=True):
                        self._write(self._span(key), match.value, match.mask)
                for key in state.keys:
                    self._settled |= self._mask(self._span(key))
                if (name := next_state(self.packet, state)) is None:
                    return True
        return False

    def _step(self, step: p4.ParserStep) -> None:
        offset = 8 * self.packet.parsed_bytes
        run_step(self.packet, step)
        match step:
            case p4.Extract(header):
                self._choose_fields(header, offset)
            case p4.ExtractNext(stack):
                self._choose_fields(self.packet.last(p4.LastField(stack, p4.VALID)).header, offset)
            case p4.Assign(target, value):
                self._spans.pop(target, None)
                if span := self._span(value):
                    self._spans[target] = _low_bits(span, self._program.bits(target))

    def _choose_fields(self, header: str, offset: int) -> None:
        for field in self._program.headers[header].all_fields()[:-1]:
            bits = self.packet.width(field)
            self._spans[field] = offset, bits
            self._write((offset, bits), self._values.of(field, bits), -1)
            offset += bits

    def _span(self, value: p4.Expression) -> Span | None:
        """Where in the frame a value comes from, if it is a plain slice of it."""
        match value:
            case Field():
                return self._spans.get(value)
            case p4.LastField():
                return self._spans.get(self.packet.last(value))
            case p4.Lookahead(offset_bits, bits):
                return 8 * self.packet.parsed_bytes + offset_bits, bits
            case Op(">>", (inner, Const(amount))) if (span := self._span(inner)) and 0 <= amount < span[1]:
                return span[0], span[1] - amount
            case Op("&", (inner, Const(mask))) if (span := self._span(inner)) and not mask & mask + 1:
                return _low_bits(span, mask.bit_length())
        return None

    def _mask(self, span: Span | None) -> int:
        shift = 8 * _FRAME_BYTES - sum(span) if span else -1
        return (1 << span[1]) - 1 << shift if shift >= 0 else 0

    def _write(self, span: Span | None, value: int, mask: int) -> None:
        if not self._mask(span):
            return
        shift = 8 * _FRAME_BYTES - sum(span)
        changed = self._mask(span) & mask << shift & ~self._settled
        frame = int.from_bytes(self.packet.frame) & ~changed | value << shift & changed
        self.packet.frame = frame.to_bytes(_FRAME_BYTES)
        for field, (offset, bits) in self._spans.items():
            if offset < sum(span) and span[0] < offset + bits:
                self.packet.put(field, frame >> 8 * _FRAME_BYTES - offset - bits & (1 << bits) - 1)


def _low_bits(span: Span, bits: int) -> Span:
    kept = min(span[1], bits)
    return sum(span) - kept, kept


class _Learner(p4.Interpreter):
    """On most misses, adds an entry that the packet then hits."""

    def __init__(self, program: p4.Program, random: Random, ports: Sequence[int], *, groups: bool) -> None:
        self._held: dict[str, p4.TableEntries] = {}
        super().__init__(program, p4.Entries(self._held))
        self._draws, self._ports, self._groups = random, ports, groups
        self._values = _Values(program, random)
        for table in program.tables().values():
            if table.actions and not (table.const_default or table.fans_out) and random.random() < 0.3:
                self._held[table.name] = p4.TableEntries(default=self._call(table))

    def look_up(self, table: p4.Table, key: tuple[int, ...]) -> p4.Entry | None:
        held, random = self.entries.of(table.name), self._draws
        if table.fans_out:
            if self._groups and super().look_up(table, key) is None and random.random() < 0.8:
                entity = _draw_replicas(table, key[0], self._ports, random, lengths=[0, 0, 20])
                _add_replicas(self._held, self.program, entity)
            return super().look_up(table, key)
        has_room = (
            table.keys and table.actions and not table.const_entries and len(held.rows) < table.max_size
        )
        if has_room and super().look_up(table, key) is None and random.random() < 0.6:
            match = tuple(self._match(k, value) for k, value in zip(table.keys, key, strict=True))
            members = random.randint(1, 3) if self._groups and table.selector else 1
            priority = random.randint(1, 4) if table.has_priorities else 0
            entry = p4.Entry(match, tuple(self._call(table) for _ in range(members)), priority)
            rows = p4.by_precedence([*held.rows, entry], priorities=table.has_priorities)
            self._held[table.name] = p4.TableEntries(rows, held.default)
        return super().look_up(table, key)

    def _match(self, key: p4.Key, value: int) -> p4.Match:
        bits, random = self.program.bits(key.field), self._draws
        ones = (1 << bits) - 1
        if key.kind == "range":
            low = max(0, value - random.randrange(4)) & (ones if key.mask is None else key.mask)
            return p4.Range(low, min(ones, value + random.randrange(4)))
        mask = {
            "exact": ones,
            "lpm": ones & -1 << random.randint(0, bits),
            "ternary": random.choice([ones, ones, random.getrandbits(bits), 0]),
        }[key.kind]
        return p4.Masked(value & mask, mask)

    def _call(self, table: p4.Table) -> p4.Call:
        """An action that ends the packet's way is rare, so that later tables still see traffic."""
        ends = [any(isinstance(s, p4.Drop | p4.Exit) for s in p4.statements_in(a)) for a in table.actions]
        (action,) = self._draws.choices(table.actions, [1 if end else 20 for end in ends])
        targets = {s.value: s.target for s in p4.statements_in(action) if isinstance(s, p4.Assign)}
        arguments = [
            self._argument(targets.get(p4.Param(i)), p.bits) for i, p in enumerate(action.parameters)
        ]
        return p4.Call(action.name, tuple(arguments))

    def _argument(self, target: Field | None, bits: int) -> int:
        if target == p4.EGRESS_SPEC:
            return self._draws.choice(self._ports) % (1 << bits)
        if (
            target
            and target == self.program.intrinsic(p4.MCAST_GRP)
            and self._draws.random() < (0.4 if self._groups else 0.8)
        ):
            return 0
        return self._values.of(target, bits)
