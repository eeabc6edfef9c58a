"""Feeds damaged programs, entries and packets to the loader, the writer and the interpreter.

    python -m benchmarks.compiler.p4_fuzz [PROGRAM.json...] [--count 100000]

Anything but an InputError is a failure. Without programs it starts from the tests' own.
"""

import argparse
import json
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path

from tasuki import p4
from tasuki.errors import InputError
from tests.support.programs.drawing import draw
from tests.support.programs.mutation import fuzz
from tests.support.programs.samples import everything

_BATCH = 200


def _batch(source: bytes, seed: int) -> int | str:
    program = p4.load_program(source)
    entries, packets = draw(program, seed, count=8)
    try:
        return fuzz(source, p4.dump_entries(entries, program), packets, seed, _BATCH)
    except Exception:
        return f"seed {seed}: {traceback.format_exc(limit=-3)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="*")
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    sources = [p4.dump_program(everything())]
    for path in options.programs:
        with suppress(InputError):
            p4.load_program(source := path.read_bytes())
            sources.append(source)
    batches = -(-options.count // _BATCH)
    with ProcessPoolExecutor(options.workers) as pool:
        results = list(pool.map(_batch, islice(cycle(sources), batches), range(batches)))
    failures = [result for result in results if isinstance(result, str)]
    loaded = sum(result for result in results if isinstance(result, int))
    print(
        *failures,
        json.dumps({"inputs": batches * _BATCH, "loaded": loaded, "failures": len(failures)}),
        sep="\n",
    )
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
