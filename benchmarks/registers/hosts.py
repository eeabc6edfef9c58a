"""The tenants' hosts, and their record: each packet as it was sent, and each datagram as it arrived."""

import itertools
import random
import socket
import time
from collections import defaultdict
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path

import numpy as np

from benchmarks.promises.record import Note, read_notes
from benchmarks.promises.traffic import vxlan_header

from .tenants import FLOWS, REGISTERS, TENANTS

TICK_S = 0.01
BUSY_FLOWS, BUSY_SHARE = 2, 6
TAIL = b"must arrive as it was sent"

SENT = np.dtype([("at", "<f8"), ("tenant", "u1"), ("flow", "u1")])  # A packet's serial is its row.
RECEIVED = np.dtype(
    [
        *(("at", "<f8"), ("length", "<u2"), ("flags", ">u4"), ("vni_shifted", ">u4")),
        *(("ethernet", "S14"), ("serial", ">u4"), ("flow", "u1"), ("target", "u1"), ("passes", "u1")),
        *(("copy", "u1"), ("early", ">u2"), ("late", ">u2")),
        *(("counts", ">u4", (2, len(REGISTERS))), ("tail", f"S{len(TAIL)}")),  # The last pass comes first.
    ]
)
DATAGRAM_BYTES = RECEIVED.itemsize - RECEIVED.fields["flags"][1]
_WRITTEN_BYTES = RECEIVED.fields["tail"][1] - RECEIVED.fields["passes"][1]


@dataclass(frozen=True)
class Record:
    notes: defaultdict[str, list[Note]]
    sent: np.ndarray
    received: np.ndarray


def read_record(folder: Path) -> Record:
    received = np.fromfile(folder / "received.bin", RECEIVED)
    return Record(read_notes(folder), np.fromfile(folder / "sent.bin", SENT), received)


def ethernet(flow: int) -> bytes:
    return bytes([2, 0, 0, 0, 1, flow, 2, 0, 0, 0, 2, flow, 0x88, 0xB5])


def send(entrances: dict[int, tuple[str, int]], pps: int, seed: int, folder: Path, stop: Event) -> None:
    """A few flows are busy, since only packets close together can overtake each other."""
    rng, flows = random.Random(seed), list(itertools.product(range(len(TENANTS)), range(len(FLOWS))))
    shares = [BUSY_SHARE if flow < BUSY_FLOWS else 1 for _, flow in flows]
    serials, due = itertools.count(), time.time()
    with socket.socket(type=socket.SOCK_DGRAM) as sender, (folder / "sent.bin").open("wb", 0) as log:
        while not stop.is_set():
            due = max(due + TICK_S, time.time() - TICK_S)
            time.sleep(max(0, due - time.time()))
            for tenant, flow in rng.choices(flows, shares, k=round(pps * TICK_S)):
                source, target = FLOWS[flow]
                probe = ethernet(flow) + next(serials).to_bytes(4) + bytes([flow, target])
                header = vxlan_header(TENANTS[tenant].first_vni + source)
                log.write(np.array((time.time(), tenant, flow), SENT).tobytes())
                sender.sendto(header + probe + bytes(_WRITTEN_BYTES) + TAIL, entrances[source])


def receive(receiver: socket.socket, folder: Path, stop: Event) -> None:
    receiver.settimeout(0.2)
    with (folder / "received.bin").open("wb", 0) as log:
        while True:
            try:
                datagram = receiver.recv(1 << 16)
            except TimeoutError:
                if stop.is_set():
                    return
                continue
            start = np.float64(time.time()).tobytes() + len(datagram).to_bytes(2, "little")
            log.write(start + datagram[:DATAGRAM_BYTES].ljust(DATAGRAM_BYTES))


def silent_flows(folder: Path, since: float) -> list[tuple[str, int]]:
    """List the flows of which no packet that was sent after a time has arrived yet."""
    received, sent = _mapped(folder / "received.bin", RECEIVED), _mapped(folder / "sent.bin", SENT)
    lately = sent[received["serial"][-5000:].clip(max=len(sent) - 1)]
    heard = set(lately[lately["at"] > since][["tenant", "flow"]].tolist())
    flows = itertools.product(range(len(TENANTS)), range(len(FLOWS)))
    return [(TENANTS[tenant].name, flow) for tenant, flow in flows if (tenant, flow) not in heard]


def _mapped(file: Path, row: np.dtype) -> np.ndarray:
    return np.memmap(file, row, "r", shape=file.stat().st_size // row.itemsize)
