"""What P4Runtime costs, through `tasuki connect`: single writes, batches, reads and a packet's round trip.

    python -m benchmarks.p4runtime.speed

Beside each wall time it gives the leader's processor time, which a busy machine changes less.
"""

import json
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from finsy.proto import p4r

from tests.support.cluster import running_rig
from tests.support.p4runtime import (
    CPU_PORT,
    IDS,
    INSERT,
    PROGRAM,
    Controller,
    action,
    connected,
    document,
    exact,
    frame,
)

BATCH_ROWS = 1000
TABLE_ROWS = 21_000


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(what: str, repeats: int, step: Callable[[int], object], leader_pid: int) -> None:
    times_ms, cpu_before_s = [], cpu_s(leader_pid)
    for number in range(repeats):
        began_s = time.monotonic()
        step(number)
        times_ms.append(1000 * (time.monotonic() - began_s))
    cpu_ms = 1000 * (cpu_s(leader_pid) - cpu_before_s) / repeats
    median_ms, worst_ms = statistics.median(times_ms), max(times_ms)
    print(f"{what:42} median {median_ms:7.1f} ms, worst {worst_ms:7.1f}, leader {cpu_ms:6.1f}")


def exercise(controller: Controller, leader_pid: int) -> None:
    def insert(table: str, first: int, count: int) -> None:
        call = action("forward", 2) if table == "hosts" else action("add", 1)
        rows = [(INSERT, exact(table, key, call)) for key in range(first, first + count)]
        if set(controller.write(*rows)) != {"OK"}:
            raise SystemExit("A write failed.")

    def round_trip(_: int) -> None:
        controller.send(
            packet={"payload": frame(1), "metadata": [{"metadata_id": 1, "value": bytes([CPU_PORT])}]}
        )
        controller.receive()

    for table, kind in (("routes", "no counter"), ("hosts", "a direct counter")):
        measure(f"one row, {kind}", 300, lambda n, table=table: insert(table, n, 1), leader_pid)
        measure(
            f"{BATCH_ROWS} rows, {kind}",
            20,
            lambda n, table=table: insert(table, (n + 1) * BATCH_ROWS, BATCH_ROWS),
            leader_pid,
        )
    everything = p4r.TableEntry(table_id=IDS["hosts"])
    measure("a read of 20,300 rows", 3, lambda _: controller.read(everything), leader_pid)
    measure("a packet out, through the chain, and in", 300, round_trip, leader_pid)


def main() -> None:
    program = json.loads(PROGRAM)
    for table in program["pipelines"][0]["tables"]:
        if table["name"] in ("ingress.hosts", "ingress.routes"):
            table["max_size"] = TABLE_ROWS
    with tempfile.TemporaryDirectory() as folder, running_rig(Path(folder)) as rig:
        rig.client.wait_until_live("timed", rig.client.apply("timed", document(100, program=program)).version)
        leader_pid = rig.cluster.processes()[rig.client.cluster().leader].pid
        with connected(Path(folder), "timed") as address, Controller(address) as controller:
            controller.bid(1)
            exercise(controller, leader_pid)


if __name__ == "__main__":
    main()
