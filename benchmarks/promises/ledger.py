"""Clients whose every step is judged: one that keeps a ledger in a deployment's entries, and one that races.

They note what they sent and what came back, and hold no opinion of it: see `verdicts/ledger.py`.
"""

import itertools
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from . import programs
from .cluster import Answer, Api
from .probes import FIRST_VNI, depth_of, document_of
from .record import Note, Recorder
from .traffic import VXLAN_BYTES, address_of, vxlan_header
from .workload import QUIET_RACK

LEDGER, RACED = "check-ledger", "check-scratch-raced"
KEYS = range(1, 5)
TABLES = {"narrow": ("rows", "ranked"), "larger": ("rows", "ranked"), "wide": programs.WRITING_TABLES}
"""The ledger's programs, and the tables of each. `wide` also adds more bytes to a packet."""
KEPT_VERSIONS = 10
ANSWER_WITHIN_S = 2

_VNI = FIRST_VNI + 50
_ICMP, _PROTOCOL_AT, _SERIAL_AT, _QUOTED_SERIAL_AT = 1, 23, 34, 62


class Ledger:
    """Writes, edits, undoes and pauses at random. After each step it reads the entries, and sends packets."""

    def __init__(self, api: Api, recorder: Recorder, fabric: Note, listen: str, rng: random.Random) -> None:
        self._api, self._recorder, self._fabric, self._rng = api, recorder, fabric, rng
        racks = [rack["name"] for rack in fabric["endpoints"] if rack["name"] != QUIET_RACK]
        self._racks = [racks[2 % len(racks)], racks[-1]]
        self._racks += [rack["name"] for rack in fabric["endpoints"] if rack["name"] == QUIET_RACK]
        self._entrance = address_of(api.get(f"/v1/endpoints/{self._racks[0]}")["vxlan"])
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((listen, 0))
        self._path = f"/v1/deployments/{LEDGER}"
        self._serials, self._values = itertools.count(1), itertools.count(1)
        self._programs: dict[int, str] = {}
        self._submitted: dict[int, Note] = {}
        self._rows: list[list] = []
        self._file: list[list] = []
        self._keyed: list[tuple[str, str, Note | None, str]] = []
        self._is_paused = False
        self._unanswered: set[int] = set()

    def open(self) -> None:
        self._edit(keeps=False)

    def work(self, stop: threading.Event) -> None:
        steps = [self._write] * 10 + [self._pause_or_resume, self._plan, self._repeat, self._undo, self._undo]
        steps += [partial(self._edit, keeps=keeps) for keeps in (True, True, False, None, None)]
        steps.append(self._look_back)
        threading.Thread(target=self._listen, daemon=True).start()
        while not stop.wait(self._rng.uniform(0, 1)):
            self._rng.choice(steps)()
        if self._is_paused:
            self._pause_or_resume()

    def _write(self) -> None:
        """One in eight ends with a row that must be turned down, and the rest with it."""
        present = {(table, key) for table, key, _ in self._rows}
        cells = list(itertools.product(TABLES[self._programs[max(self._programs)]], KEYS))
        changes = []
        for cell in self._rng.sample(cells, self._rng.randint(1, 3)):
            how = self._rng.choice(["modify", "delete"]) if cell in present else "insert"
            changes.append([how, *cell, next(self._values)])
        if self._rng.random() < 1 / 8:
            changes[-1][0] = "modify" if changes[-1][0] == "insert" else "insert"
        body: Note = {}
        for how, *row in changes:
            body.setdefault(how, []).append(programs.row(*row))
        self._send_keyed("write", "POST", "/entries", body, changes=changes)

    def _edit(self, *, keeps: bool | None) -> None:
        program, rows = self._draw_version()
        if keeps is None:  # Most rows of a file stay as they were.
            same = {(t, key): [t, key, value] for t, key, value in self._file if t in TABLES[program]}
            rows = list((same | {(t, key): [t, key, value] for t, key, value in rows[:2]}).values())
        self._file = rows
        body = self._body(program, rows, keeps) | {"accept_loss": True}  # Some programs lack a written table.
        self._send_keyed("edit", "PUT", "", body, program=program, rows=rows, keeps=keeps)

    def _plan(self) -> None:
        body = self._body(*self._draw_version(), False)
        self._note("plan", self._api.call("POST", f"{self._path}/plan", body))

    def _undo(self) -> None:
        number = self._rng.choice(sorted(self._programs)[-KEPT_VERSIONS:][-self._rng.choice([3, 10]) :])
        self._send_keyed(
            "undo", "POST", f"/versions/{number}/restore", None, to=number, program=self._programs[number]
        )

    def _look_back(self) -> None:
        kept = [number for number in self._submitted if number > max(self._programs) - KEPT_VERSIONS]
        if kept:
            number = self._rng.choice(kept)
            answer = self._api.call("GET", f"{self._path}/versions/{number}")
            self._note("look", answer, is_as_submitted=answer.document == self._submitted[number])

    def _pause_or_resume(self) -> None:
        action = "resume" if self._is_paused else "pause"
        self._is_paused = not self._is_paused
        self._note(action, self._api.call("POST", f"{self._path}/{action}"))

    def _repeat(self) -> None:
        method, path, body, key = self._rng.choice(self._keyed[-5:])
        self._note("repeat", self._api.call(method, self._path + path, body, key=key), key=key)

    def _draw_version(self) -> tuple[str, list[list]]:
        program = self._rng.choice(sorted(TABLES))
        cells = [cell for cell in itertools.product(TABLES[program], KEYS) if self._rng.random() < 0.4]
        return program, [[*cell, next(self._values)] for cell in cells]

    def _body(self, program: str, rows: list[list], keeps: bool | None) -> Note:
        shape = programs.Shape(
            depth_of(self._fabric), register_cells=0, tables=TABLES[program], can_grow=True
        )
        shape = replace(shape, last_size=32 if program == "larger" else 16)
        shape = replace(shape, carried_bits=64 if program == "wide" else 8)
        document = document_of(LEDGER, self._racks, _VNI, [{"from": 1, "to": 2}])
        for port in document["ports"]:
            port["deliver_to"] = "{}:{}".format(*self._socket.getsockname())
        entries = {"table_entries": [programs.row(*row) for row in rows]}
        document |= {"program": programs.program(shape), "entries": entries}
        return document if keeps is None else document | {"keep_entries": keeps}

    def _send_keyed(self, action: str, method: str, path: str, body: Note | None, **said: object) -> None:
        key = f"{LEDGER}-{self._rng.getrandbits(64):x}"
        answer = self._api.call(method, self._path + path, body, key=key)
        if answer.status in (200, 201, 202):
            self._keyed.append((method, path, body, key))
            if action == "edit":
                stored = {name: value for name, value in body.items() if name != "accept_loss"}
                self._submitted[answer.document["version"]] = stored
            if action != "write":
                self._programs[answer.document["version"]] = said["program"]
                earlier = self._api.get(f"{self._path}/versions")[:-1]
                said["served"] = max((each["number"] for each in earlier if each["has_served"]), default=0)
        self._note(action, answer, key=key, **said)

    def _note(self, action: str, answer: Answer, **said: object) -> None:
        entries, status = self._api.get(f"{self._path}/entries"), self._api.call("GET", self._path)
        self._rows = [
            [row["table"], programs.key_of(row), row["action_params"]["to"]]
            for row in entries["table_entries"]
            if not row.get("default_action")
        ]
        mtu_bytes, live = status.document["tenant_mtu_bytes"], status.document["live_version"]
        self._recorder.note(
            "ledger",
            action=action,
            status=answer.status,
            answer={} if action in ("plan", "look") else answer.document,
            read={"version": entries["version"], "revision": entries["revision"], "rows": self._rows},
            live_version=live,
            ends=self._racks[:2],
            racks=self._racks,
            tenant_mtu_bytes=mtu_bytes,
            status_read=status.times,
            packets=self._send_packets(mtu_bytes) if live else [],
            **said | answer.times,
        )

    def _send_packets(self, mtu_bytes: int) -> list[Note]:
        """A short one for each key, a full one, a full one that the program grows, and one too large."""
        cases = [("short", key, programs.SHORTEST_FRAME_BYTES) for key in KEYS]
        cases += [("full", KEYS[0], mtu_bytes), ("grown", KEYS[1], mtu_bytes), ("oversize", KEYS[2], 4000)]
        packets = []
        self._unanswered = set()
        for size, key, length in cases:
            serial = next(self._serials)
            self._unanswered.add(serial)
            packets.append({"serial": serial, "size": size, "key": key, "at": time.time()})
            frame = programs.frame(key, serial=serial, length=length, grows=size == "grown")
            self._socket.sendto(vxlan_header(_VNI + 1) + frame, self._entrance)
        while self._unanswered and time.time() < packets[-1]["at"] + ANSWER_WITHIN_S:
            time.sleep(0.02)
        return packets

    def _listen(self) -> None:
        while True:
            frame = self._socket.recv(1 << 16)[VXLAN_BYTES:]
            if frame[_PROTOCOL_AT] == _ICMP:
                at, shown = _QUOTED_SERIAL_AT, {"is_icmp": True}
            else:
                _, _, _, *values = programs.FIELDS.unpack_from(frame, programs.HEADERS_BYTES)
                at, shown = _SERIAL_AT, dict(zip(programs.WRITING_TABLES, values, strict=True), is_icmp=False)
            serial = int.from_bytes(frame[at : at + 4])
            self._recorder.note("ledger_arrival", serial=serial, at=time.time(), **shown)
            self._unanswered.discard(serial)


