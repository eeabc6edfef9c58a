"""Code for a whole program, in the steps that `tasuki.p4.program` lists."""

import dataclasses
import sys
from array import array
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from tasuki import p4
from tasuki.emulator.engine.bytecode import (
    CARRIED,
    LENGTH,
    LIMIT,
    MAX_PACKET_INSTRUCTIONS,
    NO_PORT,
    NOW,
    PORT,
    Assembler,
    Escape,
    Label,
    Opcode,
)
from tasuki.emulator.engine.codegen.forks import ForkEmitter
from tasuki.emulator.engine.codegen.parser import ParserCode
from tasuki.emulator.engine.codegen.statements import GREEN, BoundBuffer, Statements
from tasuki.emulator.engine.codegen.values import Number, Value, apply, as_signed, in_number, in_words
from tasuki.emulator.engine.direct import RowCounters
from tasuki.emulator.engine.keys import KeyLayout
from tasuki.emulator.engine.memory import WORD_BITS, words_for
from tasuki.emulator.engine.row_format import Argument, RowFormat, TableWidths, arguments_of
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.p4.limits import MAX_EXPRESSION_DEPTH
from tasuki.p4.work import dearest_by

QUEUES = BoundBuffer("queues", "")
"""The words of an `p4.OutputQueue` for each port. The caller fills them in for its own ports before a run."""
QUEUE_WORDS = len(p4.OutputQueue._fields)
_CALLS_FOR_AN_OPERATOR = 32


@dataclass(frozen=True, slots=True)
class CompiledProgram:
    """A program's bytecode. Shapes, regions and escapes are in the order by which the code numbers them."""

    code: "array[int]"
    zones: "array[int]"
    constants: "array[int]"
    variable_count: int
    varbits: tuple[range, ...]
    shapes: tuple[TableWidths, ...]
    regions: tuple[BoundBuffer, ...]
    escapes: tuple[Escape, ...]
    fork_words: int = 0
    digest_widths: Mapping[str, tuple[int, ...]] = dataclasses.field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class _Sequel:
    """All that follows a lookup. Outcomes with equal sequels share their code, and need no jump."""

    counted: bool
    arguments: tuple[Argument, ...]
    body: tuple[p4.Statement, ...]
    next: str | None


def compile_program(
    program: p4.Program, *, is_on_trial: bool = False
) -> tuple[CompiledProgram, tuple[RowFormat, ...]]:
    """Returns the code, and what it expects of each table that it looks up.

    A program that `is_on_trial` is held to `MAX_PACKET_INSTRUCTIONS`. A switch runs what has been
    acknowledged.
    """
    # The deepest expression that may be loaded must compile, however deep the caller's stack is already.
    usual_depth = sys.getrecursionlimit()
    sys.setrecursionlimit(usual_depth + _CALLS_FOR_AN_OPERATOR * MAX_EXPRESSION_DEPTH)
    try:
        return _ProgramCode(
            program, Assembler(MAX_PACKET_INSTRUCTIONS) if is_on_trial else Assembler()
        ).emit()
    finally:
        sys.setrecursionlimit(usual_depth)


