"""unshare --map-root-user --net python -m benchmarks.failover: how long a failure stops a register.

Three machines each have a rack, and switches that can hold the register. Three more run the control plane.
Each case gets a new deployment, whose racks all count in one cell. Its owner or its standby is then killed,
or paused, or its machine is cut off, with a leader or with all orchestrators paused.

The figure is the longest gap between two deliveries at a rack, leaving out a rack that is cut off. A gap of
the failure's whole length means that flows did not return. The exit code is 1 if any count was given twice.
"""

import argparse
import contextlib
import itertools
import json
import signal
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmarks.promises import programs, traffic
from benchmarks.promises.cluster import PATIENCE_S, Api, started
from benchmarks.promises.machines import CONTROL_MACHINES, HOSTS, NODE_MACHINES, Machines
from benchmarks.promises.record import Note

RACKS = [f"rack-{pod}" for pod in NODE_MACHINES]
PPS_OF_A_RACK = 500
FAILURE_S = 6
FAILURES = ("kill", "pause", "cut")


@dataclass(frozen=True)
class Case:
    failure: str
    victim: str
    has_leader: bool

    def __str__(self) -> str:
        return f"{self.failure} {self.victim}, {'a' if self.has_leader else 'no'} leader"


@dataclass(frozen=True)
class Arrival:
    at: float
    rack: str
    count: int


def fabric() -> Note:
    """Every leaf has a link to every spine. Only spines run tables."""
    model = {"tables_per_stage": 16, "sram_blocks_per_stage": 80, "tcam_blocks_per_stage": 24}
    model |= {"registers_per_stage": 4, "route_entries": 16384, "reprogram_ms": 300}
    domains = {
        kind: {f"{kind}-{pod}{number}": pod for pod in NODE_MACHINES for number in (1, 2)}
        for kind in ("leaf", "spine")
    }
    return {
        "name": "pods",
        "metadata_budget_bytes": 48,
        "mtu_bytes": 1514,
        "models": {"leaf": model | {"stages": 0}, "spine": model | {"stages": 4}},
        "switches": [
            {"name": name, "model": kind, "domain": pod}
            for kind, switches in domains.items()
            for name, pod in switches.items()
        ],
        "links": [{"a": a, "b": b, "mbps": 1000} for a, b in itertools.product(*domains.values())],
        "endpoints": [
            {"name": f"rack-{pod}", "switches": [f"leaf-{pod}1", f"leaf-{pod}2"]} for pod in NODE_MACHINES
        ],
    }


