"""What a tenant waits for with a large table, through the `tasuki` command, HTTP and P4Runtime.

python -m benchmarks.writes.large_tables
python -m benchmarks.writes.large_tables --rows 300000 --only written --store sqlite

The rows come from a file in one deployment, and are written to another. Keys are random. After each step a
packet must meet the right row. Times of commands include the start of Python.
"""

import argparse
import contextlib
import itertools
import json
import random
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import grpc
import msgspec
from finsy.proto import p4r

from benchmarks.writes import probe
from benchmarks.writes.speed import Leader, spread
from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import Fabric, load_fabric
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tasuki.writes.writer import HISTORY_S
from tests.support.p4runtime import Controller, connected

BATCH = 5000
AT_ONCE = 4
IDLE_TIMEOUT_S = 2
SPARE_ROWS = 1000


def value_of(key: int) -> int:
    return 1 + key % 50_000


@contextlib.contextmanager
def timed(what: str, rows: int = 0) -> Iterator[None]:
    began_s = time.monotonic()
    yield
    took_s = time.monotonic() - began_s
    print(f"  {what}: {rows / took_s:,.0f} rows/s" if rows else f"  {what}: {took_s:.2f} s")


def command(*words: object) -> None:
    line = [sys.executable, "-m", "tasuki", *map(str, words)]
    done = subprocess.run(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if done.returncode:
        raise RuntimeError(f"{line} exited with {done.returncode}: {done.stderr}")


class Tenant:
    """A deployment of the probe program as files, and a host on its ports."""

    def __init__(self, state: Path, client: Client, fabric: Fabric, name: str, vni: int, size: int) -> None:
        self.state, self.client, self.name, self._vni = state, client, name, vni
        self.depth, self._file = probe.depth_for(fabric), state.parent / f"{name}.json"
        self._host = socket.socket(type=socket.SOCK_DGRAM)
        self._host.bind(("127.0.0.1", 0))
        self._host.settimeout(5)
        address = "{}:{}".format(*self._host.getsockname())
        self._keys = json.loads(probe.deployment(fabric, vni, large_size=size, deliver_to=address))
        self._keys["entries"] = f"{name}.entries.json"
        self.program, self.demand = self._keys["program"], self._keys["demand"][0]
        self.tables = {table["name"]: table for table in self.program["pipelines"][0]["tables"]}
        self.tables[probe.LARGE]["support_timeout"] = True
        host, port = client.endpoint(next(iter(fabric.endpoints))).vxlan.split(":")
        self.entrance = host, int(port)

    def rows(self, keys: Sequence[int]) -> list[api.Row]:
        return [probe.large_row(self.depth, key, value_of(key)) for key in keys]

    def write_file(self, keys: Sequence[int]) -> None:
        file = {"table_entries": probe.steps(self.depth, 1) + self.rows(keys)}
        self._file.with_name(self._keys["entries"]).write_bytes(msgspec.json.encode(file))

    def run(self, *words: object) -> None:
        command(*words, "--state", self.state)

    def apply(self) -> None:
        self._file.write_text(json.dumps(self._keys))
        self.run("apply", self._file, "--wait")

    def discard_delivered(self) -> None:
        while select.select([self._host], [], [], 0.1)[0]:
            self._host.recv(2000)

    def check(self, key: int, expected: int = 0) -> None:
        self._host.sendto(vxlan_header(self._vni) + probe.FRAME.pack(key, 0, 0, 0), self.entrance)
        found = probe.FRAME.unpack(self._host.recv(2000)[VXLAN_HEADER_BYTES:])[1]
        if found != (expected or value_of(key)):
            raise RuntimeError(f"A packet with key {key} met {found}.")

    def time_changes(self, keys: Sequence[int], neighbour: "Tenant") -> None:
        for what, table in (("edit of another table", "step0"), ("edit of the large table", probe.LARGE)):
            self.tables[table]["max_size"] += 8
            with timed(what):
                self.apply()
            latest = self.client.versions(self.name)[-1]
            print(f"    of which in the cluster: {sum(latest.phases_s.values()):.2f} s")
            self.check(random.choice(keys))
        for what in ("trace", "trace again"):
            key = random.choice(keys)
            packet = api.TraceRequest(port=1, frame=probe.FRAME.pack(key, 0, 0, 0).hex())
            with timed(what):
                frame = self.client.trace(self.name, packet).frame
            if probe.FRAME.unpack(bytes.fromhex(frame or ""))[1] != value_of(key):
                raise RuntimeError(f"The trace of key {key} is wrong.")
        with edits_beside(neighbour, "beside traces"):
            for _ in range(60):
                self.client.trace(self.name, packet)
        segments = self.client.explain(self.name).segments
        holding = next(each for each in segments if any(t.startswith(probe.LARGE) for t in each.tables))
        with timed("drain of a host"):
            self.run("drain", holding.hosts[0].switch, "--name", "timed", "--wait")
        self.check(random.choice(keys))
        self.client.undrain("timed")


@contextlib.contextmanager
def edits_beside(neighbour: Tenant, what: str) -> Iterator[None]:
    """Have another deployment edit its entries again and again, and report how long those edits took."""
    times_ms, has_ended = [], threading.Event()
    keys = json.loads(
        neighbour.client.document(neighbour.name, neighbour.client.deployment(neighbour.name).version)
    )

    def edit() -> None:
        while not has_ended.wait(0.2):
            keys["entries"] = {"table_entries": neighbour.rows([random.getrandbits(32)])}
            began_s = time.monotonic()
            version = neighbour.client.apply(neighbour.name, json.dumps(keys).encode()).version
            neighbour.client.wait_until_live(neighbour.name, version)
            times_ms.append(1000 * (time.monotonic() - began_s))

    with ThreadPoolExecutor(1) as pool:
        editing = pool.submit(edit)
        try:
            yield
        finally:
            has_ended.set()
        editing.result()
    print(f"  a neighbour's edits {what}, ms: {spread(times_ms or [0])}")


def from_a_file(tenant: Tenant, neighbour: Tenant, keys: list[int], spare: list[int]) -> None:
    print(f"{len(keys):,} rows in a file")
    tenant.write_file(keys)
    with edits_beside(neighbour, "meanwhile"), timed("first version"):
        tenant.apply()
    tenant.time_changes(keys, neighbour)
    for what in ("one more row", "one more row, beside a write"):
        keys.insert(random.randrange(len(keys)), added := spare.pop())
        tenant.write_file(keys)
        with timed(what):
            tenant.apply()
        tenant.check(added)
        tenant.client.write(tenant.name, insert=tenant.rows([spare.pop()]))


class Updates:
    """Makes P4Runtime's messages for the large table."""

    def __init__(self, controller: Controller) -> None:
        self._controller = controller
        self._table = next(
            t for t in controller.get_pipeline().p4info.tables if t.preamble.name == probe.LARGE
        )

    def inserting(self, keys: Sequence[int], timeout_s: int) -> bytes:
        """One update is encoded and filled in for each key, so that the client is not the bottleneck."""
        request = p4r.WriteRequest()
        entry = request.updates.add(type=p4r.Update.INSERT).entity.table_entry
        entry.table_id, entry.idle_timeout_ns = self._table.preamble.id, timeout_s * 10**9
        entry.match.add(field_id=1).exact.value = b"KKKK"
        entry.match.add(field_id=2).exact.value = b"\1"
        entry.action.action.action_id = self._table.action_refs[0].id
        entry.action.action.params.add(param_id=1, value=b"VVV")
        form = request.SerializeToString().replace(b"%", b"%%").replace(b"KKKK", b"%b").replace(b"VVV", b"%b")
        head = p4r.WriteRequest(device_id=1, election_id=self._controller.election_id).SerializeToString()
        return head + b"".join([form % (key.to_bytes(4), value_of(key).to_bytes(3)) for key in keys])


def written(tenant: Tenant, neighbour: Tenant, leader: Leader, keys: list[int], spare: list[int]) -> None:
    print(f"{len(keys):,} written rows, half of them with an hour's time-out")
    tenant.write_file([])
    tenant.apply()
    batches = [keys[start : start + BATCH] for start in range(0, len(keys), BATCH)]
    requests = [leader.request(tenant.name, {"insert": tenant.rows(batch)}) for batch in batches[::2]]
    with timed("batches over HTTP", sum(map(len, batches[::2]))):
        leader.in_turn(requests, connections=AT_ONCE)
    with (
        connected(tenant.state, tenant.name) as address,
        Controller(address) as controller,
        grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel,
        ThreadPoolExecutor(AT_ONCE) as pool,
    ):
        controller.bid(1)
        write, updates = channel.unary_unary("/p4.v1.P4Runtime/Write"), Updates(controller)
        requests = [updates.inserting(batch, 3600) for batch in batches[1::2]]
        rows = sum(map(len, batches[1::2]))
        with timed("batches over P4Runtime", rows):
            list(pool.map(write, requests))
        with timed(f"an idle time-out of {IDLE_TIMEOUT_S} s"):
            write(updates.inserting([spare.pop()], IDLE_TIMEOUT_S))
            controller.receive()
    for key in (keys[0], keys[-1]):
        tenant.check(key)
    busy = [keys[int(random.paretovariate(0.5)) % len(keys)] for _ in range(1000)]
    requests = [leader.request(tenant.name, {"modify": tenant.rows([key])}) for key in busy]
    with timed(f"{len(requests):,} writes, one after the other"):
        print(f"  one write, ms: {spread(leader.in_turn(requests))}")
    tenant.time_changes(keys, neighbour)
    requests = [leader.request(tenant.name, {"modify": tenant.rows(batch)}) for batch in batches[::2]]
    with edits_beside(neighbour, "meanwhile"), timed("modifies over HTTP", 2 * sum(map(len, batches[::2]))):
        leader.in_turn(2 * requests, connections=AT_ONCE)


@contextlib.contextmanager
def small_cluster(store: str) -> Iterator[tuple[Leader, Tenant, Callable[[str, int, int], Tenant]]]:
    """Yield the leader, a live neighbour, and what makes a tenant of a name, a VNI and a table's size."""
    with tempfile.TemporaryDirectory() as scratch:
        command("fabric", "clos", "--pods", 4, "--spines", 2, "--out", file := Path(scratch) / "fabric.json")
        fabric, state = load_fabric(file.read_bytes()), Path(scratch) / "state"
        with running_cluster(fabric, state, store=store) as cluster, Client.from_state(state) as client:
            status, new_tenant = client.cluster(), partial(Tenant, state, client, fabric)
            host, port = status.orchestrators[status.leader].split(":")
            neighbour = new_tenant("neighbour", 1, SPARE_ROWS)
            neighbour.write_file([])
            neighbour.apply()
            with edits_beside(neighbour, "alone"):
                time.sleep(3)
            yield Leader(host, int(port), cluster.token), neighbour, new_tenant


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, help="of the table; it is sharded above about 1,400,000")
    parser.add_argument("--only", nargs="+", choices=["file", "written", "list", "compaction"], default=())
    parser.add_argument("--store", default="etcd")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    keys = random.sample(range(1 << 32), options.rows + SPARE_ROWS)
    keys, spare, size = keys[SPARE_ROWS:], keys[:SPARE_ROWS], options.size or len(keys)
    parts, vnis = options.only or ["file", "written", "list"], itertools.count(3, 2)
    with small_cluster(options.store) as (leader, neighbour, new_tenant):
        tenant = neighbour
        if "file" in parts:
            tenant = new_tenant("file", next(vnis), size)
            from_a_file(tenant, neighbour, list(keys), spare)
        if "written" in parts:
            tenant = new_tenant("written", next(vnis), size)
            written(tenant, neighbour, leader, keys, spare)
        if "list" in parts:
            with edits_beside(neighbour, "meanwhile"), timed("entries list"):
                tenant.run("entries", "list", tenant.name)
        if "compaction" in parts:
            with edits_beside(neighbour, "while the log is compacted"):
                time.sleep(2 * HISTORY_S)


if __name__ == "__main__":
    main()
