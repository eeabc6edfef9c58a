"""Backups that are taken under load and faults, and the restore of the last, which ends a run."""

import socket
import subprocess
import time
from pathlib import Path

from .cluster import Api, command
from .probes import CONTROLLED, WRITTEN
from .record import Note, Recorder
from .traffic import VXLAN_BYTES, Flow
from .workload import MARK_BYTES, Stream, outcome_of

LIVE_WITHIN_S = 90
ARRIVE_WITHIN_S = 2
_FILE = "last.backup"


def back_up(recorder: Recorder, state: Path) -> None:
    """It may fail, as when the store is down. The one before must then still be good."""
    began = time.time()
    code = _store(recorder, "backup", recorder.folder / _FILE, "--state", state)
    recorder.note("backup", code=code, began=began, ended=time.time())


def restore(api: Api, recorder: Recorder, state: Path) -> Note | None:
    """Restore the last backup, and return what the cluster then has, once all of it is live."""
    if not (recorder.folder / _FILE).exists():
        return None
    before, at = _versions(api), time.time()
    code = _store(recorder, "restore", recorder.folder / _FILE, "--state", state, "--yes")
    versions = _versions(api)
    for maintenance in api.get("/v1/maintenance"):
        api.call("DELETE", f"/v1/maintenance/{maintenance['name']}")
    for name in versions:
        api.call("POST", f"/v1/deployments/{name}/resume")
    deadline = time.time() + LIVE_WITHIN_S
    while (waiting := _waiting(api)) and time.time() < deadline:
        time.sleep(0.5)
    entries = {name: api.get(f"/v1/deployments/{name}/entries") for name in (WRITTEN, CONTROLLED)}
    values = {
        name: sorted(row["action_params"]["to"] for row in read["table_entries"])
        for name, read in entries.items()
    }
    return {
        "at": at,
        "code": code,
        "before": before,
        "versions": versions,
        "waiting": waiting,
        "values": values,
    }


def try_flows(receiver: socket.socket, streams: list[Stream], flows: list[Flow]) -> list[list[int]]:
    """Send a packet of each flow, and return the stream, the flow and the outcome of all that arrives."""
    arrivals = []
    receiver.settimeout(ARRIVE_WITHIN_S)
    for stream, flow, _, datagram, address in flows:
        receiver.sendto(datagram + stream.to_bytes(8) + flow.to_bytes(8), address)
        time.sleep(0.002)
    try:
        while datagram := receiver.recv(1 << 16):
            vni, frame = int.from_bytes(datagram[4:7]), datagram[VXLAN_BYTES:]
            stream, flow = int.from_bytes(frame[-MARK_BYTES:-8]), int.from_bytes(frame[-8:])
            if stream < len(streams):
                flow += vni in streams[stream].second_vnis
                arrivals.append([stream, flow, outcome_of(vni, frame, streams[stream].counter_at)])
    except TimeoutError:
        pass
    return arrivals


def _store(recorder: Recorder, *arguments: object) -> int:
    with (recorder.folder / "store.log").open("a") as log:
        return subprocess.call([command(), "store", *arguments], stdout=log, stderr=log)


def _versions(api: Api) -> dict[str, int]:
    return {row["name"]: row["version"] for row in api.get("/v1/deployments")}


def _waiting(api: Api) -> dict[str, str]:
    rows = api.get("/v1/deployments")
    return {
        r["name"]: r["waiting_for"] for r in rows if r["live_version"] != r["version"] or r["waiting_for"]
    }