class _ProgramCode:
    def __init__(self, program: p4.Program, code: Assembler) -> None:
        self._program = program
        self._out = Statements(program, code)
        self._code, self._storage, self._arithmetic = self._out.code, self._out.storage, self._out.arithmetic
        self._tables: list[RowFormat] = []
        self._dropped = Label()
        self._parser = ParserCode(self._out)
        self._efforts: dict[str, int] = {}
        self._effort_between_nodes = 0
        self._forks = ForkEmitter(self._out, sum(table.fans_out for table in program.tables().values()))

    def emit(self) -> tuple[CompiledProgram, tuple[RowFormat, ...]]:
        code = self._code
        self._forks.resume_if_waiting()
        self._arrive()
        self._pipeline(self._program.ingress)
        self._queue()
        self._pipeline(self._program.egress)
        self._leave()
        code.emit(Opcode.END)
        code.place(self._dropped)
        code.move(PORT, code.constant(NO_PORT))
        code.emit(Opcode.END)
        dearest_way = dearest_by(self._program, states=self._parser.efforts, nodes=self._efforts)
        code.check_effort(dearest_way + self._effort_between_nodes + code.take_effort())
        compiled = CompiledProgram(
            code.finish(),
            code.zones(),
            code.constants,
            code.variable_count,
            tuple(code.varbits),
            tuple(form.shape for form in self._tables),
            tuple(self._out.regions),
            tuple(code.escapes),
            self._forks.words,
            self._out.digest_widths,
        )
        return compiled, tuple(self._tables)

    def _arrive(self) -> None:
        out = self._out
        out.put(p4.INGRESS_PORT, in_words(PORT))
        out.put(p4.PACKET_LENGTH, in_words(LENGTH))
        out.put_intrinsic(p4.ARRIVAL_TIME, in_words(NOW))
        error = self._parser.emit()
        wrong = self._storage.variable(1)
        for checksum in self._program.checksums:
            if checksum.verify:
                applies = apply(
                    "and", self._storage.is_valid(checksum.target.header), out.value(checksum.condition)
                )
                with out.only_if(applies):
                    differs = apply(
                        "!=", out.hashes.calculate(checksum.calculation), out.value(checksum.target)
                    )
                    self._arithmetic.assign(wrong, apply("|", wrong, differs))
        out.put_intrinsic(p4.PARSER_ERROR, error)
        out.put_intrinsic(p4.CHECKSUM_ERROR, wrong)

    def _queue(self) -> None:
        out, port = self._out, in_words(PORT)
        self._arithmetic.assign(port, self._storage.unsigned(p4.EGRESS_SPEC))
        self._arithmetic.jump_unless(apply("!=", port, p4.DROP_PORT), self._dropped)
        for name in (p4.MCAST_GRP, p4.PRIORITY):
            if field := self._program.intrinsic(name):
                self._arithmetic.jump_unless(apply("==", out.value(field), 0), self._dropped)
        self._arithmetic.assign(out.exited, Number(0))
        out.put(p4.INSTANCE_TYPE, Number(0))
        out.put(p4.EGRESS_PORT, port)
        out.put(p4.EGRESS_SPEC, Number(p4.DROP_PORT + 1))
        out.put(p4.PACKET_LENGTH, apply("+", in_words(LENGTH), as_signed(out.growth_bytes, WORD_BITS)))
        out.put_intrinsic(p4.EGRESS_TIME, in_words(NOW))
        for position, field in enumerate(self._program.queue_fields()):
            out.put(field, Number(0) if position else in_words(NOW))
        self._read_queue()

    def _read_queue(self) -> None:
        """A program that reads no queue gets no code for it, and no region that would have to be filled."""
        program, code, out = self._program, self._code, self._out
        readings, read = program.queue_readings(), p4.read_after_queueing(program)
        for target in sorted(readings.keys() & read):
            address = apply("+", apply("*", in_words(PORT), QUEUE_WORDS), readings[target])
            with out.only_if(apply("<", in_words(PORT), p4.DROP_PORT)):
                slot = code.emit(
                    Opcode.LOAD, code.variables(), self._arithmetic.window(address), out.region(QUEUES)
                )
                out.put(target, apply("usat_cast", in_words(slot), program.bits(target)))

    def _leave(self) -> None:
        out, carried = self._out, in_words(CARRIED)
        self._arithmetic.jump_unless(
            apply("!=", self._storage.unsigned(p4.EGRESS_SPEC), p4.DROP_PORT), self._dropped
        )
        for checksum in self._program.checksums:
            if checksum.update:
                with out.only_if(out.value(checksum.condition)):
                    out.put(checksum.target, out.hashes.calculate(checksum.calculation))
        for name in self._program.deparser:
            header = self._storage.header(name)
            with out.only_if(self._storage.is_valid(name)):
                for span in header.spans:
                    self._code.emit(Opcode.PUT, 0, span.slots.start, self._arithmetic.window(span.length))
                if name.startswith((CARRIED_HEADER_PREFIX, p4.INCOMING_ENVELOPE, p4.OUTGOING_ENVELOPE)):
                    self._arithmetic.assign(carried, apply("+", carried, header.length_bytes))
                if name.startswith(p4.OUTGOING_ENVELOPE):
                    self._arithmetic.assign(in_words(PORT), Number(p4.PASS_PORT))
        self._code.emit(Opcode.PUT_PAYLOAD, b=LIMIT)

    def _pipeline(self, pipeline: p4.ControlFlow) -> None:
        labels = {name: Label() for name in (*pipeline.nodes, None)}
        self._arithmetic.jump_unless(apply("==", self._out.exited, 0), labels[None])
        self._code.jump(labels[pipeline.start])
        self._effort_between_nodes += self._code.take_effort()
        for name, node in pipeline.nodes.items():
            self._code.place(labels[name])
            if isinstance(node, p4.Conditional):
                self._arithmetic.jump_unless(self._out.value(node.condition), labels[node.false_next])
                self._code.jump(labels[node.true_next])
            else:
                self._table(node, labels)
            self._efforts[name] = self._code.take_effort()
        self._code.place(labels[None])

    def _table(self, table: p4.Table, labels: dict[str | None, Label]) -> None:
        sequels: dict[_Sequel, int] = {}
        branches = {outcome: sequels.setdefault(sequel, len(sequels)) for outcome, sequel in _sequels(table)}
        dispatches = len(sequels) > 1
        call_words = dispatches + max(sum(words_for(a.bits) for a in sequel.arguments) for sequel in sequels)
        widths = [self._storage.stored(key.field).bits for key in table.keys]
        layout = KeyLayout.of(widths, [key.kind for key in table.keys])
        form = RowFormat.of(table, layout, branches, call_words)
        data = self._code.arguments(max(layout.words, 1 + form.shape.data_words, 1 + call_words))
        call = data[table.direct_counter is not None :]
        if form.shape.data_words:
            self._assemble_key(table, layout, data.start)
            self._code.emit(Opcode.LOOKUP, data.start, 0, len(self._tables))
            self._tables.append(form)
        self._arithmetic.forget()
        if table.direct_meter and form.has_row_id:
            row_id = in_words(data[form.shape.data_words - 1])
            with self._out.only_if(row_id):
                self._out.put(table.direct_meter.target, row_id)
        if table.fans_out:
            self._fetch_call(self._forks.choose_call(call[0], call[1], call_words), call, call_words)
        elif table.selector:
            self._select_member(table.selector, call, call_words)
        starts = [Label() for _ in sequels]
        if dispatches:
            self._code.emit(Opcode.SKIP, 0, call[0], len(starts) - 1)
            for label in starts:
                self._code.jump(label)
        for sequel, label in self._code.only_one_of(zip(sequels, starts, strict=True)):
            self._code.place(label)
            if sequel.counted:
                self._count_hit(table, in_words(data.start))
            elif table.selector and table.direct_counter is not None:  # The row of an empty group counts too.
                with self._out.only_if(apply("!=", in_words(data.start), RowCounters.NO_SLOT)):
                    self._out.count(BoundBuffer("direct", table.name), in_words(data.start))
            self._action(sequel, call[dispatches])
            if any(isinstance(statement, p4.Exit) for statement in p4.flatten(sequel.body)):
                self._arithmetic.jump_unless(apply("==", self._out.exited, 0), labels[None])
            self._code.jump(labels[sequel.next])

    def _assemble_key(self, table: p4.Table, layout: KeyLayout, first_slot: int) -> None:
        """A field of an invalid header is matched as 0."""
        for key, place in sorted(zip(table.keys, layout.fields, strict=True), key=lambda each: each[1]):
            value: Value = self._storage.stored(key.field)
            if key.field.name != p4.VALID:
                ones_if_valid = apply("-", 0, self._storage.is_valid(key.field.header))
                value = apply("&", value, ones_if_valid)
            if key.mask is not None:
                value = apply("&", value, key.mask)
            bits = max(1, place.bits) if place.is_range else place.bits
            self._arithmetic.assign(in_number(first_slot, place.position, bits), value)

    def _select_member(self, selector: p4.Calculation, call: range, call_words: int) -> None:
        member = apply("%", self._out.hashes.calculate(selector), in_words(call[1]))
        address = self._arithmetic.window(apply("+", in_words(call[0]), apply("*", member, call_words)))
        self._fetch_call(self._code.move(self._code.temporaries(), address), call, call_words)

    def _fetch_call(self, address: int, call: range, call_words: int) -> None:
        for word in range(call_words):
            self._code.emit(Opcode.FETCH, call[word], address, word)
        self._arithmetic.forget()

    def _count_hit(self, table: p4.Table, row: Value) -> None:
        if table.direct_counter is not None:
            self._out.count(BoundBuffer("direct", table.name), row)
        if table.direct_meter and not table.direct_meter.gives_row_id:
            self._out.put(table.direct_meter.target, GREEN)

    def _action(self, sequel: _Sequel, first_argument: int) -> None:
        arguments = []
        for bits, signed in sequel.arguments:
            stored = in_words(first_argument, bits)
            arguments.append(as_signed(stored, bits) if signed else stored)
            first_argument += words_for(bits)
        self._out.arguments = arguments
        self._out.run(sequel.body)


def _sequels(table: p4.Table) -> Iterator[tuple[tuple[str | None, bool], _Sequel]]:
    counts = table.direct_counter is not None or table.direct_meter is not None
    arguments = arguments_of(table)
    for action in table.actions:
        for hit in (True, False) if table.keys or table.const_entries else (False,):
            following = table.next_after(action.name, hit=hit)
            yield (action.name, hit), _Sequel(counts and hit, arguments[action.name], action.body, following)
    if table.default is None:
        yield (None, False), _Sequel(False, (), (), table.next_after(None, hit=False))
