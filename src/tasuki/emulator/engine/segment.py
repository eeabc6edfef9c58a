"""A segment as a switch holds it: code, banks of entries, and counters."""

import contextlib
import random
from array import array
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from mmap import mmap
from typing import NamedTuple

from tasuki.emulator.engine._native import LANES, WORKSPACE_BYTES, Machine, MachineCode
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.emulator.engine.bytecode import FIRST_CONSTANT, NO_PORT
from tasuki.emulator.engine.cells import Cells
from tasuki.emulator.engine.codegen.forks import FORKS
from tasuki.emulator.engine.codegen.program import QUEUE_WORDS, QUEUES, CompiledProgram, compile_program
from tasuki.emulator.engine.codegen.statements import BoundBuffer
from tasuki.emulator.engine.digests import DigestRing
from tasuki.emulator.engine.direct import DirectCounter
from tasuki.emulator.engine.kept_counters import CounterMemory, Counts
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, CounterArray, wrapping, zeroed
from tasuki.emulator.engine.replica import Bank, Exclusive, Replica
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.emulator.engine.sandbox import Sandbox, cells_of
from tasuki.emulator.engine.tables import lay_out
from tasuki.forwarding.epochs import epoch_and_counter, in_epoch
from tasuki.forwarding.pages import DeclaredShape, RegisterCopy, presets_of
from tasuki.p4 import (
    BUCKETS_PREFIX,
    DROP_PORT,
    RATES_PREFIX,
    Array,
    Entries,
    OutputQueue,
    Program,
    is_added,
)
from tasuki.p4.digests import DigestConfig, digest_config_in
from tasuki.p4.metering.rates import cells_by_row
from tasuki.p4.program import DIGEST_PREFIX
from tasuki.p4runtime.hits import Hits
from tasuki.system.program_clock import PROGRAM_CLOCK


class Result(NamedTuple):
    """`port` is None where the program dropped the packet. `frame` includes its carried bytes."""

    port: int | None
    frame: bytes
    carried_bytes: int


@dataclass(eq=False, slots=True, weakref_slot=True)
class Runner:
    """A segment with one replica and its registers. `stamp` is the revision for a packet that has none.

    Only a runner whose segment reads a queue has `queue_words`.
    """

    machine: Machine
    replica: Replica
    registers: Mapping[str, tuple[Cells, DeclaredShape]]
    stamp: int = 0
    queue_words: memoryview | None = None

    @property
    def reads_queues(self) -> bool:
        return self.queue_words is not None

    def set_queue(self, port: int, queue: OutputQueue, /) -> None:
        if self.queue_words is not None and port < DROP_PORT:
            self.queue_words[port * QUEUE_WORDS : (port + 1) * QUEUE_WORDS] = array("Q", queue)

    def take_up_registers(self) -> None:
        for name, (cells, shape) in self.registers.items():
            if isinstance(cells, BucketCells):
                rates = RATES_PREFIX + name.removeprefix(BUCKETS_PREFIX)
                cells.move_to(self.replica.bucket_cells(rates), shape.size)
            cells.take_up(shape, self.replica.bank.presets.get(name, {}))

    def meet(self, revision: int, stamps: bool = True, /) -> int | None:
        return self.machine.meet(revision, stamps)

    def process(self, port: int, frame: bytes, now_us: int | None = None) -> Result:
        """Timestamps are those of the program clock, unless `now_us` is given."""
        now_us = PROGRAM_CLOCK.now_us() if now_us is None else now_us
        return _result(*self.machine.process(port, frame, now_us))

    @property
    def waiting_copies(self) -> int:
        return self.machine.waiting_copies

    def next_copy(self, frame: bytes, /) -> Result:
        return _result(*self.machine.next_copy(frame))


def _result(port: int, frame: bytes, carried_bytes: int) -> Result:
    return Result(None, b"", 0) if port == NO_PORT else Result(port, frame, carried_bytes)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class SegmentImage:
    """All that it takes to run a program, without the program. `direct` names each table's counter."""

    compiled: CompiledProgram
    arrays: Mapping[str, Array]
    direct: Mapping[str, str]
    formats: tuple[RowFormat, ...]


@dataclass(frozen=True, slots=True)
class BankImage:
    """A `Bank` that can be sent to another process."""

    words: "array[int]"
    ranks: Mapping[str, bytes]
    cells: Mapping[str, "array[int]"]
    presets: Mapping[str, Mapping[int, bytes]]
    bucket_cells: Mapping[str, Mapping[int, int]]
    digest_configs: Mapping[str, DigestConfig] = field(default_factory=dict)

    def bank_in(self, words: mmap, used_words: int) -> Bank:
        """Return the bank, given the `room_to_wrap` that its words have been put in."""
        tables = self.ranks, self.cells, self.presets, self.bucket_cells, self.digest_configs
        return Bank(words, used_words, *tables)


