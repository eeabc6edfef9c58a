"""Two deployments of `errands.p4`, each with a P4Runtime controller and packets of its own.

One is edited while packets are metered, loop, go nowhere, or go to the controller. The other's controller
writes registers and rows, and sets pipelines. They only take notes: see `verdicts/errands.py`.
"""

import contextlib
import itertools
import json
import queue
import random
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import grpc
from finsy.proto import p4r, p4r_grpc

from . import programs
from .cluster import PATIENCE_S, Api
from .controller import connected_channel
from .probes import FIRST_VNI, document_of
from .record import Note, Recorder
from .traffic import VXLAN_BYTES, address_of, open_receiver, vxlan_header
from .workload import QUIET_RACK, read_json

METERED, STEERED = "check-metered", "check-steered"
READ, METER, PACKET_IN, DIGEST, LOOP, NOWHERE = range(6)
KEYS = range(3)
MAX_PASSES = 3
METER_PPS, METER_BURST = 5, 100
ANSWER_WITHIN_S = 2

_FIELDS = struct.Struct("!BBIIIBB")
_SHOWN = ("errand", "key", "serial", "cell", "row", "colour", "passes")
_VNIS = {METERED: FIRST_VNI + 70, STEERED: FIRST_VNI + 80}
_CPU_PORT = 255
_EDITED_TABLES, _SIZES = ("Run.rows", "Run.first", "Run.last"), (16, 32)
_PRIMARY = {"device_id": 1, "election_id": {"low": 1}}
_ROUND_S = 0.2


class Session:
    """A primary's stream. It notes each packet-in and digest."""

    def __init__(self, name: str, channel: grpc.Channel, recorder: Recorder) -> None:
        self.stub, self.ended = p4r_grpc.P4RuntimeStub(channel), threading.Event()
        self._name, self._recorder = name, recorder
        self._outgoing: queue.Queue = queue.Queue()
        self._outgoing.put(p4r.StreamMessageRequest(arbitration=_PRIMARY))
        self._stream = self.stub.StreamChannel(iter(self._outgoing.get, None))
        next(self._stream)
        threading.Thread(target=self._follow, args=(time.time(),), daemon=True).start()

    def close(self) -> None:
        self._outgoing.put(None)
        self._stream.cancel()
        self.ended.wait()

    def _follow(self, opened: float) -> None:
        with contextlib.suppress(grpc.RpcError):
            for message in self._stream:
                if message.HasField("packet"):
                    _note_arrival(self._recorder, message.packet.payload)
                for sighting in message.digest.data:
                    serial = int.from_bytes(sighting.struct.members[0].bitstring)
                    self._recorder.note("errand_digest", serial=serial, at=time.time())
        self._recorder.note("errand_session", name=self._name, at=opened, until=time.time())
        self.ended.set()


def _note_arrival(recorder: Recorder, frame: bytes) -> int:
    shown = dict(zip(_SHOWN, _FIELDS.unpack_from(frame, programs.HEADERS_BYTES), strict=True))
    recorder.note("errand_arrival", at=time.time(), **shown)
    return shown["serial"]


