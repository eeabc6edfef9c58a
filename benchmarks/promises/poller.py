"""The readings whose timing is judged: every deployment's status, and where its copies are.

They are taken by a process of their own, ahead of the nodes where that is allowed. On a full machine the
gaps between them would otherwise be our own.
"""

import contextlib
import itertools
import os
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

from .cluster import Api
from .record import Note, Recorder
from .traffic import beside

STATUSES_EVERY_S, COPIES_EVERY_S = 0.3, 0.08
STATUS_KEYS = ("version", "live_version", "metadata_bytes", "drops", "register_losses", "waiting_for")
STATUS_KEYS += ("entered", "replicated", "entered_or_replicated", "delivered", "stale_counts_s")
STATUS_KEYS += ("waiting", "unknown_fate", "late")
STATUS_KEYS += ("reachable_version", "unreachable_ports", "counts_age_s", "count_gaps")
AHEAD_BY = 15


class Poller:
    def __init__(self, api: Api, recorder: Recorder, names: list[str]) -> None:
        self._api, self._recorder = api, recorder
        self._in_turn = itertools.cycle(names)
        self._hosts: dict[str, list[str]] = {}
        self._moved: list[str] = []
        self._stateful: dict[tuple[str, int], list[int]] = {}  # By version, the segments with registers.

    def statuses(self) -> Note:
        answer = self._api.call("GET", "/v1/deployments")
        if answer.status != 200:
            return {}
        rows = {row["name"]: {key: row.get(key) for key in STATUS_KEYS} for row in answer.document}
        self._recorder.note("statuses", rows=rows, **answer.times)
        before, self._hosts = self._hosts, {row["name"]: row["hosts"] for row in answer.document}
        moved = (name for name, hosts in self._hosts.items() if before.get(name, hosts) != hosts)
        self._moved += [name for name in moved if name not in self._moved]
        return rows

    def copies(self) -> None:
        """Of the next deployment in turn, and of one whose hosts have changed, as a failure may follow."""
        for name in [next(self._in_turn), *([self._moved.pop(0)] if self._moved else [])]:
            answer = self._api.call("GET", f"/v1/deployments/{name}/explanation")
            if answer.status == 200:
                segments, version = answer.document["segments"], answer.document["version"]
                loaded = [[host["switch"] for host in each["hosts"] if host["loaded"]] for each in segments]
                stateful = [index for index, segment in enumerate(segments) if segment["registers"]]
                self._stateful[name, version] = stateful
                self._recorder.note("copies", name=name, loaded=loaded, stateful=stateful, **answer.times)
            self._routed_hosts(name)

    def _routed_hosts(self, name: str) -> None:
        """Notes what the serving routes cross, backups included, and where they run each segment.

        If their version's cut was never seen, any segment may have registers.
        """
        answer = self._api.call("GET", f"/v1/deployments/{name}/routes")
        hosts, nodes = defaultdict(set), {port["endpoint"] for port in answer.document.get("ports", ())}
        for route in answer.document.get("routes", ()):
            nodes.update(route["path"])
            for segment, position in enumerate(route["runs"]):
                hosts[segment].add(route["path"][position])
        if hosts:
            stateful = self._stateful.get((name, answer.document["version"]), list(hosts))
            seen = {"hosts": list(map(sorted, hosts.values())), "stateful": stateful, "nodes": sorted(nodes)}
            self._recorder.note("routed", name=name, **seen | answer.times)


def polling(api: Api, recorder: Recorder, names: list[str]) -> contextlib.AbstractContextManager[None]:
    return beside(_poll, api.cluster_file, recorder.folder, names)


def _poll(cluster_file: Path, folder: Path, names: list[str], stop: Event) -> None:
    with contextlib.suppress(PermissionError):
        os.nice(-AHEAD_BY)
    recorder = Recorder(folder)
    poller = Poller(Api(cluster_file, recorder), recorder, names)

    def repeat(period_s: float, read: Callable[[], object]) -> None:
        while not stop.wait(period_s):
            read()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(repeat, (STATUSES_EVERY_S, COPIES_EVERY_S), (poller.statuses, poller.copies)))