class Compiler:
    """Makes the images of one program. They can be sent to another process."""

    def __init__(self, program: Program, *, is_on_trial: bool = False) -> None:
        self._program, tables = program, program.tables()
        compiled, formats = compile_program(program, is_on_trial=is_on_trial)
        direct = {f.name: str(tables[f.name].direct_counter) for f in formats if f.has_counter}
        self.image = SegmentImage(compiled, program.arrays, direct, formats)

    def bank_image(self, entries: Entries) -> BankImage:
        return image_of_bank(self._program, self.image.formats, entries)


def image_of_bank(program: Program, formats: tuple[RowFormat, ...], entries: Entries) -> BankImage:
    """Lay entries out for the image of a program that has these `formats`."""
    presets = {name: presets_of(values) for name, values in entries.presets.items()}
    rates = (name for name in program.tables() if name.startswith(RATES_PREFIX))
    bucket_cells = {name: cells_by_row(entries.of(name).rows) for name in rates}
    digest_configs = {
        name: config
        for name in program.tables()
        if name.startswith(DIGEST_PREFIX)
        for row in entries.of(name).rows
        if (config := digest_config_in(row.calls))
    }
    return BankImage(*lay_out(formats, program.tables(), entries), presets, bucket_cells, digest_configs)


class RunningSegment:
    """Making one and `add_bank` touch nothing that packets use, so they may run in another thread.

    Its runners execute bytecode until `machine_code` is installed, which any thread may do at any time.
    """

    def __init__(self, image: SegmentImage, machine_code: MachineCode | None = None) -> None:
        self.image = image
        self.machine_code = machine_code or MachineCode()
        self._own_cells = self.new_cells()
        # Both kinds of counter are keyed by the name that a counter has in an epoch.
        self._counters: dict[str, CounterArray] = {}
        self._direct: dict[str, DirectCounter] = {}
        self.counter_memory: Callable[[str], CounterMemory] = lambda _: CounterMemory()
        """Says where a declared counter is to count, once a runner first needs it."""
        self.digests = {name: DigestRing(widths) for name, widths in image.compiled.digest_widths.items()}

    def restarted(self) -> "RunningSegment":
        """Returns a segment with the same code, and no cells, counts or digests."""
        return RunningSegment(self.image, self.machine_code)

    def new_cells(self) -> dict[str, Cells]:
        """Returns empty cells for each of its register arrays."""
        return {a.name: Cells(a.bits, a.size) for a in self.image.arrays.values() if a.kind == "register"}

    @staticmethod
    def add_bank(image: BankImage) -> Bank:
        return image.bank_in(wrapping(image.words), len(image.words))

    def replica(self, bank: Bank, exclusive: Exclusive = contextlib.nullcontext, epoch: int = 0) -> Replica:
        """Returns a bank that can be written to, with no writes yet. Its rows count in this epoch."""
        replica = Replica(bank, self.image.formats, exclusive)
        for table, counter in self.image.direct.items():
            if (name := in_epoch(counter, epoch)) not in self._direct:
                self._direct[name] = DirectCounter(self._memory_of(counter, epoch))
            self._direct[name].add_replica(replica, replica.counters[table])
        return replica

    def _memory_of(self, counter: str, epoch: int) -> CounterMemory:
        return CounterMemory() if is_added(counter) else self.counter_memory(in_epoch(counter, epoch))

    def bind(
        self,
        entries: Bank | Replica,
        registers: Mapping[str, Cells] | None = None,
        epoch: int = 0,
        signed: Container[str] = (),
        seed: int | None = None,
    ) -> Runner:
        """Returns a runner.

        Registers that are not given use the segment's own cells, and `signed` names the signed ones.

        New cells are taken up at once. Existing cells may still be in use, and wait for `take_up_registers`.
        """
        replica = self.replica(entries, epoch=epoch) if isinstance(entries, Bank) else entries
        compiled, cells = self.image.compiled, {}
        for name, own in self._own_cells.items():
            held, shape = (
                (registers or {}).get(name, own),
                DeclaredShape(own.width_bits, own.size, name in signed),
            )
            cells[name] = held, shape
            if held.is_new:
                held.take_up(shape, replica.bank.presets.get(name, {}))
        workspace = zeroed(WORKSPACE_BYTES // WORD_BYTES)
        workspace.seek(FIRST_CONSTANT * LANES * WORD_BYTES)
        workspace.write(compiled.constants)
        regions = tuple(self._buffer(region, replica, cells, epoch) for region in compiled.regions)
        seed = random.getrandbits(WORD_BITS) if seed is None else seed
        machine = Machine(
            compiled.code,
            compiled.zones,
            workspace,
            compiled.variable_count,
            replica.words,
            compiled.shapes,
            regions,
            compiled.escapes,
            seed,
            self.machine_code,
        )
        if FORKS in compiled.regions:
            machine.keep_copies_in(compiled.regions.index(FORKS))
        runner = Runner(machine, replica, cells)
        if QUEUES in compiled.regions:
            machine.read_queues_from(compiled.regions.index(QUEUES))
            runner.queue_words = memoryview(regions[compiled.regions.index(QUEUES)]).cast("Q")
        replica.attach(runner)
        return runner

    @property
    def has_counters(self) -> bool:
        indexed = (each.name for each in self.image.arrays.values() if each.kind == "counter")
        return not all(map(is_added, (*indexed, *self.image.direct.values())))

    def _declared(self) -> dict[str, CounterArray | DirectCounter]:
        every: dict[str, CounterArray | DirectCounter] = {**self._counters, **self._direct}
        return {name: held for name, held in every.items() if not is_added(epoch_and_counter(name)[1])}

    def drop_counts_before(self, epoch: int) -> None:
        """No runner may count in an earlier epoch any more."""
        for name in self._declared():
            if epoch_and_counter(name)[0] < epoch:
                self._counters.pop(name, None)
                self._direct.pop(name, None)

    def counters(self) -> dict[str, Counts]:
        """The (packets, bytes) of every cell that has counted, by the array's name in its epoch.

        A direct counter has a cell for each row, whichever banks hold it. Counters that the program does not
        declare are left out.
        """
        return {name: counts for name, held in self._declared().items() if (counts := held.nonzero())}

    def some_counters(self, wanted: Mapping[str, Iterable[int] | None]) -> dict[str, Counts]:
        """As `counters`, but only the `wanted` arrays, and only their listed cells (None means all)."""
        arrays, found = self._counters | self._direct, {}
        for name in wanted.keys() & arrays.keys():
            cells = wanted[name]
            found[name] = arrays[name].nonzero() if cells is None else arrays[name].nonzero_among(cells)
        return found

    def hits(self, counter: str, cells: Sequence[int], only_replica: int | None = None) -> Hits:
        return self._direct[counter].hits(cells, only_replica) if counter in self._direct else Hits()

    def close_replaced(self, cells: Mapping[str, Iterable[int]], revision: int) -> dict[str, Counts]:
        names = cells.keys() & self._direct.keys()
        return {name: self._direct[name].close_replaced(cells[name], revision) for name in names}

    def offer_cells(self, sweep: str) -> dict[str, list[int]]:
        declared = self._declared()
        return {name: counter.offer(sweep) for name, counter in self._direct.items() if name in declared}

    def forget_cells(self, sweep: str, cells: Mapping[str, Iterable[int]]) -> None:
        for name in cells.keys() & self._direct.keys():
            self._direct[name].forget(sweep, cells[name])

    def counter_words(self, counter: Array, epoch: int) -> memoryview:
        """Returns the packets and the bytes of each of a counter's cells."""
        if (name := in_epoch(counter.whole_name, epoch)) not in self._counters:
            self._counters[name] = CounterArray(self._memory_of(counter.whole_name, epoch))
        return self._counters[name].values(counter.cells)

    def _buffer(
        self,
        region: BoundBuffer,
        replica: Replica,
        cells: Mapping[str, tuple[Cells, DeclaredShape]],
        epoch: int,
    ) -> mmap | memoryview:
        match region.kind:
            case "values" | "marks":
                held, shape = cells[region.name]
                values, marks = held.buffers_for(shape)
                return values if region.kind == "values" else marks
            case "counter":
                return self.counter_words(self.image.arrays[region.name], epoch)
            case "forks":
                return zeroed(self.image.compiled.fork_words)
            case "digests":
                return self.digests[region.name].words
            case "queues":
                return zeroed(DROP_PORT * QUEUE_WORDS)
            case "direct":
                return replica.counters[region.name].values


class Segment(RunningSegment):
    """A segment with its program. Pickled, it keeps its code, and none of its cells or counts."""

    def __init__(self, program: Program, *, is_on_trial: bool = False) -> None:
        self.__setstate__((program, Compiler(program, is_on_trial=is_on_trial)))

    def __getstate__(self) -> tuple[Program, Compiler]:
        return self.program, self._compiler

    def __setstate__(self, state: tuple[Program, Compiler]) -> None:
        self.program, self._compiler = state
        super().__init__(self._compiler.image)

    def load_bank(self, entries: Entries) -> Bank:
        return self.add_bank(self._compiler.bank_image(entries))

    def sandbox(self, bank: Bank, registers: Mapping[str, RegisterCopy]) -> Sandbox:
        """Every sandbox draws the same random numbers, so that two versions can be compared."""
        cells = {name: cells_of(name, copy) for name, copy in registers.items()}
        replica = Replica(bank, self.image.formats, takes_writes=False)
        return Sandbox(self.bind(replica, cells, seed=1).machine, cells)
