"""A tenant whose register numbers its packets, and the hosts that check those numbers."""

import contextlib
import itertools
import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tasuki import api
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tasuki.p4runtime.p4info import read_p4info
from tests.support.cluster import RACKS
from tests.support.p4runtime import document
from tests.support.waiting import eventually

_FOLDER = Path(__file__).parents[1] / "support" / "programs" / "p4runtime"
P4INFO_TEXT = (_FOLDER / "numbering.p4info.txtpb").read_text()
P4INFO = read_p4info(P4INFO_TEXT)
NAME, VNI, KNOWN, CELL, PPS = "numbering", 100, 1, 777, 100
_COUNTS_LAG_S = 15
FRAME = struct.Struct("!4xHII")


def host(address):
    return {
        "table": "ingress.hosts",
        "match": {"h.frame.address": address},
        "action_name": "ingress.known",
        "action_params": {},
    }


class Numbering:
    """`arrivals` has the serial and the register's number of each packet that has come out."""

    def __init__(self, rig):
        self.client, self.sent, self.arrivals = rig.client, 0, []
        self._host = rig.stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self._host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self._host.bind(("127.0.0.1", 0))
        self._host.settimeout(0.1)
        address, port = self.client.endpoint(RACKS[0]).vxlan.split(":")
        self._rack, self._sizes = (address, int(port)), itertools.count(64)
        self.edit()
        self._pool, over = rig.stack.enter_context(ThreadPoolExecutor(2)), threading.Event()
        self._pool.submit(self._receive, over)
        rig.stack.callback(over.set)

    def body(self, **keys):
        program = json.loads((_FOLDER / "numbering.json").read_bytes())
        (hosts,) = (t for t in program["pipelines"][0]["tables"] if t["name"] == "ingress.hosts")
        hosts["max_size"] = next(self._sizes)
        entries = {"table_entries": [host(KNOWN)], "digest_entries": [{"digest": "stranger_t"}]}
        given = {"program": program, "p4info": P4INFO_TEXT, "entries": entries, "stock": True, "copies": 1}
        given["demand"] = [{"from": 1, "to": 2, "pps": PPS, "packet_bytes": 64}]
        return document(VNI, deliver_to="{}:{}".format(*self._host.getsockname()), **given | keys)

    def edit(self):
        """Each edit changes a table, and so needs a switch to be reprogrammed."""
        self.client.wait_until_live(NAME, self.client.apply(NAME, self.body()).version)

    def send(self, address=KNOWN):
        self._host.sendto(vxlan_header(VNI) + FRAME.pack(address, 0, self.sent), self._rack)
        self.sent += 1

    @contextlib.contextmanager
    def sending(self):
        def go_on():
            while not over.wait(1 / PPS):
                self.send()

        over = threading.Event()
        work = self._pool.submit(go_on)
        try:
            self.await_more()
            yield
            self.await_more()
        finally:
            over.set()
            work.result()

    def await_more(self):
        """Wait until a packet that has yet to be sent has come out."""
        first = self.sent + 5
        eventually(lambda: self.arrivals and self.arrivals[-1][0] > first)

    def _receive(self, over):
        while not over.is_set():
            with contextlib.suppress(TimeoutError):
                _, number, serial = FRAME.unpack(self._host.recv(2000)[VXLAN_HEADER_BYTES:])
                self.arrivals.append((serial, number))

    @property
    def owner(self):
        (register,) = self.client.registers(NAME)
        return register.owner

    @property
    def relay(self):
        """A switch that its packets cross, and that runs no segment."""
        route = max(
            (r for r in self.client.routes(NAME).routes if (r.from_port, r.to_port) == (1, 2)),
            key=lambda r: r.share,
        )
        return next(switch for switch in route.path if switch not in self.client.deployment(NAME).hosts)

    def drain(self, switch):
        self.client.drain("works", api.MaintenanceRequest(switches=[switch]))
        assert self.client.wait_until_drained("works").drained == (switch,)
        self.client.undrain("works")

    def counts(self):
        arrays = self.client.counters(NAME).arrays.items()
        return {name: sorted((cell.packets, cell.size_bytes) for cell in cells) for name, cells in arrays}

    def await_that_all_is_accounted_for(self):
        deadline_s = time.monotonic() + _COUNTS_LAG_S
        while len(self.arrivals) + sum((drops := self.client.deployment(NAME).drops).values()) != self.sent:
            assert time.monotonic() < deadline_s, f"{self.sent} sent, {len(self.arrivals)} arrived, {drops}"
            time.sleep(0.1)