def document(first_vni: int, deliver_to: str) -> Note:
    """Each rack has an odd port, whose packets leave by the next."""
    program = programs.program(programs.Shape(depth=0))
    arrived_at = {"type": "field", "value": ["standard_metadata", "ingress_port"]}
    following = {"op": "+", "left": arrived_at, "right": {"type": "hexstr", "value": "0x1"}}
    choice_of_port = program["actions"][-1]["primitives"][0]["parameters"]
    choice_of_port[1] = {"type": "expression", "value": {"type": "expression", "value": following}}
    ports = [
        {"port": port, "endpoint": RACKS[(port - 1) // 2], "vni": first_vni + port, "deliver_to": deliver_to}
        for port in range(1, 2 * len(RACKS) + 1)
    ]
    demand = [
        {"from": port, "to": port + 1, "pps": PPS_OF_A_RACK, "packet_bytes": 128}
        for port in range(1, len(ports), 2)
    ]
    return {"program": program, "ports": ports, "demand": demand, "copies": 2}


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.time() + PATIENCE_S
    while not condition():
        if time.time() > deadline:
            raise TimeoutError("the cluster did not settle")
        time.sleep(0.2)


@contextlib.contextmanager
def flowing(receiver: socket.socket, vxlan: dict[str, str], first_vni: int) -> Iterator[list[Arrival]]:
    arrivals, stop = [], threading.Event()

    def send() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not stop.wait(1 / PPS_OF_A_RACK):
                for number, rack in enumerate(RACKS):
                    datagram = traffic.vxlan_header(first_vni + 2 * number + 1) + programs.frame(0)
                    sender.sendto(datagram, traffic.address_of(vxlan[rack]))

    def receive() -> None:
        while not stop.is_set():
            with contextlib.suppress(TimeoutError):
                datagram = receiver.recv(1 << 16)
                port = int.from_bytes(datagram[4:7]) - first_vni
                count = int.from_bytes(datagram[traffic.VXLAN_BYTES + programs.COUNT_AT :][:4])
                if port > 0:
                    arrivals.append(Arrival(time.time(), RACKS[(port - 1) // 2], count))

    threads = [threading.Thread(target=each) for each in (send, receive)]
    for thread in threads:
        thread.start()
    try:
        yield arrivals
    finally:
        stop.set()
        for thread in threads:
            thread.join()


@contextlib.contextmanager
def failed(cluster: Machines, case: Case, switch: str) -> Iterator[list[str]]:
    """Yield the racks that still have a path."""
    machine = cluster.machine_of(switch)
    if case.failure == "cut":
        cluster.cut(machine, CONTROL_MACHINES + NODE_MACHINES, resets=False)
        yield [rack for rack in RACKS if cluster.machine_of(rack) != machine]
        cluster.heal()
    elif case.failure == "pause":
        cluster.signal([switch], signal.SIGSTOP)
        yield RACKS
        cluster.signal([switch], signal.SIGCONT)
    else:
        cluster.signal([switch], signal.SIGKILL)
        yield RACKS
        cluster.start([switch], wipe=False)


def measure(
    cluster: Machines, api: Api, receiver: socket.socket, case: Case, number: int
) -> tuple[float, int]:
    """Return the longest gap in seconds, and how many counts were given twice."""
    path, first_vni = f"/v1/deployments/case{number}", 100 * (number + 1)
    answer = api.call("PUT", path, document(first_vni, "{}:{}".format(*receiver.getsockname())))
    if answer.status != 201:
        raise RuntimeError(answer.document)
    wait_for(lambda: (status := api.get(path))["live_version"] and not status["warnings"])
    vxlan = {each["name"]: each["vxlan"] for each in api.get("/v1/endpoints")}
    orchestrators = [] if case.has_leader else cluster.named("orchestrator")
    with flowing(receiver, vxlan, first_vni) as arrivals:
        time.sleep(3)
        owner = api.get(f"{path}/registers")[0]["owner"]
        [standby] = set(api.get(path)["hosts"]) - {owner}
        cluster.signal(orchestrators, signal.SIGSTOP)
        with failed(cluster, case, owner if case.victim == "owner" else standby) as racks:
            began = time.time()
            time.sleep(FAILURE_S)
        cluster.signal(orchestrators, signal.SIGCONT)
        time.sleep(3)
    api.call("DELETE", path)
    wait_for(lambda: all(each["state"] == "in_service" for each in api.get("/v1/switches")))
    gaps = []
    for rack in racks:
        times = [each.at for each in arrivals if each.rack == rack and 0 < each.at - began < FAILURE_S]
        gaps += (later - earlier for earlier, later in itertools.pairwise([began, *times, began + FAILURE_S]))
    return max(gaps), len(arrivals) - len({each.count for each in arrivals})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--failures", nargs="+", choices=FAILURES, default=FAILURES)
    failures, all_twice = parser.parse_args().failures, 0
    cases = itertools.starmap(Case, itertools.product(failures, ("owner", "standby"), (True, False)))
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "fabric.json")).write_text(json.dumps(fabric()))
        machines = Machines(file, Path(folder, "state"))
        with started(machines), traffic.open_receiver(HOSTS) as receiver:
            receiver.settimeout(0.1)
            api = Api(machines.state / "cluster.json")
            for number, case in enumerate(cases):
                gap_s, twice = measure(machines, api, receiver, case, number)
                print(f"{case!s:26} gap {gap_s * 1000:5.0f} ms, {twice} counts twice", flush=True)
                all_twice += twice
    return int(all_twice > 0)


if __name__ == "__main__":
    sys.exit(main())
