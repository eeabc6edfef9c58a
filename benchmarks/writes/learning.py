"""How many new connections a second a controller can learn: a miss sends a digest, and it writes a row.

python -m benchmarks.writes.learning
python -m benchmarks.writes.learning --per-s 40000 --seconds 20

Each packet has a new random key. The controller is a plain gRPC client behind `tasuki connect`. A delay runs
from when a packet was due until its row is live. It exits 1 unless every connection was learnt.
"""

import argparse
import json
import multiprocessing
import random
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from finsy.proto import p4r

from benchmarks.writes import probe
from benchmarks.writes.large_tables import AT_ONCE, Tenant, Updates, edits_beside, small_cluster, timed
from benchmarks.writes.speed import spread
from tasuki.forwarding.packets import vxlan_header
from tests.support.p4runtime import INSERT, Controller, connected

VNI = 3
MEMBERS = 6
"""As in a digest of a load balancer's five-tuple and its pool's version."""
IDLE_TIMEOUT_S = 600
LAST_WAIT_S = 5.0
CONFIG = {"max_list_size": 1000, "max_timeout_ns": 20 * 10**6, "ack_timeout_ns": 10**9}


def add_learning(tenant: Tenant) -> None:
    """Have a miss of the large table send a digest, whose first member is the key."""
    program, table = tenant.program, tenant.tables[probe.LARGE]
    fields = [["h", "key"], *(["m", f"value{n}"] for n in range(1, MEMBERS))]
    elements = [{"type": "field", "value": field} for field in fields]
    program["learn_lists"] = [{"id": 1, "name": "learnt", "elements": elements}]
    sending = {"op": "generate_digest", "parameters": [{"type": "hexstr", "value": "0x1"}] * 2}
    number = 1 + max(action["id"] for action in program["actions"])
    program["actions"].append({"name": "learn", "id": number, "runtime_data": [], "primitives": [sending]})
    table["actions"].append("learn")
    table["action_ids"].append(number)
    table["next_tables"]["learn"] = "finish"
    table["default_entry"] |= {"action_id": number, "action_data": []}


def send(entrance: tuple[str, int], keys: list[int], began_s: float, per_s: int) -> None:
    header = vxlan_header(VNI)
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        for number, key in enumerate(keys):
            if (early_s := began_s + number / per_s - time.monotonic()) > 0:
                time.sleep(max(early_s, 0.002))
            host.sendto(header + probe.FRAME.pack(key, 0, 0, number), entrance)


def learn(tenant: Tenant, keys: list[int], per_s: int) -> list[float]:
    """Return the delay of each connection that was learnt, in milliseconds."""
    with (
        connected(tenant.state, tenant.name) as address,
        Controller(address) as controller,
        grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel,
        ThreadPoolExecutor(AT_ONCE + 1) as pool,
    ):
        controller.bid(1)
        (digest,) = controller.get_pipeline().p4info.digests
        controller.write((INSERT, p4r.DigestEntry(digest_id=digest.preamble.id, config=CONFIG)))
        write, updates = channel.unary_unary("/p4.v1.P4Runtime/Write"), Updates(controller)
        began_s, delays_ms = time.monotonic() + 3, list[float]()
        due_s = {key: began_s + number / per_s for number, key in enumerate(keys)}

        def pin(new: dict[int, float], list_id: int) -> None:
            write(updates.inserting(list(new), IDLE_TIMEOUT_S))
            now_s = time.monotonic()
            delays_ms.extend([1000 * (now_s - each) for each in new.values()])
            controller.send(digest_ack={"digest_id": digest.preamble.id, "list_id": list_id})

        def listen() -> None:
            while due_s:
                listed = controller.receive().digest
                told = (int.from_bytes(each.struct.members[0].bitstring) for each in listed.data)
                pool.submit(pin, {key: due_s.pop(key) for key in told if key in due_s}, listed.list_id)

        sender = multiprocessing.get_context("spawn").Process(
            target=send, args=(tenant.entrance, keys, began_s, per_s)
        )
        sender.start()
        pool.submit(listen)
        sender.join()
        deadline_s = time.monotonic() + LAST_WAIT_S
        while len(delays_ms) < len(keys) and time.monotonic() < deadline_s:
            time.sleep(0.05)
        controller.close()
        return list(delays_ms)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--per-s", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--store", default="etcd")
    options = parser.parse_args()
    keys = random.sample(range(1 << 32), options.per_s * options.seconds)
    with small_cluster(options.store) as (_, neighbour, new_tenant):
        tenant = new_tenant("learning", VNI, len(keys))
        add_learning(tenant)
        tenant.demand["pps"] = 2 * options.per_s
        tenant.write_file([])
        tenant.apply()
        with edits_beside(neighbour, "meanwhile"), timed("learning, with the start"):
            delays_ms = learn(tenant, keys, options.per_s)
        print(f"  learnt {len(delays_ms):,} of {len(keys):,} at {options.per_s:,} a second")
        print(f"  delay, ms: {spread(delays_ms or [0])}")
        shown = tenant.client.deployment(tenant.name)
        print(f"  lost: {json.dumps({**shown.drops, **shown.lost_digests})}")
        (held,) = (each.entries for each in tenant.client.tables(tenant.name) if each.name == probe.LARGE)
        if min(held, len(delays_ms)) < len(keys):
            sys.exit(1)
        tenant.discard_delivered()
        for key in random.sample(keys, 100):
            tenant.check(key)


if __name__ == "__main__":
    main()
