"""Holds the interpreter and the writer against simple_switch, on any BMv2 programs.

    python -m benchmarks.compiler.p4_agreement PROGRAM.json... [--seeds N]

Each program runs twice on simple_switch with drawn entries and packets: as it is, and as we write it.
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
from tests.support.programs.drawing import draw
from tests.support.simple_switch import SwitchExitedError, interpret, run_document, with_const_entries


def _with_entries_of(source: bytes, written: bytes, entries: p4.Entries) -> bytes:
    """The source as p4c wrote it, with the entries that are built into our copy of it."""
    document = json.loads(source)
    ours = {t["name"]: t for pipeline in json.loads(written)["pipelines"] for t in pipeline["tables"]}
    ids = {action["name"]: action["id"] for action in document["actions"]}
    for table in (
        t for pipeline in document["pipelines"] for t in pipeline["tables"] if t["name"] in entries.tables
    ):
        filled, held = ours[table["name"]], entries.of(table["name"])
        own_ids = table.get("action_ids") or [ids[name] for name in table["actions"]]
        renumbered = dict(zip(filled["action_ids"], own_ids, strict=True))
        table["type"] = "simple"
        table.pop("action_profile", None)
        if held.rows:
            table["entries"], table["key"] = filled["entries"], filled["key"]
            for meter in document.get("meter_arrays", []):
                if meter["name"] == table.get("direct_meters"):
                    meter["size"] = len(held.rows)
        calls = [row["action_entry"] for row in filled["entries"]] if held.rows else []
        if held.default:
            table["default_entry"] = filled["default_entry"]
            calls.append(table["default_entry"])
        for call in calls:
            call["action_id"] = renumbered[call["action_id"]]
    return json.dumps(document).encode()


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


def compare(path: Path, seed: int) -> tuple[str, str, int]:
    """A verdict, its detail, and how many packets came out."""
    source = path.read_bytes()
    try:
        program = p4.load_program(source)
    except InputError as error:
        return type(error).__name__, str(error), 0
    entries, packets = draw(program, seed)
    expected = interpret(program, entries, packets)
    written = p4.dump_program(with_const_entries(program, entries))
    for label, document in (("source", _with_entries_of(source, written, entries)), ("written", written)):
        try:
            found = run_document(document, packets, {0, 1, 2, 3, *(port for port, _ in expected)})
        except SwitchExitedError as error:
            return f"simple_switch exits on the {label}", " ".join(str(error).split())[-200:], 0
        if found != expected:
            wrong = (Counter(expected) - Counter(found)).total()
            verdict = f"the {label} differs" if has_one_answer(program) else "has no single answer"
            return verdict, f"{wrong} of {len(expected)} packets, and {len(found)} came out", 0
    return "agrees", "", len(expected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    runs = list(product(options.programs, range(options.seeds)))
    verdicts, compared = Counter(), 0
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
