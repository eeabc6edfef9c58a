"""Lets a node's packet counts and counters outlive its process, so that its next process can report them.

They are made in a file in the machine's memory, so keeping them takes no step that a crash could cut short.
It is a `SharedFile`, which outlives every process. The supervisor holds it too, since it has no name where
shared memory is scarce. A process that is terminated writes its counts to its disk instead. Such a file is
final, and so stays true however old the disk is.

What finds no room in shared memory is counted in a *spare* file with no name, which only the supervisor
holds. A process that then finds the first file alone reports none of that boot's counts, and not just some.

Each count errs low at a crash: a packet counts as entered before it is sent on, and as delivered after it
has been sent. The packets of a send that was cut short are of unknown fate.
"""

import contextlib
import os
import time
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain, islice
from pathlib import Path
from typing import cast

import msgspec

from tasuki.emulator.device.left_file import LeftFile
from tasuki.emulator.engine.kept_counters import CounterMemory, Counts, KeptCells, add_region_to
from tasuki.emulator.engine.kept_memory import WORD_BYTES, KeptMemory, Label, Region, regions_in
from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.node import UNKNOWN_FATE, LastCounts
from tasuki.forwarding.packets import PacketEvent
from tasuki.system.shared_files import SharedFile, has_room_for_counts
from tasuki.wire.directory import Address
from tasuki.wire.socket_keeper import share_file, take_file

_MOST_BOOTS = 32
_OFFER_EVERY_S = 5.0
_OTHER_VNIS = 1 << 24
# The words of a deployment's row, behind one for each `PacketEvent`. As in native/loop.h.
_DELIVERING, _DELIVERED, _ROW_WORDS = range(PacketEvent.ARRIVED, PacketEvent.ARRIVED + 3)
# The words of the region that names the boot.
_PIPELINE, _MOVES, _USES_THE_SPARE, _BOOT_WORDS = range(4)


class _KeptCounter(CounterMemory):
    is_kept = True

    def __init__(
        self,
        region: Callable[[Label, int], Region],
        label: Label,
        boot: Region,
        made: weakref.WeakSet[Region],
    ) -> None:
        self._region, self._label, self._boot, self._made = region, label, boot, made

    def for_cells(self, cells: range) -> Region:
        return self._note(self._region((*self._label, cells.start), 2 * len(cells)))

    def for_slots(self, count: int) -> Region:
        return self._note(self._region((*self._label, None), 3 * count))

    def _note(self, region: Region) -> Region:
        self._made.add(region)
        return region

    @contextlib.contextmanager
    def moving(self) -> Iterator[None]:
        self._boot.words[_MOVES] += 1
        yield
        self._boot.words[_MOVES] -= 1


