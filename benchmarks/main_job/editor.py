"""Submits a workload's edits on a schedule that does not wait for the cluster, and times each."""

import hashlib
import json
import math
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

import msgspec

from tasuki.api import RefusedError
from tasuki.cluster.exercise import Exercise
from tasuki.emulator.traffic import Traffic, TrafficVersion

KINDS = ("tables", "entries", "refusals")
_PREPARING_S = 2.0
"""The checker of packets hears of an edit this long before it is due."""
_MOST_READERS = 8
_MOST_WAITING = 512
_ROWS_THAT_NO_FABRIC_HOLDS = (1 << 31) - 1


@dataclass(frozen=True, slots=True)
class Edit:
    """`wait_s` runs from when the edit was due until the client knew that it was live, or refused.

    It is infinite if the edit was wrongly refused, or wrongly accepted. `phases_s` are the leader's.
    """

    file: str
    deployment: str
    kind: str
    answered_s: float
    wait_s: float
    metadata_bytes: int = 0
    others_detoured: int = 0
    phases_s: Mapping[str, float] = field(default_factory=dict)


class _Read(NamedTuple):
    version: TrafficVersion
    body: bytes
    program: bytes
    """Its digest."""


class Editor:
    """An edit waits only for the answer to its own deployment's previous edit, and that wait counts."""

    def __init__(self, exercise: Exercise, traffic: Traffic, *, poisson: bool) -> None:
        self._exercise = exercise
        self._traffic = traffic
        self._unsent = list(exercise.edits)
        self._random = random.Random(0) if poisson else None
        self._programs = {each.version.name: each.program for each in read_all(exercise.firsts)}
        self.latest = {version.name: version for version in exercise.firsts}
        self.edits: list[Edit] = []

    def submit_next(self, count: int, gap_s: float) -> list[Edit]:
        return self._submit(self._unsent[:count], gap_s)

    def submit_burst(self, most: int) -> list[Edit]:
        """Submit the next edit of `most` deployments at once."""
        next_of_each: dict[str, TrafficVersion] = {}
        for edit in self._acceptable():
            next_of_each.setdefault(edit.name, edit)
        return self._submit(list(next_of_each.values())[:most], 0)

    def submit_planned(self) -> tuple[float, Edit]:
        """Plan the next edit and then submit it. Return the plan's forecast too."""
        version = self._acceptable()[0]
        expected_s = self._exercise.client.plan(version.name, version.request()).expected_s
        return expected_s, self._submit([version], 0)[0]

    def submit_oversized(self, count: int) -> list[Edit]:
        """Submit live versions again, one at a time, each with a table that is too large for the fabric."""
        edits = []
        for name, version in list(self.latest.items())[:count]:
            document = json.loads(version.request())
            tables = [table for part in document["program"]["pipelines"] for table in part["tables"]]
            [table for table in tables if table["key"]][-1]["max_size"] = _ROWS_THAT_NO_FABRIC_HOLDS
            body, started_s = json.dumps(document).encode(), time.monotonic()
            try:
                self._exercise.client.apply(name, body)
                wait_s = math.inf
            except RefusedError:
                wait_s = time.monotonic() - started_s
            edits.append(Edit(f"oversized-{name}", name, "refusals", wait_s, wait_s))
        self.edits += edits
        return edits

    def _acceptable(self) -> list[TrafficVersion]:
        return [edit for edit in self._unsent if edit.path.stem not in self._exercise.refused_edits]

    def _submit(self, versions: Sequence[TrafficVersion], gap_s: float) -> list[Edit]:
        sent = {version.path for version in versions}
        self._unsent = [version for version in self._unsent if version.path not in sent]
        all_read = read_all(versions)
        gaps_s = (self._random.expovariate(1) * gap_s if self._random else gap_s for _ in versions)
        moments_s = accumulate(gaps_s, initial=time.monotonic() + min(_PREPARING_S, len(versions) / 20))
        answered: dict[str, threading.Event] = {}
        futures = []
        with ThreadPoolExecutor(_MOST_WAITING) as pool:
            for read, due_s in zip(all_read, moments_s, strict=False):
                time.sleep(max(0, due_s - _PREPARING_S - time.monotonic()))
                name = read.version.name
                previous, answered[name] = answered.get(name), threading.Event()
                futures.append(pool.submit(self._edit, read, due_s, previous, answered[name]))
        edits = [future.result() for future in futures]
        self.edits += edits
        return edits

    def _edit(
        self, read: _Read, due_s: float, previous: threading.Event | None, answered: threading.Event
    ) -> Edit:
        version, body, program = read
        name, file = version.name, version.path.stem
        try:
            if previous:
                previous.wait()
            kind = "entries" if program == self._programs[name] else "tables"
            number = self._exercise.submit(self._traffic, version, at_s=due_s, body=body)
            answered_s = time.monotonic() - due_s
            if number is not None:
                self.latest[name], self._programs[name] = version, program
        finally:
            answered.set()
        if file in self._exercise.refused_edits:
            return Edit(file, name, "refusals", answered_s, answered_s if number is None else math.inf)
        if number is None:
            return Edit(file, name, kind, answered_s, math.inf)
        wait_s = self._exercise.wait_until_live(self._traffic, name, number) - due_s
        stored = next((each for each in self._exercise.client.versions(name) if each.number == number), None)
        if stored is None:  # A busy tenant has made ten more versions since.
            return Edit(file, name, kind, answered_s, wait_s)
        costs = stored.metadata_bytes, stored.others_detoured, stored.phases_s
        return Edit(file, name, kind, answered_s, wait_s, *costs)


def read_all(versions: Sequence[TrafficVersion]) -> list[_Read]:
    """Read files before any is due. Each tenant has a machine for that, and here one process plays all."""
    workers = min(_MOST_READERS, len(os.sched_getaffinity(0)))
    if len(versions) <= _MOST_READERS:
        return list(map(_read, versions))
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(_read, versions))


def _read(version: TrafficVersion) -> _Read:
    body = version.request()
    program = msgspec.json.decode(body, type=dict[str, msgspec.Raw])["program"]
    return _Read(version, body, hashlib.sha256(program).digest())
