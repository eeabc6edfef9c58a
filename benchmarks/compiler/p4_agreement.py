"""Holds the interpreter and the writer against simple_switch, on any BMv2 programs.

    python -m benchmarks.compiler.p4_agreement PROGRAM.json... [--seeds N]

Each program runs twice on simple_switch with drawn entries and packets: as it is, and as we write it.
Where it makes copies or passes, which simple_switch does not do for what we write, only the first is run.
A difference is excused where the program has no single answer: it reads the clock, a queue or a random
number, or has registers in egress, which simple_switch runs on other threads.
"""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

from tasuki import p4
from tasuki.errors import InputError
from tests.support.programs.drawing import draw, with_replicas
from tests.support.simple_switch import Packets, SwitchExitedError, interpret, run_program, run_source

_MOST_PASSES = 6


def has_one_answer(program: p4.Program) -> bool:
    read = {field for node in program.nodes() for field in p4.reads(node, program)}
    varying = {f for name, f in program.aliases.items() if "timestamp" in name or name.startswith("queueing")}
    draws = any(isinstance(s, p4.Random) for node in program.nodes() for s in p4.statements_in(node))
    races = any(
        isinstance(s, p4.WriteRegister | p4.ReadRegister)
        for n in program.egress.nodes.values()
        for s in p4.statements_in(n)
    )
    return not (draws or races or read & varying)


def _ends(interpreter: p4.Interpreter, port: int, frame: bytes) -> bool:
    """simple_switch lets a packet go round for ever."""
    return all(each.port != p4.PASS_PORT for each in interpreter.process_passes(port, frame, _MOST_PASSES))


def _kinds(program: p4.Program, entries: p4.Entries, packets: Packets) -> Counter:
    """Count the packets that are copied, and those that need another pass."""
    interpreter, kinds = p4.Interpreter(program, entries), Counter()
    for port, frame in packets:
        outcomes = interpreter.process_copies(port, frame)
        kinds["were copied"] += len(outcomes) > 1
        kinds["took another pass"] += any(each.port == p4.PASS_PORT for each in outcomes)
    return kinds


def compare(path: Path, seed: int) -> tuple[str, str, Counter]:
    """A verdict, its detail, and how many packets agreed."""
    source = path.read_bytes()
    try:
        program = p4.load_program(source)
    except InputError as error:
        return type(error).__name__, str(error), Counter()
    entries, packets = draw(program, seed)
    entries = with_replicas(program, entries, packets, seed)
    packets = [sent for sent in packets if _ends(p4.Interpreter(program, entries), *sent)]
    expected = sorted(interpret(program, entries, packets, max_passes=_MOST_PASSES))
    ports = {0, 1, 2, 3, *(port for port, _ in expected)}
    runs = {"source": lambda: run_source(source, entries, packets, ports)}
    if not p4.envelope_bytes(program) and not entries.restrict(p4.FAN_OUT_TABLES).tables:
        runs["written"] = lambda: run_program(program, entries, packets, ports)
    for label, run in runs.items():
        try:
            found = sorted(run())
        except SwitchExitedError as error:
            return f"simple_switch exits on the {label}", " ".join(str(error).split())[-200:], Counter()
        if found != expected:
            wrong = (Counter(expected) - Counter(found)).total()
            verdict = f"the {label} differs" if has_one_answer(program) else "has no single answer"
            return verdict, f"{wrong} of {len(expected)} packets, and {len(found)} came out", Counter()
    return "agrees", "", Counter({"came out": len(expected)}) + _kinds(program, entries, packets)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    runs = list(product(options.programs, range(options.seeds)))
    verdicts, compared = Counter(), Counter()
    with ProcessPoolExecutor(options.workers) as pool:
        results = pool.map(compare, *zip(*runs, strict=True))
        for (path, seed), (verdict, detail, packets) in zip(runs, results, strict=True):
            verdicts[verdict] += 1
            compared += packets
            if verdict != "agrees":
                print(f"{path.stem}, seed {seed}: {verdict}: {detail}", flush=True)
    print(json.dumps({"runs": verdicts, "packets_that_agree": compared}))
    sys.exit(any("differs" in verdict or "written" in verdict for verdict in verdicts))


if __name__ == "__main__":
    main()
