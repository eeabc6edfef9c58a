"""A tenant's two P4Runtime controllers, each behind a `tasuki connect` of its own.

The primary writes what `clients.write_entries` does over HTTP, so packets show its writes in the same way.
The backup keeps asking to write, and so does a newcomer that keeps connecting. Both must always be denied.
"""

import contextlib
import queue
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import grpc
from finsy.proto import p4r, p4r_grpc

from benchmarks.writes import probe

from .clients import read_entries
from .cluster import PATIENCE_S, Api, command
from .probes import CONTROLLED
from .record import Note, Recorder

ELECTION_IDS = {"primary": 10, "backup": 1, "newcomer": 2}
CONNECT_WITHIN_S = 30
_UNKNOWN_OUTCOMES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "UNAUTHENTICATED")


class Controller:
    """One stream with its bid, and the calls that go with it."""

    def __init__(self, role: str, channel: grpc.Channel, recorder: Recorder) -> None:
        self.role, self.channel, self.ended = role, channel, threading.Event()
        self._recorder, self._stub = recorder, p4r_grpc.P4RuntimeStub(channel)
        self._election_id = p4r.Uint128(low=ELECTION_IDS[role])
        self._outgoing: queue.Queue = queue.Queue()
        self._is_closing = False
        self._outgoing.put(
            p4r.StreamMessageRequest(arbitration={"device_id": 1, "election_id": self._election_id})
        )
        self._stream = self._stub.StreamChannel(iter(self._outgoing.get, None))
        is_primary = next(self._stream).arbitration.status.code == 0
        asked = p4r.GetForwardingPipelineConfigRequest(device_id=1, response_type="P4INFO_AND_COOKIE")
        p4info = self._stub.GetForwardingPipelineConfig(asked, timeout=PATIENCE_S).config.p4info
        self._tables = {table.preamble.name: table for table in p4info.tables}
        self._note("bid", is_primary=is_primary)
        threading.Thread(target=self._follow, daemon=True).start()

    def write(self, updates: list[tuple[str, Note]]) -> str:
        """Send one atomic batch, and return the name of its status."""
        request = p4r.WriteRequest(device_id=1, election_id=self._election_id, atomicity="DATAPLANE_ATOMIC")
        for how, row in updates:
            request.updates.add(type=how, entity={"table_entry": self._entry(row)})
        began, code, detail = time.time(), "OK", ""
        try:
            self._stub.Write(request, timeout=PATIENCE_S)
        except grpc.RpcError as error:
            code, detail = error.code().name, error.details()
        self._note("write", code=code, detail=detail, began=began)
        return code

    def close(self) -> None:
        self._is_closing = True
        self._outgoing.put(None)
        self._stream.cancel()

    def _entry(self, row: Note) -> p4r.TableEntry:
        table, [matched] = self._tables[row["table"]], row["match"].values()
        argument = {"param_id": 1, "value": row["action_params"]["to"].to_bytes(3)}
        return p4r.TableEntry(
            table_id=table.preamble.id,
            match=[{"field_id": 1, "exact": {"value": matched.to_bytes(3)}}],
            action={"action": {"action_id": table.action_refs[0].id, "params": [argument]}},
        )

    def _follow(self) -> None:
        code, detail = "OK", ""
        try:
            for message in self._stream:
                if message.HasField("arbitration"):
                    self._note("told", is_primary=message.arbitration.status.code == 0)
        except grpc.RpcError as error:
            code, detail = error.code().name, error.details()
        if not self._is_closing:
            self._note("end", code=code, detail=detail)
        self.ended.set()

    def _note(self, what: str, **fields: object) -> None:
        self._recorder.note("controller", role=self.role, what=what, at=time.time(), **fields)


