"""Times tests, a replay, the guard and traces on a cluster of its own, by HTTP and by the command.

    python -m benchmarks.api.trying --tables 400

One generated program carries traffic, and the edit inverts one of its conditions.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from tasuki import api, p4, trial
from tasuki.client import Client
from tasuki.client.files import read_deployment
from tasuki.cluster import running_cluster
from tasuki.emulator.traffic import enlarge_workload
from tasuki.fabric import read_service
from tasuki.inputs import read_tests
from tasuki.workload import PRESETS, write_workload

_REPEATS = 3
_TASUKI = [sys.executable, "-m", "tasuki"]


def _with_a_fault(keys: dict[str, Any], tests: list[Any]) -> tuple[dict[str, Any], str]:
    """Invert the first condition whose inversion drops a packet that the tests expect, and name it."""
    passing = [test for test in read_tests(tests) if test.out_ports]
    for node in keys["program"]["pipelines"][0]["conditionals"]:
        node["true_next"], node["false_next"] = node["false_next"], node["true_next"]
        program = p4.load_program(keys["program"], keys["entries"])
        if program.tables().keys() >= {row["table"] for row in keys["entries"]["table_entries"]}:
            entries = p4.load_entries(keys["entries"], program)
            version = trial.Unsplit("", b"", program, entries, read_service(keys))
            if any(not version.delivered(version.run(t.port, t.frame, p4.ArrayState())) for t in passing[:8]):
                return keys["program"], node["name"]
        node["true_next"], node["false_next"] = node["false_next"], node["true_next"]
    raise SystemExit("No inverted condition drops a packet. Try another seed.")


def _time(what: str, action: Callable[[], object], repeats: int = _REPEATS) -> None:
    taken_s = []
    for _ in range(repeats):
        began_s = time.monotonic()
        outcome = action()
        taken_s.append(f"{time.monotonic() - began_s:.2f}")
    print(f"{what:28}{' '.join(taken_s)} s  {outcome}", flush=True)


def _measure(client: Client, folder: Path, name: str, program: object, fault: str, tests: list[Any]) -> None:
    live = json.loads(client.document(name, 1))
    bad = live | {"program": program}
    files = {"passes": live | {"tests": tests}, "bad": bad, "fails": bad | {"tests": tests}, "live": live}
    bodies = {file: json.dumps(keys).encode() for file, keys in files.items()}
    for file, body in bodies.items():
        (folder / f"{file}.json").write_bytes(body)
    packet = api.TraceRequest(port=tests[0]["port"], frame=tests[0]["in"])

    def plan(file: str) -> Callable[[], object]:
        return lambda: {reason.code for reason in client.plan(name, bodies[file]).reasons} or "accepted"

    def replay(file: str) -> str:
        if (found := client.plan(name, bodies[file], replay_s=api.LONGEST_SAMPLING_S).replay) is None:
            return "refused"
        blamed = sum(cause.packets for cause in found.causes if fault in cause.now)
        return f"{found.packets} in {found.duration_s} s, {found.changed} change, {blamed} by the fault"

    def command(line: str) -> Callable[[], str]:
        state = [] if line.startswith("test") else ["--state", "run"]
        arguments = [*_TASUKI, *line.split(), *state]
        return lambda: f"exit {subprocess.run(arguments, cwd=folder, capture_output=True).returncode}"

    _time("HTTP plan, no change", plan("live"))
    _time("HTTP plan, tests pass", plan("passes"))
    _time("HTTP plan, tests fail", plan("fails"))
    _time("HTTP plan, the edit", plan("bad"))
    _time("HTTP replay, no change", lambda: replay("live"))
    _time("HTTP replay, the edit", lambda: replay("bad"))
    _time("HTTP trace of a file", lambda: len(client.trace_document(name, bodies["live"], packet).steps))
    _time("HTTP explain of a file", lambda: len(client.explain_document(name, bodies["bad"]).tables))
    _time("tasuki test", command("test passes.json"))
    _time("tasuki plan", command("plan bad.json"))
    _time("tasuki plan --replay", command("plan bad.json --replay"))
    _time("tasuki trace FILE", command(f"trace live.json --port {packet.port} --frame {packet.frame}"))
    _time("tasuki apply, guarded", command("apply bad.json --undo-if-drops 1"), repeats=1)
    _, edit, undo = client.versions(name)
    print(f"the bad version was live for {(undo.live_s or 0) - (edit.live_s or 0):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tables", type=int, default=400)
    parser.add_argument("--rows", type=int, default=0, help="in each table; by default a dozen")
    parser.add_argument("--tests", type=int, default=50)
    parser.add_argument("--pps", type=int, default=50_000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    sizes = options.tables, options.tables
    preset = replace(PRESETS["small"], deployments=1, tables=sizes, pps=options.pps, edits=0)
    with tempfile.TemporaryDirectory() as temporary:
        folder, work = Path(temporary), Path(temporary, "work")
        write_workload(preset, work, seed=options.seed)
        enlarge_workload(work, flows=10_000, fill_rows=options.rows)
        [file] = (work / "deployments").iterdir()
        tests = json.loads((work / "vectors" / file.name).read_bytes())["packets"][: options.tests]
        name, body = read_deployment(file)
        program, fault = _with_a_fault(json.loads(body), tests)
        sending = [
            *_TASUKI,
            "traffic",
            "work",
            "--state",
            "run",
            "--seconds",
            "3600",
            "--pps",
            str(options.pps),
        ]
        with (
            running_cluster(work / "fabric.json", folder / "run"),
            Client.from_state(folder / "run") as client,
            subprocess.Popen(
                sending, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as traffic,
        ):
            try:
                while traffic.poll() is None and not any(each.entered for each in client.deployments()):
                    time.sleep(0.2)
                _measure(client, folder, name, program, fault, tests)
            finally:
                traffic.terminate()


if __name__ == "__main__":
    main()
