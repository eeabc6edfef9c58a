"""Tenants at work. A deployment has one writer, whose requests follow one another."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from .cluster import Answer, Api
from .record import Note, Recorder
from .workload import TENANT, TENANT_VNIS, Stream, Version


@dataclass
class Writer:
    api: Api
    recorder: Recorder
    stream: Stream
    deliver_to: str
    rng: random.Random
    token: str = ""
    _turn: int = 0
    _acknowledged: list[tuple[Version, str, int]] = field(default_factory=list)
    _numbered: dict[int, Version] = field(default_factory=dict)  # Those of its present life.

    def edit(self, version: Version | None = None) -> None:
        """Submits the next version in the cycle. Now and then two copies of the request race."""
        version, key = version or self._upcoming(), self._new_key()
        self._turn += 1
        body = self._body(version, self._turn)
        with ThreadPoolExecutor(2) as pool:
            copies = 2 if self.rng.random() < 0.15 else 1
            answers = list(pool.map(lambda _: self._put(body, key), range(copies)))
        first, *others = sorted(answers, key=lambda answer: (answer.status not in (200, 201), answer.ended))
        began = min(answer.began for answer in answers)
        self._note("edit" if version.fits else "misfit", first, version, key, began=began)
        if first.status in (200, 201):
            self._acknowledged.append((version, key, self._turn))
            self._numbered[first.document["version"]] = version
            for other in others:
                self._note("repeat", other, version, key)

    def undo(self) -> bool:
        """Restores one of the last versions, and says whether it did. It is judged as an edit to that one."""
        earlier = [n for n in sorted(self._numbered)[-10:-1] if not self._numbered[n].is_withdrawn]
        if not earlier:
            return False
        number, key = self.rng.choice(earlier), self._new_key()
        answer = self.api.call("POST", f"{self._path}/versions/{number}/restore", key=key, token=self.token)
        self._note("edit", answer, self._numbered[number], key, restored=number)
        if is_done := answer.status in (200, 201):
            self._numbered[answer.document["version"]] = self._numbered[number]
        return is_done

    def repeat(self) -> None:
        """Sends an acknowledged request again, as a client that never saw the answer would."""
        if self._acknowledged:
            version, key, turn = self.rng.choice(self._acknowledged[-3:])
            self._note("repeat", self._put(self._body(version, turn), key), version, key)

    def overreach(self) -> None:
        """Submits the next program in a way that must be turned down. Packets would show any trace of it."""
        version = self._upcoming()
        body, action, query = version.body(self.deliver_to), self.rng.choice(["misfit", "invalid"]), ""
        if action == "misfit":
            body["copies"], body["demand"] = 2, [pair | {"pps": 10**9} for pair in body["demand"]]
        elif self.rng.random() < 0.5:
            body["entries"] = {"table_entries": [{"table": "no_such_table", "action_name": "none"}]}
        else:
            query = "?base_version=999999"
        self._note(action, self._put(body, "", query), version, "")

    def delete(self) -> None:
        self._numbered.clear()
        self._note("delete", self.api.call("DELETE", self._path, token=self.token), None, "")

    def hold(self, stop: threading.Event) -> None:
        """Pauses its rollouts, and submits a version that no packet may meet until they resume.

        If it has a version to withdraw, it is that one, which is undone again. Some pauses are long.
        """
        paused = self.api.call("POST", f"{self._path}/pause", token=self.token)
        withdrawn = next((version for version in self.stream.versions if version.is_withdrawn), None)
        self.edit(withdrawn)
        stop.wait(self.rng.uniform(1, 8) if self.rng.random() < 0.7 else self.rng.uniform(20, 40))
        while withdrawn and self._numbered[max(self._numbered)] is withdrawn and not self.undo():
            time.sleep(1)
            self.edit()
        resumed = self.api.call("POST", f"{self._path}/resume", token=self.token)
        statuses = [paused.status, resumed.status]
        self.recorder.note(
            "hold", name=self.stream.name, statuses=statuses, at=paused.ended, until=resumed.began
        )

    def work(self, gap_s: float, stop: threading.Event) -> None:
        actions = [self.edit] * 6 + [self.repeat, self.overreach, self.undo, self.undo]
        actions += [self.delete] * 3 if self.stream.transient else [lambda: self.hold(stop)] * 2
        while not stop.wait(self.rng.expovariate(1 / gap_s)):
            self.rng.choice(actions)()

    def pulse(self, stop: threading.Event) -> None:
        """An edit a second: it shows when edits are accepted, and gives each fault fresh ones to lose."""
        while not stop.wait(1):
            self.edit()

    @property
    def _path(self) -> str:
        return f"/v1/deployments/{self.stream.name}"

    def _upcoming(self) -> Version:
        cycle = [version for version in self.stream.versions if not version.is_withdrawn]
        return cycle[self._turn % len(cycle)]

    def _new_key(self) -> str:
        return f"{self.stream.name}-{self.rng.getrandbits(64):x}"

    def _body(self, version: Version, turn: int) -> Note:
        """Demand varies by a hair, so that no edit equals the one before."""
        body = version.body(self.deliver_to)
        return body | {"demand": [pair | {"pps": pair["pps"] + turn % 2} for pair in body["demand"]]}

    def _put(self, body: Note, key: str, query: str = "") -> Answer:
        return self.api.call("PUT", self._path + query, body, key=key, token=self.token)

    def _note(self, action: str, answer: Answer, version: Version | None, key: str, **more: object) -> None:
        self.recorder.note(
            "write",
            name=self.stream.name,
            action=action,
            file=version and version.file.stem,
            key=key,
            status=answer.status,
            doubts=answer.doubts,
            answer=answer.document,
            **answer.times | more,
        )


def write_entries(
    api: Api,
    recorder: Recorder,
    name: str,
    rows_for: Callable[[int], list[Note]],
    stop: threading.Event,
    *,
    gap_s: float = 0.05,
    other_rows: int = 0,
) -> None:
    """Write n makes every step of the written program give n. The entries are read back now and then."""
    path, value = f"/v1/deployments/{name}/entries", 1
    while not stop.wait(gap_s):
        first, *rest = rows_for(value + 1)
        body = {"modify": [first], "insert": rest, "delete": rows_for(value)[1:]}
        answer = api.call("POST", path, body, key=f"{name}-{value}")
        recorder.note("entry_write", name=name, status=answer.status, answer=answer.document, **answer.times)
        if answer.status not in (200, 202):
            return
        value += 1
        if value % 10 == 0:
            read_entries(api, recorder, name, value, rows_for(value), other_rows)
    read_entries(api, recorder, name, value, rows_for(value), other_rows)


def read_entries(
    api: Api, recorder: Recorder, name: str, value: int, written: list[Note], other_rows: int = 0
) -> None:
    held = api.get(f"/v1/deployments/{name}/entries")
    rows = held["table_entries"]
    are_same = len(rows) == len(written) + other_rows and all(row in rows for row in written)
    read = {"revision": held["revision"], "are_the_last_written": are_same}
    recorder.note("entries", name=name, writes=value - 1, at=time.time(), **read)


def admit_tenant(api: Api) -> str:
    rights = {"vnis": [{"first": TENANT_VNIS[0], "last": TENANT_VNIS[-1]}]}
    return api.call("PUT", f"/v1/tenants/{TENANT}", rights).document["token"]


def trespass(writer: Writer, victim: Stream, stop: threading.Event) -> None:
    """The probing tenant reaches for what is not its own, and notes what it gets."""
    own = writer.stream.versions[0].body(writer.deliver_to) | {"name": f"{TENANT}.thief"}
    spare = [port | {"vni": TENANT_VNIS[-1] - index} for index, port in enumerate(own["ports"])]
    theirs = [spare[0] | {"vni": victim.versions[0].document["ports"][0]["vni"]}, *spare[1:]]
    outward = [port | {"deliver_to": "192.0.2.1:9"} for port in spare]
    attempts = [
        (writer.token, "GET", f"/v1/deployments/{victim.name}", None),
        (writer.token, "GET", f"/v1/deployments/{victim.name}/registers", None),
        (writer.token, "DELETE", f"/v1/deployments/{victim.name}", None),
        (writer.token, "POST", f"/v1/deployments/{victim.name}/pause", None),
        (writer.token, "PUT", f"/v1/deployments/{TENANT}.thief", own | {"ports": theirs}),
        (writer.token, "PUT", f"/v1/deployments/{TENANT}.thief", own | {"ports": outward}),
        ("", "PUT", f"/v1/deployments/{TENANT}.thief", own | {"ports": theirs}),  # Nor may the operator.
        (writer.token, "GET", "/v1/switches", None),
        (writer.token, "GET", "/v1/tenants", None),
        ("wrong", "GET", "/v1/deployments", None),
        *((writer.token, "LIST", f"/v1/{part}", None) for part in ("deployments", "drops", "events")),
    ]
    for token, method, path, body in itertools.cycle(attempts):
        if stop.wait(1):
            return
        answer = writer.api.call(method.replace("LIST", "GET"), path, body, token=token)
        rows = answer.document if isinstance(answer.document, list) else []
        seen = sorted({row.get("deployment") or row.get("name") or "" for row in rows} - {""})
        writer.recorder.note(
            "trespass", method=method, path=path, status=answer.status, seen=seen, **answer.times
        )
