"""Runs p4c's own packet tests for v1model, unsplit and at random cuts.

    python -m benchmarks.compiler.stf P4C_SOURCES/testdata [--cuts N] [--keep FOLDER] [--only NAME]

An STF file sets entries, groups and sessions, sends packets, and says what simple_switch answers. Each
program is compiled with p4c-bm2-ss, those in P4-14 from their translation. It then runs on a switch's engine
as it is, in bytecode and in machine code, and as so many chains of segments, each cut at random. As in p4c's
own runner, `check_counter` is passed over.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.errors import InputError, UnsupportedError
from tasuki.p4c import P4C
from tasuki.split import ALL_PASSES
from tests.support.chains import split_at_random, through_engines
from tests.support.machine_code import machine_code_of

_MOST_PASSES = 16
_OTHER_ARCHITECTURES = re.compile(r"\b(psa|pna|ebpf_model|ubpf_model|xdp_model)\.p4")
_CALL = re.compile(r"(?P<before>.*?)(?P<action>[\w.$]+)\s*\((?P<arguments>.*)\)")
_BITS_IN_A_DIGIT = {"0x": 4, "0b": 1, "0o": 3}


def find_tests(testdata: Path) -> list[Path]:
    found = []
    for script in sorted([*testdata.glob("p4_14_samples/*.stf"), *testdata.glob("p4_16_samples/**/*.stf")]):
        source = script.with_suffix(".p4")
        text = source.read_text() if source.exists() else "psa.p4"
        is_v1model = "p4_14" in script.parent.name or "v1model" in text or "bmv2" in source.name
        if is_v1model and not _OTHER_ARCHITECTURES.search(text):
            found.append(script)
    return found


def _named(name: str, known: Iterable[str]) -> str:
    """A script may leave out the start of a name."""
    name = re.sub(r"\$(\d+)", r"[\1]", name.strip('"'))
    name = re.sub(r"\bvalid$", "$valid$", name)
    endings = (f".{name}", f".{name}.{p4.VALID}")
    options = [each for each in known if each == name]
    options += [each for each in known if f".{each}".endswith(endings)]
    if not options:
        raise InputError(f"the script names {name}, which the program lacks")
    return options[0]


def _match(text: str, key: p4.Key, bits: int) -> object:
    if "/" in text:
        return [int(part, 0) for part in text.split("/")]
    value, digit_bits = int(text.replace("*", "0"), 0), _BITS_IN_A_DIGIT.get(text[:2], 0)
    if key.kind == "exact":
        return value
    if key.kind == "lpm":
        return [value, min(bits, digit_bits * len(text[2:].rstrip("*"))) if digit_bits else bits]
    mask = 0
    for digit in text[2:] if digit_bits else ():
        mask = mask << digit_bits | (0 if digit == "*" else (1 << digit_bits) - 1)
    return [value, (mask if digit_bits else -1) & ((1 << bits) - 1)]


class Controller:
    """Turns a script's commands into an entries file."""

    def __init__(self, program: p4.Program) -> None:
        self._program = program
        self._rows: list[dict] = []
        self._nodes: list[list[dict]] = []
        self._groups: dict[int, list[dict]] = {}
        self._sessions: dict[int, list[dict]] = {}

    def entries(self) -> p4.Entries:
        document = {
            "table_entries": self._rows,
            "multicast_group_entries": [
                {"multicast_group_id": n, "replicas": r} for n, r in self._groups.items()
            ],
            "clone_session_entries": [
                {"clone_session_id": n, "replicas": r} for n, r in self._sessions.items()
            ],
        }
        return p4.load_entries(document, self._program)

    def obey(self, command: str, rest: str) -> None:
        if command in ("add", "setdefault"):
            self._rows.append(self._row(rest) | {"default_action": command == "setdefault"})
            return
        first, *others = (int(word, 0) for word in rest.split())
        if command == "mc_mgrp_create":
            self._groups[first] = []
        elif command == "mc_node_create":
            self._nodes.append([{"egress_port": port, "instance": first} for port in others])
        elif command == "mc_node_associate":
            self._groups[first] += self._nodes[others[0]]
        elif command == "mirroring_add":
            self._sessions[first] = [{"egress_port": others[0]}]
        else:
            raise InputError(f"the script's command {command} is not known")

    def _row(self, text: str) -> dict:
        call, tables = _CALL.match(text), self._program.tables()
        name, *words = re.sub(r"\s*:\s*", ":", call["before"]).split()
        table = tables[_named(name, tables)]
        row = {"table": table.name, "priority": int(words.pop(0)) if words and words[0].isdigit() else 0}
        keys = {key.name: key for key in table.keys}
        given = {_named(word.rpartition(":")[0], keys): word.rpartition(":")[2] for word in words}
        row["match"] = {n: _match(v, keys[n], self._program.bits(keys[n].field)) for n, v in given.items()}
        row["action_name"] = _named(call["action"], [action.name for action in table.actions])
        arguments = re.findall(r"([\w.]+)\s*:\s*(\w+)", call["arguments"])
        return row | {"action_params": {parameter: int(value, 0) for parameter, value in arguments}}


