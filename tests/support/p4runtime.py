"""A plain controller on gRPC's own client, and a program with one of everything for it to control."""

import contextlib
import json
import math
import queue
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import grpc
from finsy.proto import p4r, p4r_grpc, rpc_status

from tasuki.p4runtime.p4info import read_p4info
from tests.support.cluster import RACKS
from tests.support.waiting import PATIENCE_S

_FOLDER = Path(__file__).parent / "programs" / "p4runtime"
PROGRAM = (_FOLDER / "everything.json").read_bytes().strip()
P4INFO_TEXT = (_FOLDER / "everything.p4info.txtpb").read_text()
P4INFO = read_p4info(P4INFO_TEXT)
CPU_PORT = 255

INSERT, MODIFY, DELETE = p4r.Update.INSERT, p4r.Update.MODIFY, p4r.Update.DELETE
Set = p4r.SetForwardingPipelineConfigRequest

_DESCRIBED = [*P4INFO.tables, *P4INFO.actions, *P4INFO.action_profiles, *P4INFO.counters, *P4INFO.registers]
IDS = {each.preamble.alias: each.preamble.id for each in _DESCRIBED}


def document(vni: int, *, deliver_to: str | None = None, **keys) -> bytes:
    """The program as a deployment, with ports 1 and 2 and a CPU port."""
    ports = [
        {"port": 1, "endpoint": RACKS[0], "vni": vni},
        {"port": 2, "endpoint": RACKS[1], "vni": vni + 1, "deliver_to": deliver_to},
    ]
    given = {"program": json.loads(PROGRAM), "p4info": P4INFO_TEXT, "ports": ports, "cpu_port": CPU_PORT}
    return json.dumps(given | keys).encode()


def frame(address: int, *, cell: int = 0, mark: int = 0) -> bytes:
    return address.to_bytes(6) + bytes(4) + cell.to_bytes(2) + bytes(2) + mark.to_bytes(2)


