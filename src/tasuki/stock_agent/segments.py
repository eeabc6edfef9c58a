"""A segment's registers, counters and digests, copied between the switch's memory and the engine's.

The engine runs no packet here. It keeps the state in the form in which hand-overs, reports and queries want
it, so none of those knows that the switch is a stock one.
"""

from collections import deque
from collections.abc import Iterator, Mapping

from tasuki import p4
from tasuki.emulator import engine
from tasuki.emulator.engine.direct import RowCounters
from tasuki.stock.memory import COUNT_BITS, DIGEST_RECORDS, MemoryRegion
from tasuki.stock.rows import TableRoom
from tasuki.stock.slots import SegmentSlot
from tasuki.stock_agent.switch import DrivenSwitch


class Image:
    """The contents of the switch's memory, as the agent last read or wrote them."""

    def __init__(self, switch: DrivenSwitch) -> None:
        self._switch = switch
        self._words: dict[int, int] = {}

    def changes(self, region: MemoryRegion, cells: int | None = None) -> Iterator[tuple[int, int, int]]:
        """Read a region, or its first cells. Yield each cell that has changed, its old value and its new."""
        for at, word in self._switch.read(region.words(cells)).items():
            before, self._words[at] = self._words.get(at, 0), word
            for index in region.changed(at, before, word):
                yield index, region.cell(before, index), region.cell(word, index)

    def store(self, region: MemoryRegion, cells: Mapping[int, int]) -> None:
        """Give a region these cells, and 0 in the others. Only the words that differ are written."""
        for at, word in region.packed(cells).items():
            if word != self._words.get(at, 0):
                self._switch.store(at, word)
                self._words[at] = word


class StockSegment:
    """`row_counters` says where the engine counts each cell of a table's direct counter.

    All its replicas' rows reach the switch through one queue. So a number that one replica has given back may
    be taken at once by another, whose rows then follow the deletions.
    """

    def __init__(self, switch: DrivenSwitch, slot: SegmentSlot, running: engine.RunningSegment) -> None:
        self.slot = slot
        self.rooms = {name: TableRoom(table) for name, table in slot.tables.items()}
        self.row_counters: dict[str, dict[int, tuple[RowCounters, int]]] = {name: {} for name in slot.tables}
        self._switch, self._engine, self._image = switch, running, Image(switch)
        self._epoch: int | None = None
        self._unwritten: deque[Iterator[None]] = deque()
        self.is_loaded = True

    def unload(self) -> None:
        """To be called before the switch is reprogrammed. Its tables' names then belong to other segments."""
        self.is_loaded = False
        self._unwritten.clear()

    def queue(self, writes: Iterator[None]) -> None:
        self._unwritten.append(writes)

    def write_queued(self) -> Iterator[None]:
        """Make the writes that are queued by now, with a pause after each. Several callers may take turns."""
        last = self._unwritten[-1] if self._unwritten else None
        while last in self._unwritten:
            try:
                next(self._unwritten[0])
            except StopIteration:
                self._unwritten.popleft()
            else:
                yield

    def fetch_cells(self, register: str, cells: engine.Cells) -> bool:
        """Give the cells the packets' writes, and say whether there were any."""
        changes = self._image.changes(self.slot.arrays[register])
        if records := [cells.records_for((index,), value) for index, _, value in changes]:
            cells.apply(b"".join(records))
            cells.writes += len(records)
        return bool(records)

    def store_cells(self, register: str, cells: engine.Cells) -> None:
        """No packet may be using the register, unless the cells are as they were last fetched."""
        self._image.store(self.slot.arrays[register], cells.nonzero())

    def count_in(self, epoch: int) -> None:
        if epoch != self._epoch:
            self.fetch_counts()
            self._epoch = epoch

    def fetch_counts(self) -> None:
        if self._epoch is None:
            return
        for name, array in self.slot.names.segment.arrays.items():
            if array.kind == "counter" and not p4.is_added(name):
                words = self._engine.counter_words(array, self._epoch)
                for index, before, after in self._image.changes(self.slot.arrays[name]):
                    _add(words, index, after - before)
        self.fetch_row_counts()

    def fetch_row_counts(self) -> None:
        for name, table in self.slot.tables.items():
            if table.counts:
                for cell, before, after in self._image.changes(table.counts, self.rooms[name].cells.end):
                    counters, slot = self.row_counters[name][cell]
                    _add(counters.values, slot, after - before)

    def fetch_digests(self) -> None:
        """A record is laid out alike in the switch's ring and in the engine's."""
        for name, (made, records) in self.slot.digests.items():
            ring, size_bytes = self._engine.digests[name], records.bits // 8
            for _, before, after in self._image.changes(made):
                places = [number % DIGEST_RECORDS for number in range(before, after)[-DIGEST_RECORDS:]]
                words = self._switch.read(set(map(records.word_of, places)))
                newest = (records.cell(words[records.word_of(place)], place) for place in places)
                ring.copy_in([each.to_bytes(size_bytes, "little") for each in newest], made=after)


def _add(words: memoryview, index: int, amount: int) -> None:
    octets, packets = divmod(amount, 1 << COUNT_BITS)
    words[2 * index] += packets
    words[2 * index + 1] += octets