def run_script(script: str, program: p4.Program, segments: Sequence[Segment]) -> str | None:
    """Say how what leaves differs from what the script expects, if it does."""
    controller, runners = Controller(program), None
    expected: dict[int, list[str]] = defaultdict(list)
    left: dict[int, list[str]] = defaultdict(list)
    for line in script.splitlines():
        command, rest = [*line.partition("#")[0].split(maxsplit=1), "", ""][:2]
        port, *digits = rest.split() or [""]
        if command.lower() == "packet":
            entries = controller.entries()
            runners = runners or [each.bind(each.load_bank(entries)) for each in segments]
            for out_port, frame in through_engines(
                runners, int(port), bytes.fromhex("".join(digits)), _MOST_PASSES
            ):
                left[out_port].append(frame.hex())
        elif command.lower() == "expect":
            expected[int(port)].append("".join(digits).lower())
        elif command not in ("", "wait", "check_counter"):
            controller.obey(command, rest)
            runners = None
    # simple_switch has only the ports that the script names. An `expect` with no packet allows any.
    for port in sorted({*expected, *map(int, re.findall(r"(?m)^\s*packet\s+(\d+)", script))}):
        patterns = [pattern.replace("*", ".") for pattern in expected[port]]
        if all(patterns) and (
            len(patterns) != len(left[port]) or not all(map(re.match, patterns, left[port]))
        ):
            return f"port {port} got {left[port]}, and not {expected[port]}"
    return None


def judge(script: Path, *, folder: Path, cuts: int) -> tuple[str, str]:
    """A verdict, and its detail."""
    is_old = "p4_14" in script.parent.name
    compiled = folder / f"{script.stem}{'.14' * is_old}.json"
    if not compiled.exists():
        source = script.with_suffix(".p4")
        source = source.parent.with_name("p4_14_samples_outputs") / source.name if is_old else source
        if subprocess.run([P4C, source, "-o", compiled], capture_output=True, check=False).returncode:
            return "p4c rejects it", ""
    try:
        program, text = p4.load_program(compiled.read_bytes()), script.read_text()
        in_machine_code = Segment(program)
        in_machine_code.machine_code.install(machine_code_of(in_machine_code))
        chains = {"unsplit": [Segment(program)], "in machine code": [in_machine_code]}
        for seed in range(cuts):
            split = split_at_random(program, Random(seed), ALL_PASSES)
            chains[f"cut {seed}"] = [Segment(p4.load_segment(each.program)) for each in split.segments]
        for label, segments in chains.items():
            if difference := run_script(text, program, segments):
                return "fails", f"{label}: {difference}"
    except UnsupportedError as error:
        return "has a header union" if "header union" in str(error) else "is refused", str(error)
    except InputError as error:
        return "fails", str(error)
    return "passes", ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("testdata", type=Path)
    parser.add_argument("--cuts", type=int, default=6, help="random splits of each program")
    parser.add_argument("--keep", type=Path, help="a folder in which to keep what p4c writes")
    parser.add_argument("--only", default="", help="run the tests whose names have this in them")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    scripts = [script for script in find_tests(options.testdata) if options.only in script.name]
    if not scripts:
        sys.exit(f"No tests in {options.testdata}/p4_16_samples. p4c moved them after its commit 09c15cdeb2.")
    verdicts = Counter()
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(options.workers) as pool:
        (folder := options.keep or Path(scratch)).mkdir(exist_ok=True)
        results = pool.map(partial(judge, folder=folder, cuts=options.cuts), scripts)
        for script, (verdict, detail) in zip(scripts, results, strict=True):
            verdicts[verdict] += 1
            if verdict != "passes":
                print(f"{script.stem} {verdict}: {detail[:400]}", flush=True)
    print(json.dumps({"tests": len(scripts), "verdicts": verdicts}))
    sys.exit(bool(verdicts["fails"]))


if __name__ == "__main__":
    main()
