"""Goodput and completion time of RPCs over Linux's TCP, against the bytes that the fabric adds to a packet.

    unshare -rn python -m benchmarks.goodput.measure RECORD.jsonl [--repeats 5] [--mbps 1]
    python -m benchmarks.goodput.report RECORD.jsonl docs/design/goodput.png

Each number of bytes has a lane of one cluster: two hosts, and a program that is split over two switches.
All lanes get the same calls at the same time, so whatever else the machine does falls on all alike.

    client ─┐                            ┌─ client
            ├─▶ first ══ link ══▶ second ┤
    server ─┘                            └─ server
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import msgspec

from benchmarks.goodput.rpc import CONNECTIONS, SIZES, Call, Timing
from tasuki import p4
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import TAG_BYTES, Endpoint, Fabric, Link, Switch
from tasuki.workload import RMT
from tests.support import hosts
from tests.support.programs import samples

ADDED_BYTES = (TAG_BYTES, 6, 48, 76 + TAG_BYTES, 130 + TAG_BYTES)
"""The tag alone, our worst on kestrel, the budget, and the median and worst of a Hermes-style split."""
MTU_BYTES = 1514
HEADER_BYTES = 14 + 20 + 32
FULL_PAYLOAD_BYTES = MTU_BYTES - TAG_BYTES - HEADER_BYTES
ROLES = ("client", "server")
SATURATED_S, LOADED_S = 8, 20


def log_normal(median_bytes: int, sigma: float) -> Callable[[Random], int]:
    """Cut off at three sigmas, so that no one call is most of a run."""
    return lambda random: round(median_bytes * math.exp(sigma * min(random.gauss(), 3)))


@dataclass(frozen=True, slots=True)
class Mix:
    """`loads` are shares of the calls a second that the lane with the tag alone manages when saturated."""

    name: str
    request_bytes: Callable[[Random], int]
    reply_bytes: Callable[[Random], int]
    loads: tuple[float, ...]


MIXES = (
    Mix("mixed", log_normal(300, 1), log_normal(1000, 1.3), (0.5, 0.8)),
    Mix("small", log_normal(100, 0.7), log_normal(200, 0.7), (0.5,)),
    Mix("large", log_normal(300, 1), log_normal(30_000, 0.5), ()),
    Mix("boundary", lambda _: 100, lambda _: FULL_PAYLOAD_BYTES, (0.5,)),
)


@dataclass(frozen=True, slots=True)
class Run:
    """One lane's result. With `load` None all calls were due at once, so that the link was saturated."""

    mix: str
    load: float | None
    repeat: int
    added_bytes: int
    calls: int
    busy_s: float
    goodput_mbps: float
    mean_ms: float
    p50_ms: float
    p99_ms: float
    retransmitted: int
    load_average: float


def fabric(mbps: float) -> Fabric:
    """A switch holds one table, so the compiler can neither avoid the cut nor repeat the table behind it."""
    model = replace(RMT, stages=1, tables_per_stage=1, reprogram_ms=20)
    pairs = {added: (f"first{added}", f"second{added}") for added in ADDED_BYTES}
    return Fabric(
        "lanes",
        max(ADDED_BYTES),
        MTU_BYTES,
        {name: Switch(name, model, name) for pair in pairs.values() for name in pair},
        tuple(Link(*pair, mbps) for pair in pairs.values()),
        {f"{role}{n}": Endpoint(f"{role}{n}", pair) for n, pair in pairs.items() for role in ROLES},
    )


def program(carried_bytes: int) -> p4.Program:
    """The second table matches on all that the first looked up, so every byte must be carried."""
    values = [p4.Field("m", f"byte{i}") for i in range(carried_bytes)]
    label = p4.Action(
        "label",
        tuple(p4.Parameter(value.name, 8) for value in values),
        (*(p4.Assign(value, p4.Param(i)) for i, value in enumerate(values)), p4.Count("seen", p4.Const(0))),
    )
    send = p4.Action("send", (p4.Parameter("port", 9),), (p4.Assign(p4.EGRESS_SPEC, p4.Param(0)),))
    source, destination = (p4.Key(name, p4.Field("ethernet", name), "exact") for name in ("src", "dst"))
    keys = (destination, *(p4.Key(value.name, value, "exact") for value in values))
    plain = samples.program(
        [
            p4.Table("labels", (source,), (label,), p4.Call("label", (0,) * carried_bytes), "ports"),
            p4.Table("ports", keys, (send,), p4.Call("send", (p4.DROP_PORT,)), None),
        ]
    )
    headers = (
        plain.headers[p4.STANDARD_METADATA],
        samples.header("ethernet", dst=48, src=48, type=16),
        samples.header("m", metadata=True, unused=8, **{value.name: 8 for value in values}),
    )
    parser = p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("ethernet"),))})
    arrays = {"seen": p4.Array("seen", "counter", 1)}
    return p4.Program(
        {h.name: h for h in headers}, parser, plain.ingress, plain.egress, ("ethernet",), arrays=arrays
    )


def deployment(added_bytes: int, numbers: tuple[int, int]) -> bytes:
    """A host's number is also its port and its VNI."""
    label = {f"byte{i}": i + 1 for i in range(added_bytes - TAG_BYTES)}
    rows, ports = [], []
    for role, n in zip(ROLES, numbers, strict=True):
        mac = hosts.mac(n)
        rows += [
            {"table": "labels", "match": {"src": mac}, "action_name": "label", "action_params": label},
            {
                "table": "ports",
                "match": {"dst": mac} | label,
                "action_name": "send",
                "action_params": {"port": n},
            },
        ]
        ports.append(
            {"port": n, "endpoint": f"{role}{added_bytes}", "vni": n, "deliver_to": hosts.deliver_to(n)}
        )
    compiled = json.loads(p4.dump_program(program(len(label))))
    return json.dumps(
        {"program": compiled, "entries": {"table_entries": rows}, "ports": ports, "copies": 1}
    ).encode()