def number(value: int) -> bytes:
    return value.to_bytes(max(1, (value.bit_length() + 7) // 8))


def action(name: str, *arguments: int) -> p4r.Action:
    params = [p4r.Action.Param(param_id=i, value=number(value)) for i, value in enumerate(arguments, 1)]
    return p4r.Action(action_id=IDS[name], params=params)


def exact(table: str, key: int, call: p4r.Action | None = None, **fields) -> p4r.TableEntry:
    """An entry of a table whose one key is exact."""
    entry = p4r.TableEntry(table_id=IDS[table], **fields)
    entry.match.add(field_id=1).exact.value = number(key)
    if call:
        entry.action.action.CopyFrom(call)
    return entry


def entity(message) -> p4r.Entity:
    """Wraps a message as the case of an entity that takes its type."""
    cases = p4r.Entity.DESCRIPTOR.fields
    return p4r.Entity(**{case.name: message for case in cases if case.message_type is message.DESCRIPTOR})


def codes_of(error: grpc.RpcError) -> list[str]:
    """The status of each part of a batch, or else that of the whole call."""
    details = dict(error.trailing_metadata()).get("grpc-status-details-bin")
    parts = [
        p4r.Error.FromString(part.value) for part in rpc_status.Status.FromString(details or b"").details
    ]
    names = {code.value[0]: code.name for code in grpc.StatusCode}
    return [names[part.canonical_code] for part in parts] or [error.code().name]


class Controller:
    """Its stream is read only when `receive` is called. If no message comes, the error shows `status()`."""

    stream_lasts_s: float | None = 10 * PATIENCE_S
    """If it is None, the stream has no deadline."""
    message_within_s: float = 2 * PATIENCE_S

    def __init__(
        self,
        address: str,
        *,
        metadata=(),
        credentials=None,
        device_id: int = 1,
        status: Callable[[], object] = lambda: "unknown",
    ) -> None:
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
        options += [("grpc.http2.bdp_probe", 0), ("grpc.max_metadata_size", 8 << 20)]
        if credentials:
            self._channel = grpc.secure_channel(address, credentials, options)
        else:
            self._channel = grpc.insecure_channel(address, options)
        self.stub = p4r_grpc.P4RuntimeStub(self._channel)
        self.options = {"metadata": tuple(metadata), "timeout": 2 * PATIENCE_S}
        self.device_id, self.election_id = device_id, p4r.Uint128()
        self._requests = queue.SimpleQueue()
        self._stream = None
        self._status, self._give_up_s, self._is_closed = status, math.inf, threading.Event()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self) -> None:
        self._is_closed.set()
        self._requests.put(None)
        self._channel.close()

    def send(self, **update) -> None:
        if self._stream is None:
            options = self.options | {"timeout": self.stream_lasts_s}
            self._stream = self.stub.StreamChannel(iter(self._requests.get, None), **options)
            threading.Thread(target=self._end_a_long_wait, daemon=True).start()
        self._requests.put(p4r.StreamMessageRequest(**update))

    def receive(self) -> p4r.StreamMessageResponse:
        self._give_up_s = time.monotonic() + self.message_within_s
        try:
            return next(self._stream)
        except grpc.RpcError:
            if time.monotonic() < self._give_up_s:
                raise
            late = f"No message came in {self.message_within_s} s."
            raise TimeoutError(f"{late} The deployment's status: {self._status()}") from None
        finally:
            self._give_up_s = math.inf

    def _end_a_long_wait(self) -> None:
        """One thread watches all waits, since a timer for each would slow a reader of many messages."""
        while not self._is_closed.wait(1):
            if time.monotonic() >= self._give_up_s:
                self._stream.cancel()

    def bid(self, election_id: int) -> p4r.MasterArbitrationUpdate:
        self.election_id = p4r.Uint128(low=election_id)
        self.send(arbitration={"device_id": self.device_id, "election_id": self.election_id})
        return self.receive().arbitration

    def write(self, *updates: tuple[int, object], **fields) -> list[str]:
        """Each update is a verb and a message. Returns their statuses."""
        request = p4r.WriteRequest(device_id=self.device_id, election_id=self.election_id, **fields)
        for verb, message in updates:
            request.updates.add(type=verb, entity=entity(message))
        try:
            self.stub.Write(request, **self.options)
        except grpc.RpcError as error:
            return codes_of(error)
        return ["OK"] * len(updates)

    def read(self, *wanted) -> list:
        request = p4r.ReadRequest(device_id=self.device_id, entities=map(entity, wanted))
        found = [each for response in self.stub.Read(request, **self.options) for each in response.entities]
        return [getattr(each, each.WhichOneof("entity")) for each in found]

    def set_pipeline(self, how: int = Set.VERIFY_AND_COMMIT, **config) -> None:
        request = Set(device_id=self.device_id, election_id=self.election_id, action=how)
        if how != Set.COMMIT:
            given = {"p4info": P4INFO, "p4_device_config": PROGRAM} | config
            request.config.CopyFrom(p4r.ForwardingPipelineConfig(**given))
        self.stub.SetForwardingPipelineConfig(request, **self.options)

    def get_pipeline(self) -> p4r.ForwardingPipelineConfig:
        request = p4r.GetForwardingPipelineConfigRequest(device_id=self.device_id)
        return self.stub.GetForwardingPipelineConfig(request, **self.options).config


@contextlib.contextmanager
def connected(
    state: Path, name: str, options: Sequence[str] = (), *, on_started=lambda _: None
) -> Iterator[str]:
    """Runs `tasuki connect`, and gives the address at which it listens."""
    command = [sys.executable, "-m", "tasuki", "connect", name, "--state", state, "--listen", "127.0.0.1:0"]
    with subprocess.Popen([*command, *options], stderr=subprocess.PIPE, text=True) as process:
        try:
            on_started(process)
            announcement = process.stderr.readline()
            assert " at " in announcement, announcement + process.stderr.read()
            yield announcement.partition(" at ")[2].partition(". ")[0]
        finally:
            process.terminate()
