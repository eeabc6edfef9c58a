"""The time a packet takes through one table, as the table fills: python -m benchmarks.packets.full_tables

The figure includes parsing, deparsing and the packet loop, which is about what one row costs.
`--index` forces one kind of index, to show why each is chosen where it is.
"""

import argparse
import time
from random import Random

from tasuki.emulator.engine import NativeLoop, Segment, indexes
from tasuki.forwarding.packets import Exit, Rule, record
from tests.support.machine_code import machine_code_of
from tests.support.programs.full_tables import KINDS, full_table

NEVER = 1 << 40
FORCED = {
    "chosen": {},
    "hash": {"_MOST_ROWS_SCANNED": 0, "_FEW_GROUPS": NEVER},
    "vectors": {"_MOST_ROWS_SCANNED": 0, "_FEW_GROUPS": -NEVER},
}
MEASURED_S = 0.2


def measure(kind: str, size: int) -> str:
    program, entries, frames = full_table(kind, size, Random(1))
    segment, started = Segment(program), time.process_time()
    bank = segment.load_bank(entries)
    load_ms = (time.process_time() - started) * 1e3
    segment.machine_code.install(machine_code_of(segment))
    loop = NativeLoop(48)
    loop.set_rule(0, Rule(frozenset({0}), {0: Exit(1, 0)}, segment.bind(bank)))
    batch = b"".join(record(0, frame) for frame in Random(2).choices(frames, k=4096))
    started, packets = time.process_time(), 0
    while (used_s := time.process_time() - started) < MEASURED_S:
        loop.process(0, batch)
        loop.take()
        packets += 4096
    return f"{size:>7,}: {used_s / packets * 1e9:>6.0f} ns, load {load_ms:>4.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", choices=FORCED, default="chosen")
    parser.add_argument("--sizes", type=int, nargs="+", default=[1, 16, 1000, 10_000, 100_000])
    options = parser.parse_args()
    vars(indexes).update(FORCED[options.index])
    for kind in KINDS:
        print(f"{kind:<8}", *(measure(kind, size) for size in options.sizes), sep=" |", flush=True)


if __name__ == "__main__":
    main()
