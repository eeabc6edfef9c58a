"""The time a packet takes through one table, as the table fills: python -m benchmarks.packets.full_tables

The figure includes parsing, deparsing and the packet loop, which is about what a table of one row costs.
Half of the flows are made to match a row. *Even* traffic draws all flows alike, and *skewed* by Zipf's law.
The interpreter checks some answers. The digest covers every flow's, and must not change between versions.
"""

import argparse
import gc
import time
import zlib
from random import Random

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Runner, Segment
from tasuki.entries import (
    Catalog,
    Contents,
    ContentsView,
    Rejection,
    Schema,
    TableEntry,
    Transaction,
    Update,
    Verb,
)
from tasuki.forwarding.feeds import Feed, take_feed
from tasuki.forwarding.packets import GroupExit, Rule, record
from tasuki.writes.log import record_of
from tests.support.machine_code import machine_code_of
from tests.support.programs.full_tables import KINDS, full_table

MEASURED_S = 0.3
BATCH_PACKETS = 256
ROWS_INTERPRETED = 1_000_000


def load_bank(segment: Segment, entries: p4.Entries) -> tuple[Runner, float]:
    """Returns a runner and the seconds that it took, from rows in the form in which a switch gets them."""
    schema = Schema.of(segment.program)
    held = ContentsView(schema, Contents(Catalog.of(segment.program, schema, entries).base)).entries(
        schema.tables
    )
    started = time.process_time()
    return segment.bind(segment.load_bank(held)), time.process_time() - started


def write_rows(segment: Segment, entries: p4.Entries) -> tuple[Runner, float]:
    """As `load_bank`, but the bank is empty and a controller has inserted every row."""
    schema = Schema.of(segment.program)
    transaction = Transaction(Contents(Catalog.of(segment.program, schema, p4.Entries()).base))
    for order, row in enumerate(entries.of("table").rows):
        checked = schema.check(Update(Verb.INSERT, TableEntry("table", row.match, row.priority, row.calls)))
        if isinstance(checked, Rejection):
            raise SystemExit(f"A row was rejected: {checked}")
        transaction.apply(checked, schema, order)
    feed = Feed(0, 0, 0, 0, 1, (record_of(1, transaction.changes()),), 0, 1)
    runner, started = segment.bind(segment.load_bank(p4.Entries())), time.process_time()
    list(take_feed(feed, runner))
    runner.meet(1)
    return runner, time.process_time() - started


def time_ns(runner: Runner, frames: list[bytes]) -> float:
    loop = NativeLoop(48)
    loop.set_rule(0, Rule(frozenset({0}), {0: GroupExit(1, 0)}, runner))
    records = [record(0, frame) for frame in frames]
    batches = [b"".join(records[at : at + BATCH_PACKETS]) for at in range(0, len(records), BATCH_PACKETS)]
    started, packets = time.process_time(), 0
    while (used_s := time.process_time() - started) < MEASURED_S:
        for batch in batches:
            loop.process(0, batch)
            loop.take()
        packets += len(frames)
    return used_s / packets * 1e9


def measure(kind: str, size: int, *, flows: int, written: bool) -> str:
    program, entries, frames = full_table(kind, size, Random(1), frame_count=flows)
    segment, interpreter = Segment(program), p4.Interpreter(program, entries)
    runner, load_s = (write_rows if written else load_bank)(segment, entries)
    segment.machine_code.install(machine_code_of(segment))
    outputs = [runner.process(1, frame).frame for frame in frames]
    for frame, output in zip(frames[: 2 + ROWS_INTERPRETED // max(size, 1000)], outputs, strict=False):
        if interpreter.process(1, frame).frame != output:
            raise SystemExit(f"The {kind} table of {size} rows gave a wrong answer.")
    even = time_ns(runner, frames)
    skewed = time_ns(runner, Random(2).choices(frames, [1 / rank for rank in range(1, flows + 1)], k=flows))
    return (
        f"{kind:<8}{len(entries.of('table').rows):>10,} rows: even {even:>6.0f} ns, skewed {skewed:>6.0f} ns,"
        f" load {load_s * 1e3:>6.0f} ms, digest {zlib.crc32(b''.join(outputs)):08x}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", choices=KINDS, nargs="+", default=list(KINDS))
    parser.add_argument("--sizes", type=int, nargs="+", default=[1, 8, 1000, 100_000])
    parser.add_argument("--flows", type=int, default=1 << 18)
    parser.add_argument("--written", action="store_true", help="insert the rows as a controller would")
    options = parser.parse_args()
    gc.disable()
    for kind in options.kinds:
        for size in options.sizes:
            print(measure(kind, size, flows=options.flows, written=options.written), flush=True)


if __name__ == "__main__":
    main()