@dataclass
class Controllers:
    api: Api
    recorder: Recorder
    depth: int
    _value: int = 1
    _doubted_since: float | None = None  # When the next write was first sent, if its outcome is unknown.

    def work(self, stop: threading.Event) -> None:
        """Where either stream ends, both controllers start again, the primary first."""
        while not stop.is_set() or self._doubted_since:
            self.api.get("/v1/cluster")
            try:
                with self._connected("primary") as primary, self._connected("backup") as backup:
                    self._session(primary, backup, stop)
            except (grpc.RpcError, grpc.FutureTimeoutError, StopIteration) as error:
                self.recorder.note("controller", role="", what="no_start", at=time.time(), detail=repr(error))
                if stop.wait(1):
                    return
        read_entries(self.api, self.recorder, CONTROLLED, self._value, probe.steps(self.depth, self._value))

    def _session(self, primary: Controller, backup: Controller, stop: threading.Event) -> None:
        harmless = [("MODIFY", probe.steps(self.depth, 0xFFFFFF)[1])]  # There is no such row.

        def come_and_go() -> None:
            while not (is_over.wait(0.5) or primary.ended.is_set()):
                with (
                    contextlib.suppress(grpc.RpcError, StopIteration),
                    contextlib.closing(Controller("newcomer", backup.channel, self.recorder)) as newcomer,
                ):
                    newcomer.write(harmless)

        def pester() -> None:
            while not (is_over.wait(0.1) or primary.ended.is_set() or backup.ended.is_set()):
                backup.write(harmless)

        is_over = threading.Event()
        rivals = [threading.Thread(target=rival, daemon=True) for rival in (pester, come_and_go)]
        for rival in rivals:
            rival.start()
        try:
            while not primary.ended.is_set() and not backup.ended.is_set():
                if stop.wait(0.2) and not self._doubted_since:
                    return
                if not self._write(primary):
                    return
        finally:
            is_over.set()
            for rival in rivals:
                rival.join()

    def _write(self, primary: Controller) -> bool:
        """Make the next write, and say whether it was made. After a doubt the entries tell."""
        began = self._doubted_since or time.time()
        first, *rest = probe.steps(self.depth, self._value + 1)
        old = probe.steps(self.depth, self._value)[1:]
        code = primary.write(
            [("MODIFY", first), *(("INSERT", r) for r in rest), *(("DELETE", r) for r in old)]
        )
        ended = time.time()
        if code in _UNKNOWN_OUTCOMES:
            self._doubted_since = began
            return False
        was_doubted, self._doubted_since = self._doubted_since, None
        if code != "OK":
            if first not in self.api.get(f"/v1/deployments/{CONTROLLED}/entries")["table_entries"]:
                return False
            if was_doubted:
                self.recorder.note("controller", role="primary", what="found_applied", at=ended)
        self._value += 1
        # One that was found applied was never said to be live.
        times = {"began": began, "ended": ended if code == "OK" else None}
        self.recorder.note("entry_write", name=CONTROLLED, status=200, answer={}, **times)
        if self._value % 10 == 0:
            read_entries(
                self.api, self.recorder, CONTROLLED, self._value, probe.steps(self.depth, self._value)
            )
        return True

    @contextlib.contextmanager
    def _connected(self, role: str) -> Iterator[Controller]:
        with connected_channel(CONTROLLED, self.api, self.recorder.folder / f"{role}.log") as channel:
            controller = Controller(role, channel, self.recorder)
            with contextlib.closing(controller):
                yield controller


@contextlib.contextmanager
def connected_channel(name: str, api: Api, log: Path) -> Iterator[grpc.Channel]:
    """Yield a channel to a deployment, through a `tasuki connect` of its own."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = "{}:{}".format(*free.getsockname())
    arguments = [command(), "connect", name, "--listen", address, "--state", api.cluster_file.parent]
    with log.open("a") as output, subprocess.Popen(arguments, stdout=output, stderr=output) as connect:
        try:
            with grpc.insecure_channel(address, [("grpc.max_reconnect_backoff_ms", 500)]) as channel:
                grpc.channel_ready_future(channel).result(CONNECT_WITHIN_S)
                yield channel
        finally:
            connect.kill()
