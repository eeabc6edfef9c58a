"""The quiet rack's links are slowed, and two deployments send to it: one within its demand, one far beyond.

It only takes notes: see `excess_goes_first`.
"""

import contextlib
import itertools
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from . import operations, programs
from .cluster import PATIENCE_S, Api
from .probes import FIRST_VNI, document_of
from .record import Note, Recorder
from .traffic import address_of, open_receiver, vxlan_header
from .workload import QUIET_RACK

MODEST, GREEDY = "check-scratch-modest", "check-scratch-greedy"
DEMAND_PPS, PACKET_BYTES, LINK_MBPS = 20, 1000, 0.5

_VNIS = {MODEST: FIRST_VNI + 90, GREEDY: FIRST_VNI + 100}
_ROUND_S = 1 / (0.9 * DEMAND_PPS)
_IN_A_ROUND = {MODEST: 1, GREEDY: 30}
_SETTLE_S = 8  # Longer than counts may lag.


@contextlib.contextmanager
def staged(api: Api, recorder: Recorder, listen: str) -> Iterator[list[Callable[[threading.Event], None]]]:
    """Yields the job that sends. Afterwards the fabric is as it was."""
    fabric = api.get("/v1/fabric")
    operations.change_links(api, recorder, _slowed(fabric))
    with open_receiver(listen) as receiver:
        for name in _VNIS:
            _deploy(api, name, fabric["endpoints"][0]["name"], "{}:{}".format(*receiver.getsockname()))
        entrance = address_of(api.get(f"/v1/endpoints/{fabric['endpoints'][0]['name']}")["vxlan"])
        at, sent, arrived = time.time(), Counter(), Counter()
        yield [lambda stop: _send(receiver, entrance, sent, arrived, stop)]
        until = time.time()
        _collect(receiver, arrived, _SETTLE_S)
    for name in _VNIS:
        drops = api.get(f"/v1/deployments/{name}")["drops"]
        counts = {"sent": sent[name], "arrived": arrived[name], "rounds": sent[MODEST], "drops": drops}
        recorder.note("overload", name=name, at=at, until=until, **counts)
        api.call("DELETE", f"/v1/deployments/{name}")
    operations.change_links(api, recorder, fabric)


def _slowed(fabric: Note) -> Note:
    leaves = next(set(rack["switches"]) for rack in fabric["endpoints"] if rack["name"] == QUIET_RACK)
    slowed = [
        link | {"mbps": LINK_MBPS} if leaves & {link["a"], link["b"]} else link for link in fabric["links"]
    ]
    return fabric | {"links": slowed}


def _deploy(api: Api, name: str, rack: str, deliver_to: str) -> None:
    body = document_of(name, [rack, QUIET_RACK], _VNIS[name], [])
    body["ports"][1]["deliver_to"] = deliver_to
    body["demand"] = [{"from": 1, "to": 2, "pps": DEMAND_PPS, "packet_bytes": PACKET_BYTES}]
    body["program"] = programs.program(programs.Shape(1, register_cells=0))
    answer = api.call("PUT", f"/v1/deployments/{name}", body, key=f"{name}-{time.time()}")
    if answer.status != 201:
        raise ValueError(f"{name} got {answer.status} {answer.document}")
    while not api.get(f"/v1/deployments/{name}")["live_version"]:
        if time.time() > answer.ended + PATIENCE_S:
            raise TimeoutError(f"{name} did not go live")
        time.sleep(0.2)


def _send(
    host: socket.socket, entrance: tuple[str, int], sent: Counter, arrived: Counter, stop: threading.Event
) -> None:
    """Each packet is a flow of its own, so that both deployments use every link."""
    serials = itertools.count()
    while not stop.wait(_ROUND_S):
        for name, count in _IN_A_ROUND.items():
            for serial in itertools.islice(serials, count):
                frame = programs.frame(0, serial=serial, length=PACKET_BYTES)
                host.sendto(vxlan_header(_VNIS[name] + 1) + frame, entrance)
            sent[name] += count
        _collect(host, arrived, 0.001)


def _collect(receiver: socket.socket, arrived: Counter, until_quiet_s: float) -> None:
    names = {vni + 2: name for name, vni in _VNIS.items()}
    receiver.settimeout(until_quiet_s)
    with contextlib.suppress(TimeoutError):
        while True:
            arrived[names[int.from_bytes(receiver.recv(1 << 16)[4:7])]] += 1
