"""Reads what the cluster says of itself, and what it costs, all through a run."""

import contextlib
import random
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .cluster import Api, Processes
from .probes import IDLE, TALLY
from .programs import COUNTER, REGISTER, frame
from .record import Note, Recorder
from .traffic import MAGIC, MARK


@dataclass
class Observer:
    api: Api
    recorder: Recorder
    names: list[str]
    rng: random.Random
    _last_event: int = 0

    def events(self) -> None:
        answer = self.api.call("GET", f"/v1/events?after={self._last_event}&limit=4096")
        for event in answer.document if answer.status == 200 else ():
            self._last_event = max(self._last_event, event["serial"])
            self.recorder.note("event", what=event.pop("kind"), **event)

    def switches(self) -> None:
        """Totals, and the fullest use of each resource, in the fabric and in one switch's stages."""
        switches = self.api.get("/v1/switches")
        one = self.rng.choice([switch for switch in switches if switch["deployments"]] or switches)
        uses = [(switch["name"], switch["resources"]) for switch in switches]
        totals = Counter()
        for _, resources in uses:
            totals.update({resource: use["used"] for resource, use in resources.items()})
        uses += [(one["name"], stage) for stage in self.api.get(f"/v1/switches/{one['name']}")["stages"]]
        fullest: Note = {}
        for name, resources in uses:
            for resource, use in resources.items():
                room = [use["limit"] - use["used"], name]
                fullest[resource] = min(fullest.get(resource, room), room)
        totals["empty_switches"] = sum(not switch["resources"]["stages"]["used"] for switch in switches)
        self.recorder.note("switches", at=time.time(), least_room=fullest, totals=totals)

    def capture(self) -> None:
        """The true lengths of our packets on a link just after a segment has run."""
        answer = self.api.call("GET", f"/v1/deployments/{self.rng.choice(self.names)}/routes")
        routes = [route for route in answer.document.get("routes", ()) if route["share"]]
        links = [route["path"][at : at + 2] for route in routes for at in route["runs"]]
        if not (links := [link for link in links if len(set(link)) == 2]):
            return
        node, neighbour = self.rng.choice(links)
        answer = self.api.call(
            "POST", "/v1/captures", {"node": node, "neighbour": neighbour, "duration_s": 1}
        )
        lengths = set()
        for packet in answer.document if answer.status == 200 else ():
            data = bytes.fromhex(packet["data"])
            if data[-MARK.size :].startswith(MAGIC):
                lengths.add((*MARK.unpack(data[-MARK.size :])[1:3], len(data)))
        self.recorder.note("capture", link=[node, neighbour], lengths=sorted(lengths), **answer.times)

    def arrays(self) -> None:
        """Each tally's counter and register. A trace must change neither."""
        self.api.call("POST", f"/v1/deployments/{TALLY}/trace", {"port": 1, "frame": frame(0).hex()})
        for name in (TALLY, IDLE):
            answer = self.api.call("GET", f"/v1/deployments/{name}/counters")
            if answer.status == 200:
                packets = sum(cell["packets"] for cell in answer.document["arrays"].get(COUNTER, ()))
                said = {key: value for key, value in answer.document.items() if key != "arrays"}
                self.recorder.note("counter", name=name, packets=packets, **said | answer.times)
            answer = self.api.call("GET", f"/v1/deployments/{name}/registers")
            if answer.status == 200:
                found = next((array for array in answer.document if array["name"] == REGISTER), {})
                read = {"owner": found.get("owner"), "cells": found.get("cells", {})}
                self.recorder.note("register", name=name, **read | answer.times)

    def footprint(self, processes: Processes) -> None:
        """Each role's proportional memory, children included, and the room that the store takes on disk."""
        megabytes = Counter()
        for process in processes.listed():
            megabytes[f"{process['role']}_mb"] += _memory_kb(process["pid"]) / 1024
        for file in (processes.state / "disks").rglob("*"):
            with contextlib.suppress(OSError):
                megabytes["store_db_mb" if file.name == "db" else "store_log_mb"] += (
                    file.stat().st_size / 2**20
                )
        self.recorder.note("footprint", at=time.time(), totals=megabytes)


def _memory_kb(pid: int) -> int:
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        children = [
            c for task in Path(f"/proc/{pid}/task").glob("*/children") for c in task.read_text().split()
        ]
    except OSError:
        return 0
    own = sum(int(line.split()[1]) for line in lines if line.startswith("Pss:"))
    return own + sum(_memory_kb(int(child)) for child in children)
