"""Stands for `simple_switch_grpc`: a P4Runtime server whose program runs on the reference interpreter.

Each switch of a lab is a process. As threads of the test they would all wait for one interpreter lock, and on
a busy machine answer so late that healthy switches were taken for dead.
"""

import json
import os
import queue
import socket
import struct
import subprocess
import sys
import threading
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import grpc
from finsy.proto import p4r, p4r_grpc

from tasuki import p4
from tasuki.p4.interpreter import values
from tasuki.stock.base import CPU_PORT
from tests.support.waiting import PATIENCE_S

_ROOT = Path(__file__).parents[2]
_PORT = struct.Struct("!H")
_MOST_FRAME_BYTES = 1 << 16


class ResubmittingInterpreter(p4.Interpreter):
    """Runs a linked program's JSON. The interpreter lacks `resubmit`, so this does what BMv2 does for it."""

    def __init__(self, text):
        document = json.loads(text)
        (kept,) = document.pop("field_lists")
        (action,) = (a for a in document["actions"] if any(p["op"] == "resubmit" for p in a["primitives"]))
        action["primitives"].pop()
        super().__init__(p4.load_segment(json.dumps(document).encode()))
        self._action, self._fields = action["name"], [p4.Field(*each["value"]) for each in kept["elements"]]

    def run(self, port, frame):
        self._kept, program = None, self.program
        outcome = self.process(port, frame)
        if self._kept is not None:
            again = p4.ParserState("again", self._kept, default=program.parser.start)
            self.program = replace(
                program, parser=p4.Parser("again", {**program.parser.states, "again": again})
            )
            outcome, self.program = self.process(0, frame), program
        return outcome

    def _apply(self, table, key, entry, packet, steps):
        following = super()._apply(table, key, entry, packet, steps)
        if table.default and table.default.action == self._action:
            self._kept = tuple(p4.Assign(field, p4.Const(packet.get(field))) for field in self._fields)
            packet.put(p4.EGRESS_SPEC, p4.DROP_PORT)
        return following


class InterpretedSwitch(p4r_grpc.P4RuntimeServicer):
    """`transmit` is given a port and a frame. Rows are checked as strictly as P4Runtime says."""

    def __init__(self, address, transmit):
        self._transmit, self._lock, self._interpreter = transmit, threading.Lock(), None
        self._inbox, self._to_controller = queue.SimpleQueue(), queue.SimpleQueue()
        self._election_ids = {}  # By the outbox of each open stream.
        self._server = grpc.server(ThreadPoolExecutor(8), options=[("grpc.max_receive_message_length", -1)])
        p4r_grpc.add_P4RuntimeServicer_to_server(self, self._server)
        self._server.add_insecure_port(address)
        self._server.start()

    def stop(self):
        self._server.stop(0).wait()

    def receive(self, port, frame):
        self._inbox.put((port, frame))

    def forward_for_ever(self):
        while True:
            port, frame = self._inbox.get()
            with self._lock:
                outcome = self._interpreter and self._interpreter.run(port, frame)
            if outcome and outcome.port == CPU_PORT:
                self._to_controller.put(p4r.StreamMessageResponse(packet={"payload": outcome.frame}))
            elif outcome and not outcome.dropped:
                self._transmit(outcome.port, outcome.frame)

    def StreamChannel(self, requests, context):  # noqa: N802
        outbox = queue.SimpleQueue()
        context.add_callback(lambda: outbox.put(None))
        threading.Thread(target=self._take_requests, args=(requests, outbox), daemon=True).start()
        for message in iter(outbox.get, None):
            if isinstance(message, str):
                context.abort(grpc.StatusCode.INVALID_ARGUMENT, message)
            yield message

    def _take_requests(self, requests, outbox):
        with suppress(grpc.RpcError):
            for request in requests:
                if request.HasField("arbitration"):
                    self._arbitrate(request.arbitration.election_id.low, outbox)
                elif outbox is self._to_controller:
                    self.receive(CPU_PORT, request.packet.payload)
        with self._lock:
            self._election_ids.pop(outbox, None)

    def _arbitrate(self, election_id, outbox):
        """The stream with the highest election id is the primary, and no two may have the same."""
        with self._lock:
            if election_id in self._election_ids.values():
                outbox.put("Election id already exists")
                return
            self._election_ids[outbox] = election_id
            highest = max(self._election_ids.values())
            if election_id == highest:
                self._to_controller = outbox
        status = {"code": 0 if election_id == highest else grpc.StatusCode.ALREADY_EXISTS.value[0]}
        outbox.put(p4r.StreamMessageResponse(arbitration={"election_id": {"low": highest}, "status": status}))

    def SetForwardingPipelineConfig(self, request, context):  # noqa: N802
        interpreter, info = ResubmittingInterpreter(request.config.p4_device_config), request.config.p4info
        with self._lock:
            self._interpreter, self._rows = interpreter, defaultdict(dict)
            self._tables = {each.preamble.id: each for each in info.tables}
            self._actions = {each.preamble.id: each for each in info.actions}
        return p4r.SetForwardingPipelineConfigResponse()

    def Write(self, request, context):  # noqa: N802
        errors = []
        for update in request.updates:  # Packets may pass between two updates.
            with self._lock:
                try:
                    self._update(update.type, update.entity.table_entry)
                except AssertionError as error:
                    errors.append(str(error))
        if errors:
            context.abort(grpc.StatusCode.UNKNOWN, errors[0])
        return p4r.WriteResponse()

    def _update(self, kind, entry):
        table, given = self._tables[entry.table_id], {each.field_id: each for each in entry.match}
        name, rows = table.preamble.name, self._rows[entry.table_id]
        key = tuple(_match(field, given.get(field.id)) for field in table.match_fields), entry.priority
        assert (key in rows) == (kind != p4r.Update.INSERT), f"{name} {key}"
        assert bool(entry.priority) == any(field.match_type != field.EXACT for field in table.match_fields)
        if kind == p4r.Update.DELETE:
            del rows[key]
        else:
            assert key in rows or len(rows) < table.size, f"{name} is full"
            action = self._actions[entry.action.action.action_id]
            arguments = tuple(int.from_bytes(each.value) for each in entry.action.action.params)
            assert not any(value >> p.bitwidth for value, p in zip(arguments, action.params, strict=True))
            rows[key] = p4.Entry(key[0], (p4.Call(action.preamble.name, arguments),), entry.priority)
        # Of rows with one priority, the newest wins here, and mostly the oldest on BMv2.
        ranked = sorted(rows.values(), key=lambda row: row.priority)[::-1]
        self._interpreter.entries.tables[name] = p4.TableEntries(ranked)


