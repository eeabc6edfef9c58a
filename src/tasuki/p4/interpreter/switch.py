"""Takes a packet through the steps that `tasuki.p4.program` lists."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from random import Random

from tasuki.p4.entries import Call, Entries, Entry, IndexedRows
from tasuki.p4.expressions import Field
from tasuki.p4.interpreter.packet import GREEN, ParsedPacket
from tasuki.p4.interpreter.parser import parse
from tasuki.p4.interpreter.state import ArrayState
from tasuki.p4.program import (
    ARRIVAL_TIME,
    CHECKSUM_ERROR,
    DROP_PORT,
    EGRESS_PORT,
    EGRESS_SPEC,
    EGRESS_TIME,
    INGRESS_PORT,
    INSTANCE_TYPE,
    MCAST_GRP,
    OUTGOING_ENVELOPE,
    PACKET_LENGTH,
    PARSER_ERROR,
    PASS_PORT,
    PRIORITY,
    Conditional,
    ControlFlow,
    OutputQueue,
    Program,
    Table,
)
from tasuki.p4.rekeying import state_id


@dataclass(frozen=True, slots=True)
class InterpreterStep:
    """A node that ran. For a conditional, `hit` is its outcome. `values` are the fields afterwards."""

    node: str
    hit: bool
    key: tuple[int, ...]
    call: Call | None
    values: Mapping[Field, int]
    entry: Entry | None = None


_Steps = list[InterpreterStep] | None


@dataclass(frozen=True, slots=True)
class PacketOutcome:
    """`port` is None where the program dropped the packet.

    `emitted` gives each deparsed header's size in bytes, in wire order. `trace`, and the parser's `states`,
    error code and `parsed` values, are given only if asked for.
    """

    port: int | None
    frame: bytes = b""
    emitted: tuple[tuple[str, int], ...] = ()
    trace: tuple[InterpreterStep, ...] = ()
    states: tuple[str, ...] = ()
    parser_error: int = 0
    parsed: tuple[tuple[Field, int], ...] = ()

    @property
    def dropped(self) -> bool:
        return self.port is None


class Interpreter:
    """One program with its entries. `state` is changed in place, and interpreters may share it.

    `queues` has what a packet finds ahead of it at each port. A port that is not there has an empty queue.
    """

    def __init__(
        self,
        program: Program,
        entries: Entries | None = None,
        *,
        state: ArrayState | None = None,
        random: Random | None = None,
    ) -> None:
        self.program = program
        self.entries = entries or Entries()
        self.state = state or ArrayState()
        self.queues: dict[int, OutputQueue] = {}
        self._random = random or Random(0)
        for name, cells in self.entries.presets.items():
            self.state.registers.setdefault(name, dict(cells))

    def process(self, port: int, frame: bytes, *, now_us: int = 0, trace: bool = False) -> PacketOutcome:
        """Run one pass, and return what becomes of the packet itself, or of its first copy."""
        return self.process_copies(port, frame, now_us=now_us, trace=trace)[0]

    def process_copies(
        self, port: int, frame: bytes, *, now_us: int = 0, trace: bool = False
    ) -> list[PacketOutcome]:
        """Run one pass. The switch takes no time, so every timestamp is `now_us`."""
        outcomes = []
        ingress, egress = self.program.ingress, self.program.egress
        arrived = self._arrive(port, frame, now_us)
        parsed = tuple(arrived.values.items()) if trace else ()
        for packet, steps in self._run(ingress, ingress.start, arrived, [] if trace else None):
            out_port = packet.unsigned(EGRESS_SPEC)
            if out_port == DROP_PORT or packet.get_intrinsic(MCAST_GRP) or packet.get_intrinsic(PRIORITY):
                outcomes.append(PacketOutcome(None, trace=tuple(steps or ())))
                continue
            self._queue(packet, out_port, now_us)
            for leaving, all_steps in self._run(egress, egress.start, packet, steps):
                outcomes.append(self._leave(leaving, out_port, all_steps))
        if trace:
            states = tuple(arrived.states)
            return [
                replace(each, states=states, parser_error=arrived.error_code, parsed=parsed)
                for each in outcomes
            ]
        return outcomes

    def process_passes(
        self, port: int, frame: bytes, max_passes: int, *, now_us: int = 0
    ) -> list[PacketOutcome]:
        """Follow every copy to its end. A copy that would need more passes is left at `PASS_PORT`."""
        outcomes = []
        for outcome in self.process_copies(port, frame, now_us=now_us):
            if outcome.port == PASS_PORT and outcome.frame and max_passes > 1:
                outcomes += self.process_passes(PASS_PORT, outcome.frame, max_passes - 1, now_us=now_us)
            else:
                outcomes.append(outcome)
        return outcomes

    def parsed_headers(self, port: int, frame: bytes) -> dict[str, dict[str, int]]:
        """Return the fields of each header that the parser finds, in the order of the deparser."""
        packet, program = self._arrive(port, frame, now_us=0), self.program
        headers = [program.headers[name] for name in program.deparser if packet.is_valid(name)]
        return {
            header.name: {
                name: packet.unsigned(Field(header.name, name))
                for name, kind in header.fields.items()
                if not kind.varbit
            }
            for header in headers
        }

    def _leave(self, packet: ParsedPacket, out_port: int, steps: _Steps) -> PacketOutcome:
        if packet.unsigned(EGRESS_SPEC) == DROP_PORT:
            return PacketOutcome(None, trace=tuple(steps or ()))
        for checksum in self.program.checksums:
            if checksum.update and packet.evaluate(checksum.condition):
                packet.put(checksum.target, packet.calculate(checksum.calculation))
        headers = [
            (name, packet.header_bytes(name)) for name in self.program.deparser if packet.is_valid(name)
        ]
        out = (b"".join(data for _, data in headers) + packet.payload())[: packet.most_bytes]
        if any(name.startswith(OUTGOING_ENVELOPE) for name, _ in headers):
            out_port = PASS_PORT
        return PacketOutcome(
            out_port, out, tuple((name, len(data)) for name, data in headers), tuple(steps or ())
        )

    def _arrive(self, port: int, frame: bytes, now_us: int) -> ParsedPacket:
        packet = ParsedPacket(self.program, frame, self.state, self._random)
        packet.put(INGRESS_PORT, port)
        packet.put(PACKET_LENGTH, len(frame))
        packet.put_intrinsic(ARRIVAL_TIME, now_us)
        packet.error_code = parse(packet)
        wrong = any(
            packet.calculate(checksum.calculation) != packet.get(checksum.target)
            for checksum in self.program.checksums
            if checksum.verify
            and packet.is_valid(checksum.target.header)
            and packet.evaluate(checksum.condition)
        )
        packet.put_intrinsic(PARSER_ERROR, packet.error_code)
        packet.put_intrinsic(CHECKSUM_ERROR, int(wrong))
        return packet

    def _queue(self, packet: ParsedPacket, port: int, now_us: int) -> None:
        packet.exited = False
        packet.put(INSTANCE_TYPE, 0)
        packet.put(EGRESS_PORT, port)
        packet.put(EGRESS_SPEC, DROP_PORT + 1)  # which wraps to 0 in v1model's nine bits
        packet.put(PACKET_LENGTH, packet.length_bytes)
        packet.put_intrinsic(EGRESS_TIME, now_us)
        for position, field in enumerate(self.program.queue_fields()):
            packet.put(field, 0 if position else now_us)
        for field, position in self.program.queue_readings().items():
            reading = self.queues.get(port, OutputQueue())[position]
            packet.put(field, min(reading, (1 << self.program.bits(field)) - 1))

    def _run(
        self, pipeline: ControlFlow, name: str | None, packet: ParsedPacket, steps: _Steps
    ) -> Iterator[tuple[ParsedPacket, _Steps]]:
        """Run from a node to the pipeline's end, and yield each copy as it gets there."""
        while name is not None and not packet.exited:
            node = pipeline.nodes[name]
            if isinstance(node, Conditional):
                holds = bool(packet.evaluate(node.condition))
                name = node.true_next if holds else node.false_next
                if steps is not None:
                    steps.append(InterpreterStep(node.name, holds, (), None, dict(packet.values)))
                continue
            key = tuple(map(packet.key, node.keys))
            entry = self.look_up(node, key)
            if entry and node.fans_out:
                for call in entry.calls:
                    twin, own_steps = packet.copy(), None if steps is None else list(steps)
                    following = self._apply(node, key, replace(entry, calls=(call,)), twin, own_steps)
                    yield from self._run(pipeline, following, twin, own_steps)
                return
            name = self._apply(node, key, entry, packet, steps)
        yield packet, steps

    def look_up(self, table: Table, key: tuple[int, ...]) -> Entry | None:
        """The entry that a key hits."""
        rows = table.const_entries or self.entries.of(table.name).rows
        if isinstance(rows, IndexedRows):
            return rows.find(key)
        for entry in rows:
            if all(match.matches(value) for match, value in zip(entry.match, key, strict=True)):
                return entry
        return None

    def _apply(
        self, table: Table, key: tuple[int, ...], entry: Entry | None, packet: ParsedPacket, steps: _Steps
    ) -> str | None:
        """Run an entry's action, or the default one, and return the next node."""
        if entry is None:
            defaults = self.entries.of(table.name).defaults
            call = _selected(defaults, table, packet) if defaults else table.default
        elif not entry.calls:  # The row's group is empty, which makes a miss. The row is still counted.
            if table.direct_counter is not None:
                cell = state_id(entry.match, entry.priority, table.key_changes)
                self.state.count((table.direct_counter, cell), packet.counted_bytes())
            entry, call = None, table.default
        else:
            call = _selected(entry.calls, table, packet)
            has_state = table.direct_counter or table.direct_meter
            cell = state_id(entry.match, entry.priority, table.key_changes) if has_state else 0
            if table.direct_counter is not None:
                self.state.count((table.direct_counter, cell), packet.counted_bytes())
            if table.direct_meter:
                self.state.count((table.direct_meter.name, cell), packet.counted_bytes())
                packet.put(table.direct_meter.target, cell if table.direct_meter.gives_row_id else GREEN)
        if call:
            packet.run(table.action(call.action).body, call.arguments)
        if steps is not None:
            steps.append(
                InterpreterStep(table.name, entry is not None, key, call, dict(packet.values), entry)
            )
        return table.next_after(call.action if call else None, hit=entry is not None)


def _selected(calls: tuple[Call, ...], table: Table, packet: ParsedPacket) -> Call:
    return calls[packet.calculate(table.selector) % len(calls) if table.selector else 0]
