"""A segment as a switch holds it: code, banks of entries, and counters."""

import random
import time
from array import array
from collections.abc import Mapping
from dataclasses import dataclass
from mmap import mmap
from typing import NamedTuple

from tasuki.emulator.engine._native import LANES, WORKSPACE_BYTES, Machine, MachineCode
from tasuki.emulator.engine.bytecode import FIRST_CONSTANT, NO_PORT
from tasuki.emulator.engine.codegen.program import Compiled, compile_program
from tasuki.emulator.engine.codegen.statements import Region
from tasuki.emulator.engine.direct import DirectCounter
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, Cells, Counters, Counts, wrapping, zeroed
from tasuki.emulator.engine.tables import lay_out, rows_of
from tasuki.errors import InputError
from tasuki.p4 import Array, Entries, Program, row_id


class Result(NamedTuple):
    """`port` is None where the program dropped the packet. `frame` includes its carried bytes."""

    port: int | None
    frame: bytes
    carried_bytes: int


@dataclass(frozen=True, slots=True)
class Runner:
    """A segment with one bank and its registers. It keeps `bank` alive, so that its hits are counted."""

    machine: Machine
    bank: "Bank | None" = None

    def process(self, port: int, frame: bytes, now_us: int | None = None) -> Result:
        """Timestamps are those of the monotonic clock, unless `now_us` is given."""
        now_us = time.monotonic_ns() // 1000 if now_us is None else now_us
        out_port, out, carried_bytes = self.machine.process(port, frame, now_us)
        return Result(None, b"", 0) if out_port == NO_PORT else Result(out_port, out, carried_bytes)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Bank:
    """One version of a segment's entries. `direct` counts the hits of each row, by table."""

    words: mmap
    direct: Mapping[str, Counters]


@dataclass(frozen=True, slots=True)
class SegmentImage:
    """All that it takes to run a program, without the program. `direct` names each table's counter."""

    compiled: Compiled
    arrays: Mapping[str, Array]
    direct: Mapping[str, str]


@dataclass(frozen=True, slots=True)
class BankImage:
    """`cells` has the `row_id` of each row, for each table that has a direct counter."""

    words: "array[int]"
    cells: Mapping[str, "array[int]"]


class Compiler:
    """Makes the images of one program. They can be sent to another process."""

    def __init__(self, program: Program) -> None:
        compiled, self._plans = compile_program(program)
        self._counted = [plan.table for plan in self._plans if plan.table.direct_counter is not None]
        direct = {table.name: str(table.direct_counter) for table in self._counted}
        self.image = SegmentImage(compiled, program.arrays, direct)

    def bank_image(self, entries: Entries) -> BankImage:
        cells = {}
        for table in self._counted:
            cells[table.name] = array("Q", [row_id(r.match, r.priority) for r in rows_of(table, entries)])
        return BankImage(lay_out(self._plans, entries), cells)


class RunningSegment:
    """Making one and `add_bank` touch nothing that packets use, so they may run in another thread.

    Its runners execute bytecode until `machine_code` is installed, which any thread may do at any time.
    """

    def __init__(self, image: SegmentImage) -> None:
        self.image = image
        self.machine_code = MachineCode()
        arrays = image.arrays.values()
        self._counters = {a.name: Counters(a.size) for a in arrays if a.kind == "counter"}
        self._own_cells = self.new_cells()
        self._direct = {counter: DirectCounter() for counter in image.direct.values()}

    def new_cells(self) -> dict[str, Cells]:
        """Returns empty cells for each of its register arrays."""
        return {a.name: Cells(a.bits, a.size) for a in self.image.arrays.values() if a.kind == "register"}

    def add_bank(self, image: BankImage) -> Bank:
        direct = {table: Counters(len(rows)) for table, rows in image.cells.items()}
        bank = Bank(wrapping(image.words), direct)
        for table, counter in self.image.direct.items():
            self._direct[counter].add_bank(bank, image.cells[table], direct[table])
        return bank

    def bind(self, bank: Bank, registers: Mapping[str, Cells] | None = None) -> Runner:
        """Register arrays that are not named use cells of the segment's own."""
        compiled, cells = self.image.compiled, self._own_cells | dict(registers or {})
        for name, own in self._own_cells.items():
            if (cells[name].width_bits, cells[name].size) != (own.width_bits, own.size):
                raise InputError(f"Register {name!r} needs {own.size} cells of {own.width_bits} bits.")
        workspace = zeroed(WORKSPACE_BYTES // WORD_BYTES)
        workspace.seek(FIRST_CONSTANT * LANES * WORD_BYTES)
        workspace.write(compiled.constants)
        regions = tuple(self._buffer(region, bank, cells) for region in compiled.regions)
        seed = random.getrandbits(WORD_BITS)
        return Runner(
            Machine(
                compiled.code,
                compiled.zones,
                workspace,
                compiled.variable_count,
                bank.words,
                compiled.shapes,
                regions,
                compiled.escapes,
                seed,
                self.machine_code,
            ),
            bank,
        )

    def counters(self) -> dict[str, Counts]:
        """The (packets, bytes) of every cell that has counted, by array.

        A direct counter has a cell for each `row_id`, whichever banks hold it.
        """
        arrays = self._counters | self._direct
        return {name: counts for name, held in arrays.items() if (counts := held.nonzero())}

    def _buffer(self, region: Region, bank: Bank, cells: Mapping[str, Cells]) -> mmap:
        match region.kind:
            case "values":
                return cells[region.name].values
            case "marks":
                return cells[region.name].marks
            case "counter":
                return self._counters[region.name].values
            case "direct":
                return bank.direct[region.name].values


class Segment(RunningSegment):
    """One that is compiled in the process that runs it."""

    def __init__(self, program: Program) -> None:
        self.program = program
        self._compiler = Compiler(program)
        super().__init__(self._compiler.image)

    def load_bank(self, entries: Entries) -> Bank:
        return self.add_bank(self._compiler.bank_image(entries))