def race_deletions(
    api: Api, recorder: Recorder, fabric: Note, rng: random.Random, stop: threading.Event
) -> None:
    """A deletion races an undo, and an edit that rests on a version. In no order can it outlast them.

    Then the deployment is made again, and the deletion is repeated under its key, which must leave that one.
    """
    path, racks = f"/v1/deployments/{RACED}", [rack["name"] for rack in fabric["endpoints"][:2]]

    def body() -> Note:
        shape = programs.Shape(1, last_size=rng.randint(16, 999), register_cells=0)
        return document_of(RACED, racks, _VNI + 10, [{"from": 1, "to": 2}]) | {
            "program": programs.program(shape)
        }

    def call(delay_s: float, method: str, below: str, sent: Note | None, key: str) -> Answer:
        time.sleep(delay_s)
        return api.call(method, path + below, sent, key=key)

    last_key = ""
    while not stop.wait(rng.uniform(5, 15)):
        key = f"{RACED}-{rng.getrandbits(64):x}"
        made = call(0, "PUT", "", body(), f"{key}-make")
        if made.status != 201:
            call(0, "DELETE", "", None, f"{key}-clear")
            continue
        if last_key:
            call(0, "DELETE", "", None, last_key)
            recorder.note("race", what="repeat", found=api.call("GET", path).status, **made.times)
        racers = [
            (0, "PUT", "?base_version=1", body(), f"{key}-edit"),
            (rng.uniform(0, 0.03), "POST", "/versions/1/restore", None, f"{key}-undo"),
            (rng.uniform(0, 0.1), "DELETE", "", None, key),
        ]
        with ThreadPoolExecutor(len(racers)) as pool:
            answers = list(pool.map(call, *zip(*racers, strict=True)))
        statuses, found = [answer.status for answer in answers], api.call("GET", path).status
        recorder.note("race", what="deletion", statuses=statuses, found=found, **answers[-1].times)
        last_key = key if answers[-1].status in (200, 204) else ""
        if found != 404:
            call(0, "DELETE", "", None, f"{key}-clear")
