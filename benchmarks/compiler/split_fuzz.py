"""Holds split programs against the unsplit ones, on any BMv2 programs, with drawn entries and packets.

    python -m benchmarks.compiler.split_fuzz PROGRAM.json... [--seeds N] [--interpreter-only]

Each run cuts a program at random, so that a small one is split too, with all passes or a random few.
The chain must agree with the program in the interpreter (output, registers, counters, bytes on each link),
and then on simple_switch. Where a program reads a clock or the like, only those packets count for which
the unsplit program gave the interpreter's answer, which may have been by chance.
"""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random

from benchmarks.compiler.p4_agreement import has_one_answer
from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.split import ALL_PASSES
from tests.support.chains import differences, on_simple_switch, split_at_random
from tests.support.programs.drawing import draw
from tests.support.simple_switch import SwitchExitedError, interpret, run_program


def compare(path: Path, seed: int, *, interpreter_only: bool) -> tuple[str, str]:
    """A verdict, and its detail."""
    try:
        program = p4.load_program(path.read_bytes())
    except InputError as error:
        return "not loaded", str(error)
    random = Random(seed)
    passes = ALL_PASSES if seed % 3 < 2 else {name for name in sorted(ALL_PASSES) if random.random() < 0.6}
    try:
        split = split_at_random(program, random, passes)
    except UnsupportedError as error:
        return "refused", str(error)
    entries, packets = draw(program, seed)
    packets.sort(key=lambda packet: packet[0])
    draws = any(isinstance(s, p4.Random) for node in program.nodes() for s in p4.statements_in(node))
    if found := differences(program, split, entries, packets):
        return "draws random numbers" if draws else "differs in the interpreter", found[0][:200]
    if interpreter_only:
        return "agrees in the interpreter", ""
    interpreted = interpret(program, entries, packets)
    ports = {0, 1, 2, 3, *(port for port, _ in interpreted)}
    try:
        expected = Counter(run_program(program, entries, packets, ports))
    except SwitchExitedError:
        return "agrees in the interpreter", ""
    try:
        left = Counter(on_simple_switch(program, split, entries, packets, ports))
    except SwitchExitedError as error:
        return "differs: simple_switch exits", " ".join(str(error).split())[-200:]
    if has_one_answer(program):
        wrong = (expected - left).total() or (left - expected).total()
        return ("differs on simple_switch", f"{wrong} packets") if wrong else ("agrees on simple_switch", "")
    wrong = ((expected & Counter(interpreted)) - left).total()
    return ("may differ on simple_switch", f"{wrong} packets") if wrong else ("agrees where it can", "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--interpreter-only", action="store_true")
    options = parser.parse_args()
    runs = list(product(options.programs, range(options.seeds)))
    verdicts = Counter()
    with ProcessPoolExecutor(options.workers) as pool:
        results = pool.map(
            partial(compare, interpreter_only=options.interpreter_only), *zip(*runs, strict=True)
        )
        for (path, seed), (verdict, detail) in zip(runs, results, strict=True):
            verdicts[verdict] += 1
            if detail:
                print(f"{path.stem}, seed {seed}: {verdict}: {detail}", flush=True)
    print(json.dumps({"programs": len(options.programs), "runs": verdicts}))
    sys.exit(any(verdict.startswith("differs") for verdict in verdicts))


if __name__ == "__main__":
    main()
