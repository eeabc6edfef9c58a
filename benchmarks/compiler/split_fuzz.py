"""Holds split programs against the unsplit ones, on programs of every origin.

    python -m benchmarks.compiler.split_fuzz SOURCE... [--seeds N] [--first-seed N]
                                             [--edits] [--shards] [--interpreter-only]

A source is one of these:

    ordinary, reshaping, strange, sparse, looping
                        a kind of small program, drawn anew for each seed
    a workload folder   its deployments, with their own entries and packets on even seeds
    PROGRAM.json        any BMv2 program, such as one of p4c's compiled samples

Each run cuts a program at random, so that a small one is split too, with all passes or a random few.
With --edits, the splitter itself cuts it for small switches, starting from its split of an earlier version.
With --shards, its tables and arrays are first cut into shards at random, and on even seeds steered.
Entries and packets are drawn unless the program brings its own. The chain must agree with the program in
the interpreter (output, registers, counters, bytes on each link), and then on simple_switch. Where a program
reads a clock or the like, only those packets count for which the unsplit program gave the interpreter's
answer, which may have been by chance.
"""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random

from benchmarks.compiler.p4_agreement import has_one_answer
from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.shards import UNSHARDED, sharded_program
from tasuki.split import ALL_PASSES, Split
from tests.support.chains import (
    differences,
    on_simple_switch,
    shard_at_random,
    split_as_an_edit,
    split_at_random,
    split_with_steering,
)
from tests.support.programs.drawing import draw, with_replicas
from tests.support.programs.looping import looping_program
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.strange import strange_tenant_program
from tests.support.simple_switch import MOST_PACKETS, Packets, SwitchExitedError, interpret, run_program

KINDS: dict[str, Callable[[int], p4.Program]] = {
    "ordinary": lambda seed: ordinary_program(Random(seed)),
    "reshaping": lambda seed: reshaping_program(Random(seed)),
    "strange": strange_tenant_program,
    "sparse": partial(strange_tenant_program, sparse=True),
    "looping": lambda seed: looping_program(Random(seed)),
}


@dataclass(frozen=True)
class Run:
    """`source` is one of `KINDS`, a program's file, or a deployment's file in a workload."""

    source: str
    seed: int
    is_deployment: bool = False

    def inputs(self) -> tuple[p4.Program, p4.Entries, Packets]:
        if self.source in KINDS:
            program = KINDS[self.source](self.seed)
        elif self.is_deployment:
            program, entries, packets = _read_deployment(Path(self.source))
            if self.seed % 2 == 0:
                return program, entries, Random(self.seed).sample(packets, min(len(packets), MOST_PACKETS))
        else:
            program = p4.load_program(Path(self.source).read_bytes())
        return program, *draw(program, self.seed)


def _read_deployment(file: Path) -> tuple[p4.Program, p4.Entries, Packets]:
    keys = json.loads(file.read_bytes())

    def document(key: str) -> bytes | None:
        given = keys.get(key)
        if isinstance(given, str):
            return (file.parent / given).read_bytes()
        return None if given is None else json.dumps(given).encode()

    program = p4.load_program(document("program"))
    vectors = json.loads((file.parents[1] / "vectors" / file.name).read_bytes())["packets"]
    packets = [(vector["port"], bytes.fromhex(vector["in"])) for vector in vectors]
    return program, p4.load_entries(document("entries"), program), packets


def runs_of(source: str, seeds: range) -> Iterator[Run]:
    deployments = [] if source in KINDS else sorted(Path(source).glob("deployments/*.json"))
    for each in deployments or [source]:
        for seed in seeds:
            yield Run(str(each), seed, is_deployment=bool(deployments))


def compare(
    run: Run, *, interpreter_only: bool, edits: bool = False, shards: bool = False
) -> tuple[str, str]:
    """A verdict, and its detail."""
    try:
        program, entries, packets = run.inputs()
    except InputError as error:
        return "not loaded", str(error)
    random = Random(run.seed)
    some_passes = {name for name in sorted(ALL_PASSES) if random.random() < 0.6}
    cut = split_as_an_edit if edits else split_at_random
    try:
        sharding = shard_at_random(program, entries, random) if shards else UNSHARDED
        passes = ALL_PASSES if run.seed % 3 < 2 else some_passes
        if shards and run.seed % 2 == 0:
            split = split_with_steering(program, sharding, passes)
        else:
            split = cut(sharded_program(program, sharding), random, passes)
            split = replace(split, sharding=sharding or split.sharding)
    except UnsupportedError as error:
        return "refused", str(error)
    except Exception as error:  # one run's crash must not hide the others' verdicts
        return "differs: the compiler crashes", repr(error)[:200]
    packets = sorted(packets, key=lambda packet: packet[0])
    entries = with_replicas(program, entries, packets, run.seed)
    draws = any(isinstance(s, p4.Random) for node in program.nodes() for s in p4.statements_in(node))
    try:
        found = differences(program, split, entries, packets)
    except InputError as error:
        return "differs: a segment does not load", str(error)
    if found:
        return "draws random numbers" if draws else "differs in the interpreter", found[0][:200]
    if split.forks:
        return "agrees with steering", ""
    if interpreter_only or p4.envelope_bytes(program) or entries.restrict(p4.FAN_OUT_TABLES).tables:
        return "agrees in the interpreter", ""
    return compare_on_simple_switch(program, split, entries, packets)


def compare_on_simple_switch(
    program: p4.Program, split: Split, entries: p4.Entries, packets: Packets
) -> tuple[str, str]:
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
    parser.add_argument("sources", nargs="+")
    parser.add_argument("--seeds", type=int, default=2, help="runs of each program or kind")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--edits", action="store_true")
    parser.add_argument("--shards", action="store_true")
    parser.add_argument("--interpreter-only", action="store_true")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    runs = [run for source in options.sources for run in runs_of(source, seeds)]
    verdicts = Counter()
    with ProcessPoolExecutor(options.workers) as pool:
        compare_one = partial(
            compare, interpreter_only=options.interpreter_only, edits=options.edits, shards=options.shards
        )
        results = pool.map(compare_one, runs)
        for run, (verdict, detail) in zip(runs, results, strict=True):
            verdicts[verdict] += 1
            if detail:
                print(f"{Path(run.source).stem}, seed {run.seed}: {verdict}: {detail}", flush=True)
    print(json.dumps({"runs": len(runs), "verdicts": verdicts}))
    sys.exit(any(verdict.startswith("differs") for verdict in verdicts))


if __name__ == "__main__":
    main()
