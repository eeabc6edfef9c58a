"""Tenants' hosts. Sender and receiver are processes of their own, so that no client's work delays them."""

import contextlib
import itertools
import multiprocessing
import random
import socket
import struct
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

from .workload import MARK_BYTES, Stream, outcome_of

MARK = struct.Struct("!4sHHQ")  # MAGIC, stream, flow, serial
MAGIC = b"oath"
STRANGER = 2**63  # The serial of a datagram that bears no mark.
VXLAN_BYTES = 8
SO_RCVBUFFORCE = 33
IDLE_S, BURST_S = 38, 2  # An idle stream's packets come in bursts.

Flow = tuple[int, int, int, bytes, tuple[str, int]]  # stream, flow, fan-out, datagram less its mark, address


def open_receiver(host: str) -> socket.socket:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 27)
    with contextlib.suppress(PermissionError):
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 27)
    receiver.bind((host, 0))
    return receiver


def overflowed(receiver: socket.socket) -> int:
    """Datagrams that the kernel dropped at our own door, which would pass for the cluster's losses."""
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    return sum(int(row[-1]) for row in rows if row[1].endswith(f":{receiver.getsockname()[1]:04X}"))


def address_of(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def vxlan_header(vni: int) -> bytes:
    return b"\x08\0\0\0" + vni.to_bytes(3) + b"\0"


def flows_of(streams: list[Stream], vxlan: dict[str, str]) -> list[Flow]:
    flows = []
    for index, stream in enumerate(streams):
        for flow in stream.steady_flows():
            endpoint, vni = stream.versions[0].entrance(flow)
            frame = bytes.fromhex(stream.versions[0].vectors["packets"][flow]["in"])
            datagram = vxlan_header(vni) + frame[:-MARK_BYTES]
            flows.append((index, flow, stream.fan_out, datagram, address_of(vxlan[endpoint])))
    return flows


def _send(flows: list[Flow], idle_streams: set[int], pps: int, seed: int, file: Path, stop: Event) -> None:
    """A tenth of the flows are busy, since only packets close together can overtake each other."""
    rng = random.Random(seed)
    shares = [20 if rng.random() < 0.1 else 1 for _ in flows]
    in_a_burst = list(itertools.accumulate(shares))
    otherwise = list(
        itertools.accumulate(s * (f[0] not in idle_streams) for s, f in zip(shares, flows, strict=True))
    )
    serial, began = 0, time.time()
    due = began
    with socket.socket(type=socket.SOCK_DGRAM) as sender, file.open("wb") as log:
        while not stop.is_set():
            # After a stall, carry on at the same rate: a burst would overload links by our own fault.
            due = max(due + 5 / pps, time.time() - 0.02)
            time.sleep(max(0, due - time.time()))
            weights = in_a_burst if (due - began) % (IDLE_S + BURST_S) < BURST_S else otherwise
            for stream, flow, fan_out, datagram, address in rng.choices(flows, cum_weights=weights, k=5):
                for copy in range(fan_out):
                    log.write(struct.pack("<dHH", time.time(), stream, flow + copy))
                sender.sendto(datagram + MARK.pack(MAGIC, stream, flow, serial), address)
                serial += fan_out


def _receive(
    receiver: socket.socket, counters_at: list[int | None], second_vnis: set[int], file: Path, stop: Event
) -> None:
    receiver.settimeout(0.2)
    with file.open("wb") as log:
        while True:
            try:
                datagram = receiver.recv(1 << 16)
            except TimeoutError:
                if stop.is_set():
                    return
                continue
            vni, frame = int.from_bytes(datagram[4:7]), datagram[VXLAN_BYTES:]
            magic, stream, _, serial = MARK.unpack(frame[-MARK_BYTES:].rjust(MARK_BYTES))
            if magic != MAGIC or stream >= len(counters_at):
                stream, serial = 0, STRANGER
            elif vni in second_vnis:
                serial += 1
            at = counters_at[stream]
            count = 0 if at is None else int.from_bytes(frame[at : at + 4])
            outcome = outcome_of(vni, frame, at)
            log.write(struct.pack("<dQQI", time.time(), serial, outcome, count))


@contextlib.contextmanager
def beside(target: object, *arguments: object) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    process = context.Process(target=target, args=(*arguments, stop), daemon=True)
    process.start()
    try:
        yield
    finally:
        stop.set()
        process.join()
    if process.exitcode:
        raise ChildProcessError("a process of the check died, so the record is incomplete")


def sending(
    streams: list[Stream], flows: list[Flow], pps: int, seed: int, folder: Path
) -> contextlib.AbstractContextManager[None]:
    idle_streams = {index for index, stream in enumerate(streams) if stream.is_idle}
    return beside(_send, flows, idle_streams, pps, seed, folder / "sent.bin")


def receiving(
    receiver: socket.socket, streams: list[Stream], folder: Path
) -> contextlib.AbstractContextManager[None]:
    counters_at = [stream.counter_at for stream in streams]
    second_vnis = {vni for stream in streams for vni in stream.second_vnis}
    return beside(_receive, receiver, counters_at, second_vnis, folder / "received.bin")
