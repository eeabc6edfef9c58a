"""Stands for `simple_switch_grpc`: a P4Runtime server whose program runs on the reference interpreter."""

import json
import queue
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import grpc
from finsy.proto import p4r, p4r_grpc

from tasuki import p4
from tasuki.stock.base import CPU_PORT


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

    def __init__(self, address, transmit=lambda port, frame: None):
        self._transmit, self._lock, self._interpreter = transmit, threading.Lock(), None
        self._inbox, self._to_controller = queue.SimpleQueue(), queue.SimpleQueue()
        self._server = grpc.server(ThreadPoolExecutor(8), options=[("grpc.max_receive_message_length", -1)])
        p4r_grpc.add_P4RuntimeServicer_to_server(self, self._server)
        self._server.add_insecure_port(address)
        self._server.start()
        threading.Thread(target=self._forward, daemon=True).start()

    def stop(self):
        self._inbox.put(None)
        self._server.stop(0).wait()

    def receive(self, port, frame):
        self._inbox.put((port, frame))

    def _forward(self):
        for port, frame in iter(self._inbox.get, None):
            with self._lock:
                outcome = self._interpreter and self._interpreter.run(port, frame)
            if outcome and outcome.port == CPU_PORT:
                self._to_controller.put(p4r.StreamMessageResponse(packet={"payload": outcome.frame}))
            elif outcome and not outcome.dropped:
                self._transmit(outcome.port, outcome.frame)

    def StreamChannel(self, requests, context):  # noqa: N802
        arbitration = next(requests).arbitration
        self._to_controller = outbox = queue.SimpleQueue()
        context.add_callback(lambda: outbox.put(None))
        threading.Thread(target=self._take_packet_outs, args=(requests,), daemon=True).start()
        yield p4r.StreamMessageResponse(arbitration=arbitration)
        yield from iter(outbox.get, None)

    def _take_packet_outs(self, requests):
        try:
            for request in requests:
                self.receive(CPU_PORT, request.packet.payload)
        except grpc.RpcError:
            return

    def SetForwardingPipelineConfig(self, request, context):  # noqa: N802
        interpreter, info = ResubmittingInterpreter(request.config.p4_device_config), request.config.p4info
        with self._lock:
            self._interpreter, self._rows = interpreter, defaultdict(dict)
            self._tables = {each.preamble.id: each for each in info.tables}
            self._actions = {each.preamble.id: each for each in info.actions}
        return p4r.SetForwardingPipelineConfigResponse()

    def Write(self, request, context):  # noqa: N802
        for update in request.updates:  # Packets may pass between two updates.
            with self._lock:
                self._update(update.type, update.entity.table_entry)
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
            action = self._actions[entry.action.action.action_id]
            arguments = tuple(int.from_bytes(each.value) for each in entry.action.action.params)
            assert not any(value >> p.bitwidth for value, p in zip(arguments, action.params, strict=True))
            rows[key] = p4.Entry(key[0], (p4.Call(action.preamble.name, arguments),), entry.priority)
        assert len(rows) <= table.size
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
        return match
    value, mask = map(int.from_bytes, (given.ternary.value, given.ternary.mask)) if given else (0, 0)
    assert not value & ~mask and mask <= ones
    return p4.Masked(value, mask)


class InterpretedLab:
    """As `tasuki.cluster.stock_lab.Lab`, with every switch in this process."""

    def __init__(self, fabric):
        self.switches, self._stock = {}, {name: each.stock for name, each in fabric.switches.items()}

    def start(self, name):
        neighbours = {port: other for other, port in self._stock[name].ports}

        def transmit(port, frame):
            if switch := self.switches.get(other := neighbours.get(port)):
                switch.receive(dict(self._stock[other].ports)[name], frame)

        self.switches[name] = InterpretedSwitch(self._stock[name].address, transmit)

    def stop(self, name):
        self.switches.pop(name).stop()


@contextmanager
def interpreted_lab(fabric, _folder):
    lab = InterpretedLab(fabric)
    try:
        for name in fabric.switches:
            lab.start(name)
        yield lab
    finally:
        for name in list(lab.switches):
            lab.stop(name)