class Errands:
    def __init__(self, api: Api, recorder: Recorder, fabric: Note, listen: str, rng: random.Random) -> None:
        self._api, self._recorder, self._rng = api, recorder, rng
        racks = [rack["name"] for rack in fabric["endpoints"] if rack["name"] != QUIET_RACK]
        self._racks = [racks[0], racks[len(racks) // 2], racks[-1]]
        self._entrances = [address_of(api.get(f"/v1/endpoints/{rack}")["vxlan"]) for rack in self._racks]
        self._socket = open_receiver(listen)
        self._serials, self._values = itertools.count(1), itertools.count(1)
        self._arrived: set[int] = set()

    def open(self) -> None:
        for name in (METERED, STEERED):
            answer = self._api.call("PUT", f"/v1/deployments/{name}", self._body(name), key=name)
            if answer.status != 201:
                raise ValueError(f"{name} got {answer.status} {answer.document}")
        threading.Thread(target=self._listen, daemon=True).start()

    def jobs(self) -> list[Callable[[threading.Event], None]]:
        return [self._send_rounds, self._edit, self._attend, self._steer]

    def _program(self) -> Note:
        program = read_json(Path(__file__).with_suffix(".json"))
        for table in program["pipelines"][0]["tables"]:
            if table["name"] in _EDITED_TABLES:
                table["max_size"] = self._rng.choice(_SIZES)
        return program

    def _body(self, name: str) -> Note:
        body = document_of(name, self._racks, _VNIS[name], [{"from": 1, "to": 2}, {"from": 3, "to": 2}])
        for port in body["ports"]:
            port["deliver_to"] = "{}:{}".format(*self._socket.getsockname())
        rates = {"cir": METER_PPS, "cburst": METER_BURST, "pir": METER_PPS, "pburst": METER_BURST}
        entries = {
            "meter_entries": [{"meter": "Run.allowance", "index": 0, "config": rates}],
            "digest_entries": [{"digest": "sighting_t"}],
        }
        body |= {"program": self._program(), "cpu_port": _CPU_PORT, "max_passes": MAX_PASSES}
        return body | {"entries": entries if name == METERED else {}}

    def _send(self, name: str, errand: int, key: int = 0, port: int = 1) -> int:
        serial = next(self._serials)
        fields = _FIELDS.pack(errand, key, serial, 0, 0, 0, 0)
        frame = (programs.frame(key)[: programs.HEADERS_BYTES] + fields).ljust(
            programs.SHORTEST_FRAME_BYTES, b"\0"
        )
        self._recorder.note("errand", name=name, errand=errand, key=key, serial=serial, at=time.time())
        self._socket.sendto(vxlan_header(_VNIS[name] + port) + frame, self._entrances[port - 1])
        return serial

    def _listen(self) -> None:
        while True:
            self._arrived.add(_note_arrival(self._recorder, self._socket.recv(1 << 16)[VXLAN_BYTES:]))

    def _send_rounds(self, stop: threading.Event) -> None:
        """The meter is offered four times its rate, half of that at each of two racks."""
        passes = itertools.cycle(range(2, MAX_PASSES + 2))
        while not stop.wait(_ROUND_S):
            for port in (1, 3, 1, 3):
                self._send(METERED, METER, port=port)
            for errand in (PACKET_IN, DIGEST, NOWHERE):
                self._send(METERED, errand)
            self._send(METERED, LOOP, next(passes))
            self._send(STEERED, LOOP, 1)

    def _edit(self, stop: threading.Event) -> None:
        """Each edit is first submitted with a key that nothing knows, at one of its levels."""
        path = f"/v1/deployments/{METERED}"
        while not stop.wait(self._rng.uniform(5, 20)):
            body, spoilt = self._body(METERED), self._body(METERED)
            entries = spoilt["entries"]
            levels = {"top": spoilt, "port": spoilt["ports"][0], "demand": spoilt["demand"][0]}
            levels |= {"entries": entries, "rates": entries["meter_entries"][0]["config"]}
            level = self._rng.choice(sorted(levels))
            levels[level]["no_such_key"] = 1
            answer = self._api.call("PUT", path, spoilt)
            self._recorder.note("unknown_key", level=level, status=answer.status, **answer.times)
            answer = self._api.call("PUT", path, body, key=f"{METERED}-{next(self._values)}")
            self._recorder.note("errand_edit", status=answer.status, **answer.times)

    def _sessions(self, name: str, stop: threading.Event) -> Iterator[Session]:
        """Yields one after another, for as long as the run lasts."""
        while not stop.wait(0.5):
            self._api.get("/v1/cluster")
            with (
                contextlib.suppress(grpc.RpcError, grpc.FutureTimeoutError, StopIteration),
                connected_channel(name, self._api, self._recorder.folder / f"{name}.log") as channel,
                contextlib.closing(Session(name, channel, self._recorder)) as session,
            ):
                yield session

    def _attend(self, stop: threading.Event) -> None:
        for session in self._sessions(METERED, stop):
            while not session.ended.is_set() and not stop.wait(0.2):
                pass

    def _steer(self, stop: threading.Event) -> None:
        for session in self._sessions(STEERED, stop):
            asked = p4r.GetForwardingPipelineConfigRequest(device_id=1, response_type="P4INFO_AND_COOKIE")
            with contextlib.suppress(grpc.RpcError):
                p4info = session.stub.GetForwardingPipelineConfig(asked, timeout=PATIENCE_S).config.p4info
                while not session.ended.is_set() and not stop.wait(self._rng.uniform(0.5, 2)):
                    self._step(Calls(session.stub, p4info))

    def _step(self, calls: "Calls") -> None:
        """Most steps write nothing, so that what was written has time to be moved."""
        key, value = self._rng.choice(KEYS), next(self._values)
        actions = {
            "cell": lambda: calls.write_cell(key, value),
            "row": lambda: calls.write_row(key, value),
            "RECONCILE_AND_COMMIT": lambda: calls.set_pipeline("RECONCILE_AND_COMMIT", self._program()),
            "VERIFY_AND_COMMIT": lambda: calls.set_pipeline("VERIFY_AND_COMMIT", self._program()),
            "look": lambda: None,
        }
        [action], began, code = self._rng.choices(list(actions), [6, 4, 2, 1, 8]), time.time(), "OK"
        try:
            actions[action]()
        except grpc.RpcError as error:
            code = f"{error.code().name} {error.details()}"
        ended, read = time.time(), None
        serials = [self._send(STEERED, READ, each) for each in KEYS]
        while not self._arrived.issuperset(serials) and time.time() < ended + ANSWER_WITHIN_S:
            time.sleep(0.02)
        asked = time.time()
        with contextlib.suppress(grpc.RpcError):
            read = {"cells": calls.cells(), "rows": calls.rows(), "packets": calls.packets()}
        said = {"action": action, "key": key, "value": value, "code": code, "serials": serials, "read": read}
        self._recorder.note("steering", began=began, ended=ended, asked=asked, read_by=time.time(), **said)


class Calls:
    """The primary's calls, by the ids of the P4Info that it was given."""

    def __init__(self, stub: p4r_grpc.P4RuntimeStub, p4info: object) -> None:
        self._stub, self._p4info = stub, p4info
        self._table = next(table for table in p4info.tables if table.preamble.name == "Run.rows")
        self._register = next(r.preamble.id for r in p4info.registers if r.preamble.name == "Run.cells")

    def write_cell(self, key: int, value: int) -> None:
        cell = {"index": {"index": key}, "data": {"bitstring": value.to_bytes(4)}}
        self._write("MODIFY", register_entry={"register_id": self._register, **cell})

    def write_row(self, key: int, value: int) -> None:
        argument = {"param_id": 1, "value": value.to_bytes(4)}
        entry = {
            "table_id": self._table.preamble.id,
            "match": [{"field_id": 1, "exact": {"value": key.to_bytes(1)}}],
            "action": {"action": {"action_id": self._table.action_refs[0].id, "params": [argument]}},
        }
        self._write("MODIFY" if self.rows()[key] else "INSERT", table_entry=entry)

    def set_pipeline(self, action: str, program: Note) -> None:
        sizes = {table["name"]: table["max_size"] for table in program["pipelines"][0]["tables"]}
        for table in self._p4info.tables:
            table.size = sizes[table.preamble.name]
        config = {"p4info": self._p4info, "p4_device_config": json.dumps(program).encode()}
        request = p4r.SetForwardingPipelineConfigRequest(action=action, config=config, **_PRIMARY)
        self._stub.SetForwardingPipelineConfig(request, timeout=PATIENCE_S)

    def cells(self) -> list[int]:
        entries = (
            found.register_entry for found in self._read(register_entry={"register_id": self._register})
        )
        cells = {entry.index.index: int.from_bytes(entry.data.bitstring) for entry in entries}
        return [cells.get(key, 0) for key in KEYS]

    def rows(self) -> list[int]:
        rows = [0 for _ in KEYS]
        for found in self._read(table_entry={"table_id": self._table.preamble.id}):
            key = int.from_bytes(found.table_entry.match[0].exact.value)
            rows[key] = int.from_bytes(found.table_entry.action.action.params[0].value)
        return rows

    def packets(self) -> int:
        return sum(found.counter_entry.data.packet_count for found in self._read(counter_entry={}))

    def _write(self, how: str, **entity: Note) -> None:
        request = p4r.WriteRequest(updates=[{"type": how, "entity": entity}], **_PRIMARY)
        self._stub.Write(request, timeout=PATIENCE_S)

    def _read(self, **entity: Note) -> list[p4r.Entity]:
        answers = self._stub.Read(p4r.ReadRequest(device_id=1, entities=[entity]), timeout=PATIENCE_S)
        return [found for answer in answers for found in answer.entities]