class LastingCounts(KeptCounts):
    """`inherited` has the last counts of earlier boots, oldest first, until the leader has them."""

    def __init__(self, node: str, boot: str, machine: Address | None, disk: Path | None = None) -> None:
        self._file, name = LeftFile(disk, "counts"), f"{node}'s counts"
        self._shared = SharedFile(disk, "counts") if disk else None
        names = name, f"{node}'s spare counts"
        held, spare = (take_file(machine, each) if machine else None for each in names)
        if held is None and self._shared:
            held = self._shared.open()
        self.inherited = (_take(held, spare) or _decoded(self._file.read()))[-_MOST_BOOTS:]
        self._memory, self._spare = KeptMemory(draft := self._draft()), KeptMemory()
        self._boot = self._memory.region(("boot", boot), _BOOT_WORDS)
        self._spare_name = self._spare.region(("spare of", boot), 1)
        self._bequest = self._keep_inherited() if self.inherited else None
        if self._shared and draft is not None:
            with contextlib.suppress(OSError):  # Only now, or a crash would lose what it has inherited.
                self._shared.publish()
        self._owners: dict[int, str] = {}
        self._rows: dict[str, Region] = {}
        self._others = defaultdict[str, dict[str, Region]](dict)
        self._counters = weakref.WeakSet[Region]()
        self._strays = KeptCells(_KeptCounter(self._region, ("strays",), self._boot, weakref.WeakSet()))
        self._machine, self._names, self._offer_again_s = machine, names, 0.0
        self.offer()

    def _draft(self) -> int | None:
        if self._shared:
            with contextlib.suppress(OSError):
                if has_room_for_counts():
                    return self._shared.draft()
            self._shared.remove()
        return None

    def _region(self, label: Label, word_count: int) -> Region:
        try:
            return self._memory.region(label, word_count)
        except OSError:
            self._boot.words[_USES_THE_SPARE] = 1
            return self._spare.region(label, word_count)

    def offer(self) -> None:
        """To be called often. A supervisor listens late, and after an upgrade it has no files."""
        if self._machine and (now_s := time.monotonic()) >= self._offer_again_s:
            with contextlib.suppress(OSError):
                for name, memory in zip(self._names, (self._memory, self._spare), strict=True):
                    share_file(self._machine, name, memory.descriptor)
                self._offer_again_s = now_s + _OFFER_EVERY_S

    def _keep_inherited(self) -> Region:
        encoded = msgspec.msgpack.encode(self.inherited)
        region = self._region(("inherited", len(encoded)), len(encoded) // WORD_BYTES + 1)
        region.words.cast("B")[: len(encoded)] = encoded
        return region

    def forget_inherited(self) -> None:
        """Call this with a config. The leader sends none before it has stored the earlier boots' counts."""
        self._file.remove()
        self.inherited, self._bequest = (), None

    def leave_on_disk(self) -> None:
        """The caller holds the node's turn, and ends the process within it."""
        self._file.write(msgspec.msgpack.encode(self.read()))
        if self._shared:
            self._shared.remove()

    def read(self) -> tuple[LastCounts, ...]:
        """Return what the next process would inherit if this one ended now."""
        return _recover(self._memory.descriptor, self._spare.descriptor)

    # Counters

    def counter(self, pipeline: int, segment: str, name: str) -> CounterMemory:
        self._boot.words[_PIPELINE] = pipeline
        return _KeptCounter(self._region, ("counter", segment, name), self._boot, self._counters)

    def end_pipeline(self) -> None:
        self._boot.words[_PIPELINE] = 0
        while self._counters:
            self._counters.pop().disown()

    # Packets

    def assign(self, tags: Iterable[int], deployment: str) -> None:
        self._owners.update(dict.fromkeys(tags, deployment))

    def release(self, tags: Iterable[int]) -> None:
        for tag in tags:
            self._owners.pop(tag, None)

    def row(self, tag: int) -> memoryview:
        return self._row_of(self._owners.get(tag, NO_DEPLOYMENT))

    def _row_of(self, deployment: str) -> memoryview:
        if deployment not in self._rows:
            self._rows[deployment] = self._region(("row", deployment), _ROW_WORDS)
        return self._rows[deployment].words

    def add(self, deployment: str, reason: str, packets: int) -> None:
        if reason not in (regions := self._others[deployment]):
            regions[reason] = self._region(("count", deployment, reason), 1)
        _signed(regions[reason])[0] += packets

    def add_strays(self, vni: int | None, packets: int) -> None:
        self._strays.add(_OTHER_VNIS if vni is None else vni, packets, 0)

    @contextlib.contextmanager
    def delivering(self, deployment: str, packets: int) -> Iterator[None]:
        row = self._row_of(deployment)
        row[_DELIVERING] += packets
        yield
        row[_DELIVERED] += packets

    def forget(self, deployment: str) -> None:
        self._rows.pop(deployment, None)
        self._others.pop(deployment, None)


def _signed(region: Region) -> memoryview:
    return region.words.cast("B").cast("q")


def _take(descriptor: int | None, spare: int | None) -> tuple[LastCounts, ...]:
    try:
        return () if descriptor is None else _recover(descriptor, spare)
    finally:
        for each in {descriptor, spare} - {None}:
            os.close(cast(int, each))


def _decoded(encoded: bytes | None) -> tuple[LastCounts, ...]:
    return msgspec.msgpack.decode(encoded, type=tuple[LastCounts, ...]) if encoded else ()


def _kept_regions(descriptor: int, spare: int | None) -> Iterator[tuple[Label, Region]]:
    """Yield a boot's regions. If some are missing, yield only what it had inherited."""
    regions = regions_in(descriptor)
    for label, boot in islice(regions, 1):
        if not any(boot.words[_USES_THE_SPARE:]):
            yield from chain([(label, boot)], regions)
        elif spare is not None and next(regions_in(spare), (None,))[0] == ("spare of", label[1]):
            yield from chain([(label, boot)], regions, regions_in(spare))
        else:
            yield from (each for each in regions if each[0][0] == "inherited")


def _recover(descriptor: int, spare: int | None) -> tuple[LastCounts, ...]:
    earlier: tuple[LastCounts, ...] = ()
    boot, pipeline, strays = "", 0, Counts()
    counts = defaultdict[str, Counter[str]](Counter)
    counters = defaultdict[str, defaultdict[str, Counts]](partial(defaultdict, dict))
    for label, region in _kept_regions(descriptor, spare):
        match label:
            case "boot", str(boot):
                pipeline = 0 if region.words[_MOVES] else region.words[_PIPELINE]
            case "inherited", size_bytes:
                encoded = region.words.cast("B")[:size_bytes]
                earlier = _decoded(bytes(encoded))
            case "row", deployment:
                counts[deployment].update(_named(region.words))
            case "count", deployment, reason:
                counts[deployment][reason] += _signed(region)[0]
            case "strays", _:
                add_region_to(strays, region, None)
            case "counter", segment, name, first_cell if pipeline:
                add_region_to(counters[segment][name], region, first_cell)
    own = LastCounts(
        boot,
        {deployment: dict(+each) for deployment, each in counts.items() if +each},
        {vni: packets for vni, (packets, _) in strays.items()},
        pipeline,
        {
            segment: {name: cells for name, cells in each.items() if cells}
            for segment, each in counters.items()
        },
    )
    return (*earlier, own) if boot else earlier


def _named(row: memoryview) -> dict[str, int]:
    in_doubt = row[_DELIVERING] - row[_DELIVERED]
    counts = {PacketEvent(event).name.lower(): packets for event, packets in enumerate(row[:_DELIVERING])}
    return counts | {"delivered": row[_DELIVERED], "switch_failure": in_doubt, UNKNOWN_FATE: in_doubt}