@dataclass(frozen=True, slots=True)
class Lane:
    added_bytes: int
    ends: list[hosts.Host]
    caller: subprocess.Popen[bytes]

    def retransmitted(self) -> int:
        return sum(host.tcp_counters()["RetransSegs"] for host in self.ends)


@contextlib.contextmanager
def open_lane(client: Client, added_bytes: int, numbers: tuple[int, int]) -> Iterator[Lane]:
    name = f"adds{added_bytes}"
    live = client.wait_until_live(name, client.apply(name, deployment(added_bytes, numbers)).version)
    if (live.metadata_bytes, set(live.hosts)) != (
        added_bytes,
        {f"first{added_bytes}", f"second{added_bytes}"},
    ):
        raise SystemExit(f"{name} adds {live.metadata_bytes} bytes, on {live.hosts}.")
    with contextlib.ExitStack() as stack:
        ends = []
        for role, n, peer in zip(ROLES, numbers, numbers[::-1], strict=True):
            vxlan = client.endpoint(f"{role}{added_bytes}").vxlan
            ends.append(
                stack.enter_context(hosts.linux_host(n, vni=n, vxlan=vxlan, address=f"10.0.0.{n}/24"))
            )
            ends[-1].shell(f"ip neighbour add 10.0.0.{peer} lladdr {hosts.mac(peer)} dev tenant")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        server = stack.enter_context(
            subprocess.Popen(ends[1].python("-m", "benchmarks.goodput.rpc"), **pipes)
        )
        server.stdout.readline()
        caller = subprocess.Popen(
            ends[0].python("-m", "benchmarks.goodput.rpc", f"10.0.0.{numbers[1]}"), **pipes
        )
        yield Lane(added_bytes, ends, stack.enter_context(caller))


def measure(lanes: list[Lane], calls: list[Call], mix: str, load: float | None, repeat: int) -> list[Run]:
    before = [lane.retransmitted() for lane in lanes]
    for lane in lanes:
        lane.caller.stdin.write(msgspec.json.encode(calls) + b"\n")
        lane.caller.stdin.flush()
    runs = []
    for lane, earlier in zip(lanes, before, strict=True):
        timing = msgspec.json.decode(lane.caller.stdout.readline(), type=Timing)
        times_s = timing.completion_s
        percentiles = statistics.quantiles(times_s, n=100, method="inclusive")
        runs.append(
            Run(
                mix,
                load,
                repeat,
                lane.added_bytes,
                len(calls),
                timing.busy_s,
                goodput_mbps=timing.busy_bytes * 8 / 1e6 / timing.busy_s,
                mean_ms=1000 * statistics.mean(times_s),
                p50_ms=1000 * percentiles[49],
                p99_ms=1000 * percentiles[98],
                retransmitted=lane.retransmitted() - earlier,
                load_average=os.getloadavg()[0],
            )
        )
    return runs


def run_mix(lanes: list[Lane], mix: Mix, mbps: float, repeat: int) -> Iterator[Run]:
    """First saturated, and then with Poisson arrivals at each load."""
    random = Random(f"{mix.name} {repeat}")

    def call(due_s: float) -> Call:
        return Call(due_s, max(mix.request_bytes(random), SIZES.size), mix.reply_bytes(random))

    backlog, left_bytes = [], SATURATED_S * mbps * 1e6 / 8
    while left_bytes > 0:
        backlog.append(call(0))
        left_bytes -= backlog[-1].request_bytes + backlog[-1].reply_bytes + 2 * HEADER_BYTES
    saturated = measure(lanes, backlog, mix.name, None, repeat)
    yield from saturated
    for load in mix.loads:
        calls_per_s = load * (len(backlog) - CONNECTIONS) / saturated[0].busy_s
        arrivals_s = itertools.accumulate(random.expovariate(calls_per_s) for _ in itertools.count())
        calls = [call(due_s) for due_s in itertools.takewhile(lambda at_s: at_s < LOADED_S, arrivals_s)]
        yield from measure(lanes, calls, mix.name, load, repeat)


def run_all(lanes: list[Lane], mbps: float, repeats: int) -> Iterator[Run]:
    for repeat in range(repeats):
        # Both hosts learn the path's MTU here. The kernel would forget it after ten minutes.
        for lane in lanes:
            for host in lane.ends:
                host.shell("ip route flush cache")
        measure(lanes, [Call(0, 3000, 3000)] * 2, "warm-up", None, repeat)
        # What the emulator and the machine add to a call, with the link idle.
        yield from measure(lanes, [Call(i / 25, SIZES.size, 1) for i in range(40)], "idle", 0, repeat)
        for mix in MIXES:
            yield from run_mix(lanes, mix, mbps, repeat)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--mbps", type=float, default=1)
    arguments = parser.parse_args()
    hosts.prepare_machine()
    with contextlib.ExitStack() as stack:
        state = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options = (*hosts.UP_OPTIONS, "--exact-timing")
        stack.enter_context(running_cluster(fabric(arguments.mbps), state, options=options))
        client = stack.enter_context(Client.from_state(state))
        lanes = [
            stack.enter_context(open_lane(client, added, (2 * i + 1, 2 * i + 2)))
            for i, added in enumerate(ADDED_BYTES)
        ]
        record = stack.enter_context(arguments.record.open("w"))
        for run in run_all(lanes, arguments.mbps, arguments.repeats):
            print(msgspec.json.encode(run).decode(), file=record, flush=True)
        for drops in client.drops():
            print(drops.deployment, drops.reason, drops.packets)


if __name__ == "__main__":
    main()