def _match(field, given):
    ones = (1 << field.bitwidth) - 1
    if field.match_type == field.EXACT:
        return p4.Masked(int.from_bytes(given.exact.value), ones)
    if field.match_type == field.RANGE:
        match = (
            p4.Range(*map(int.from_bytes, (given.range.low, given.range.high)))
            if given
            else p4.Range(0, ones)
        )
        assert match.low <= match.high <= ones
        # BMv2's server takes the key's width from the length of `low`, to tell what matches everything.
        width_bytes = len(given.range.low) if given else 0
        assert not given or (given.range.low, given.range.high) != (bytes(width_bytes), b"\xff" * width_bytes)
        return match
    value, mask = map(int.from_bytes, (given.ternary.value, given.ternary.mask)) if given else (0, 0)
    assert not value & ~mask and mask <= ones
    return p4.Masked(value, mask)


def _abort_where_bmv2_does():
    """The reference interpreter gives these operations a value."""

    def asserting(operation, holds):
        return lambda a, b: operation(a, b) if holds(a, b) else os.abort()

    for name in ("/", "%"):
        values._OPERATORS[name] = asserting(values._OPERATORS[name], lambda a, b: a >= 0 and b > 0)
    for name in ("<<", ">>"):
        values._OPERATORS[name] = asserting(values._OPERATORS[name], lambda _, b: b >= 0)


def _run_switch(address, own_path, cables):
    """`cables` has, by port, the path of the neighbour's datagram socket and the port at that end."""
    wire, far_ends = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), dict(cables)
    Path(own_path).unlink(missing_ok=True)
    wire.bind(own_path)

    def transmit(port, frame):
        if port in far_ends:
            path, far_port = far_ends[port]
            with suppress(ConnectionError, FileNotFoundError):  # The neighbour is down.
                wire.sendto(_PORT.pack(far_port) + frame, path)

    def listen():
        while True:
            datagram = wire.recv(_MOST_FRAME_BYTES)
            switch.receive(*_PORT.unpack_from(datagram), datagram[_PORT.size :])

    def stop_when_input_ends():
        os.read(sys.stdin.fileno(), 1)
        switch.stop()
        os._exit(0)

    _abort_where_bmv2_does()
    switch = InterpretedSwitch(address, transmit)
    for task in (listen, stop_when_input_ends):
        threading.Thread(target=task, daemon=True).start()
    print(flush=True)
    switch.forward_for_ever()


class InterpretedLab:
    """As `tasuki.cluster.stock_lab.RunningLab`, with datagram sockets for cables."""

    def __init__(self, fabric, folder):
        self.switches, self._stock = {}, {name: each.stock for name, each in fabric.switches.items()}
        self._paths = {name: f"{folder}/{each.device_id}.wire" for name, each in self._stock.items()}

    def start(self, *names):
        for name in names:
            own = self._stock[name]
            cables = [
                (port, (self._paths[other], dict(self._stock[other].ports)[name]))
                for other, port in own.ports
            ]
            command = [sys.executable, "-m", __name__, json.dumps([own.address, self._paths[name], cables])]
            self.switches[name] = subprocess.Popen(
                command, cwd=_ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        for name in names:
            assert self.switches[name].stdout.readline(), f"{name} did not start"

    @contextmanager
    def cables_cut(self, name):
        """Lose whatever is sent to a switch meanwhile."""
        hidden = Path(self._paths[name]).rename(f"{self._paths[name]}.cut")
        yield
        hidden.rename(self._paths[name])

    def stop(self, *names):
        """The servers shut down in order, unlike the other lab's, which are killed."""
        stopping = {name: self.switches.pop(name) for name in names}
        for switch in stopping.values():
            switch.stdin.close()
            switch.stdout.close()
        assert not [name for name, switch in stopping.items() if switch.wait(PATIENCE_S)], "these crashed"


@contextmanager
def interpreted_lab(fabric, folder):
    lab = InterpretedLab(fabric, folder)
    try:
        lab.start(*fabric.switches)
        yield lab
    finally:
        lab.stop(*lab.switches)


if __name__ == "__main__":
    try:
        _run_switch(*json.loads(sys.argv[1]))
    except Exception:
        traceback.print_exc()
        os._exit(1)  # An ordinary exit would wait for the stream's thread.
