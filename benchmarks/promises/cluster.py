"""The two ways in from outside: the HTTP API, and the processes that `tasuki up` lists."""

import contextlib
import copy
import http.client
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .record import Note, Recorder
from .workload import read_json

PATIENCE_S = 240
NO_ANSWER = 0


@dataclass(frozen=True)
class Answer:
    status: int
    document: Any
    began: float  # The first attempt.
    asked: float  # The attempt that was answered.
    ended: float
    doubts: int  # Attempts whose outcome was unknown.

    @property
    def times(self) -> Note:
        return {"began": self.began, "asked": self.asked, "ended": self.ended}


class Api:
    def __init__(self, cluster_file: Path, recorder: Recorder | None = None) -> None:
        info = read_json(cluster_file)
        self.cluster_file, self._recorder = cluster_file, recorder
        self._token = info["token"]
        self._addresses = [urlsplit(url).netloc for url in info["api"]]
        self._leader = self._addresses[0]
        self._tls = ssl.create_default_context(cafile=info["authority"]) if info.get("authority") else None

    def get(self, path: str) -> Any:
        answer = self.call("GET", path)
        if answer.status != 200:
            raise TimeoutError(f"GET {path} ended with {answer.status}: {answer.document}")
        return answer.document

    def call(self, method: str, path: str, body: Any = None, *, key: str = "", token: str = "") -> Answer:
        """Repeats a request until its outcome is known, or patience ends with NO_ANSWER."""
        headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        payload = None if body is None else json.dumps(body).encode()
        began, doubts = time.time(), 0
        while (asked := time.time()) < began + PATIENCE_S:
            headers["Authorization"] = f"Bearer {token or self._token}"
            status, document = self._attempt(method, path, payload, headers)
            if status == NO_ANSWER or status >= 500:
                doubts += 1
                self._leader = random.choice(self._addresses)
            elif status == 401 and not token:  # The secrets have been replaced.
                with contextlib.suppress(FileNotFoundError):
                    self._token = read_json(self.cluster_file)["token"]
            elif status not in (307, 408, 429):
                return Answer(status, document, began, asked, time.time(), doubts)
            time.sleep(0.02 if status == 307 else 0.15)
        return Answer(NO_ANSWER, {}, began, asked, time.time(), doubts)

    def pinned(self) -> list["Api"]:
        """One for each orchestrator."""
        pinned = [copy.copy(self) for _ in self._addresses]
        for api, address in zip(pinned, self._addresses, strict=True):
            api._addresses = [address]
        return pinned

    def leads_as(self) -> str | None:
        """The name of its first orchestrator, if that answers as the leader at one attempt."""
        self._leader = self._addresses[0]
        status, cluster = self._attempt(
            "GET", "/v1/cluster", None, {"Authorization": f"Bearer {self._token}"}
        )
        return cluster["leader"] if status == 200 else None

    def _attempt(self, method: str, path: str, payload: bytes | None, headers: Note) -> tuple[int, Any]:
        timeout_s = 4 if method == "GET" else 45
        if self._tls:
            connection = http.client.HTTPSConnection(self._leader, timeout=2, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._leader, timeout=2)
        try:
            connection.connect()
            connection.sock.settimeout(timeout_s)
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            if response.status == 307:
                self._leader = urlsplit(response.headers["Location"]).netloc
            body = response.read()
            if response.status >= 400 and self._recorder:
                form = {
                    "type": response.headers["Content-Type"],
                    "is_problem": _is_problem(response.status, body),
                }
                self._recorder.note("error", path=path, status=response.status, at=time.time(), **form)
            return response.status, json.loads(body or "{}")
        except (OSError, http.client.HTTPException, ValueError):
            return NO_ANSWER, {}
        finally:
            connection.close()


def _is_problem(status: int, body: bytes) -> bool:
    try:
        problem = json.loads(body)
        return bool(problem["status"] == status and problem["title"] and problem["detail"])
    except (ValueError, KeyError, TypeError):
        return False


class Processes:
    """The processes of a cluster on this machine, and the `tasuki up` that runs them."""

    def __init__(self, fabric: Path, state: Path) -> None:
        self.fabric, self.state = fabric, state
        self._supervisors: list[subprocess.Popen] = []

    @property
    def states(self) -> list[Path]:
        """Each machine's state folder. The first is `state`."""
        return [self.state]

    def up(self) -> None:
        began, files = time.time(), [state / "cluster.json" for state in self.states]
        with (self.state.parent / "up.log").open("a") as log:
            self._supervisors = [subprocess.Popen(up, stdout=log, stderr=log) for up in self._up_commands()]
        deadline = time.time() + PATIENCE_S
        while not all(_is_newer(file, began) for file in files):
            if any(each.poll() is not None for each in self._supervisors) or time.time() > deadline:
                raise TimeoutError("the cluster did not come up")
            time.sleep(0.2)

    def down(self) -> int:
        """Make a planned stop, and return its exit code."""
        for supervisor in self._supervisors:
            supervisor.terminate()
        return max((abs(supervisor.wait()) for supervisor in self._supervisors), default=0)

    def lose_power(self) -> None:
        listed = self.named("store", "orchestrator", "controller", "switch", "endpoint")
        for supervisor in self._supervisors:
            supervisor.kill()
        self.signal(listed, signal.SIGKILL)
        for supervisor in self._supervisors:
            supervisor.wait()

    def listed(self) -> list[Note]:
        """Each with its machine's `state`. A machine that is stopped has none."""
        listed = []
        for state in self.states:
            with contextlib.suppress(FileNotFoundError):
                listed += [each | {"state": state} for each in read_json(state / "cluster.json")["processes"]]
        return listed

    def named(self, *roles: str) -> list[str]:
        return sorted(process["name"] for process in self.listed() if process["role"] in roles)

    def signal(self, names: Sequence[str], number: int) -> None:
        for process in self.listed():
            if process["name"] in names and process.get("running", True):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process["pid"], number)

    def start(self, names: Sequence[str], *, wipe: bool) -> None:
        def start_one(process: Note) -> None:
            node = [*self.command_on(process["state"]), "node"]
            which = [process["name"], "--state", process["state"]]
            start = [*node, "start", *which, *(["--wipe"] if wipe else [])]
            if subprocess.call(start, stdout=subprocess.DEVNULL):
                # An upgrade may have replaced it just as it was killed.
                subprocess.check_call([*node, "stop", *which])
                subprocess.check_call(start, stdout=subprocess.DEVNULL)

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(start_one, [process for process in self.listed() if process["name"] in names]))

    def command_on(self, state: Path) -> list[object]:
        """Return what runs `tasuki` on the machine that has this state folder."""
        return [command()]

    def _up_commands(self) -> list[list[object]]:
        options = ["--store", "etcd", "--orchestrators", "3", "--no-restart"]
        return [[command(), "up", self.fabric, "--state", self.state, *options]]


def _is_newer(file: Path, than: float) -> bool:
    try:
        return file.stat().st_mtime > than
    except FileNotFoundError:
        return False


def command() -> Path:
    return Path(os.environ.get("TASUKI_COMMAND") or Path(sys.executable).with_name("tasuki"))


@contextlib.contextmanager
def started(processes: Processes) -> Iterator[Processes]:
    try:
        processes.up()
        yield processes
    finally:
        processes.down()
