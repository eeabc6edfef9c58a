"""A stock simple_switch_grpc takes a linked program with its P4Info, and its rows by standard P4Runtime."""

import shutil
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path
from queue import SimpleQueue

import grpc
import pytest
from finsy.proto import p4r, p4r_grpc

from tasuki import p4, stock
from tasuki.stock.base import CPU_PORT
from tests.support.simple_switch import needs_simple_switch
from tests.support.stock import example, interpreted, line_of

BINARY = shutil.which("simple_switch_grpc")
TIMEOUT_S = 120


class Client:
    def __init__(self, channel, device):
        self._stub, self._outbox = p4r_grpc.P4RuntimeStub(channel), SimpleQueue()
        self._who = {"device_id": device, "election_id": p4r.Uint128(low=1)}
        self._outbox.put(p4r.StreamMessageRequest(arbitration=p4r.MasterArbitrationUpdate(**self._who)))
        self._stream = self._stub.StreamChannel(iter(self._outbox.get, None), timeout=TIMEOUT_S)
        assert next(self._stream).arbitration.status.code == 0

    def load(self, switch):
        program = switch.linked.program
        info = stock.p4info_of(program)
        config = p4r.ForwardingPipelineConfig(p4info=info, p4_device_config=p4.dump_program(program))
        action = p4r.SetForwardingPipelineConfigRequest.VERIFY_AND_COMMIT
        self._stub.SetForwardingPipelineConfig(
            p4r.SetForwardingPipelineConfigRequest(action=action, config=config, **self._who)
        )
        self._stub.Write(p4r.WriteRequest(updates=updates(switch.entries, info), **self._who))

    def exchange(self, frames, expected):
        for frame in frames:
            self._outbox.put(p4r.StreamMessageRequest(packet=p4r.PacketOut(payload=frame)))
        return [(CPU_PORT, next(self._stream).packet.payload) for _ in range(expected)]

    def close(self):
        self._outbox.put(None)


def octets(value):
    return value.to_bytes(max(1, -(-value.bit_length() // 8)))


def updates(entries, info):
    tables = {each.preamble.name: each for each in info.tables}
    actions = {each.preamble.name: each.preamble.id for each in info.actions}

    def action_of(call):
        params = [{"param_id": n, "value": octets(each)} for n, each in enumerate(call.arguments, 1)]
        return {"action_id": actions[call.action], "params": params}

    for name, held in entries.tables.items():
        table = tables[name]
        if held.default:
            entry = {"table_id": table.preamble.id, "is_default_action": True}
            entry["action"] = {"action": action_of(held.default)}
            yield p4r.Update(type=p4r.Update.MODIFY, entity={"table_entry": entry})
        for row in held.rows:
            members = [{"action": action_of(call), "weight": 1} for call in row.calls]
            group = {"action_profile_action_set": {"action_profile_actions": members}}
            entry = {"table_id": table.preamble.id, "priority": row.priority}
            entry["action"] = group if table.implementation_id else {"action": members[0]["action"]}
            entry["match"] = list(filter(None, map(field_match, row.match, table.match_fields)))
            yield p4r.Update(type=p4r.Update.INSERT, entity={"table_entry": entry})


def field_match(match, key):
    if isinstance(match, p4.Range):
        is_any = (match.low, match.high) == (0, (1 << key.bitwidth) - 1)
        bounds = {"low": octets(match.low), "high": octets(match.high)}
        return None if is_any else {"field_id": key.id, "range": bounds}
    kind, more = {
        key.EXACT: ("exact", {}),
        key.LPM: ("lpm", {"prefix_len": match.mask.bit_count()}),
        key.TERNARY: ("ternary", {"mask": octets(match.mask)}),
    }[key.match_type]
    return {"field_id": key.id, kind: {"value": octets(match.value), **more}} if match.mask else None


@contextmanager
def started(folder):
    """Start a switch in a network of its own, and reach it by a socket in `folder`."""
    device = threading.get_native_id()  # With nanomsg, two switches of one id share a socket in /tmp.
    command = ["unshare", "--map-root-user", "--net", BINARY, "--no-p4", f"--device-id={device}", "--"]
    command += ["--grpc-server-addr=unix:grpc", f"--cpu-port={CPU_PORT}"]
    with subprocess.Popen(command, cwd=folder) as process:
        try:
            options = [("grpc.initial_reconnect_backoff_ms", 100)]
            with grpc.insecure_channel(f"unix:{folder}/grpc", options) as channel:
                grpc.channel_ready_future(channel).result(TIMEOUT_S)
                client = Client(channel, device)
                try:
                    yield client
                finally:
                    client.close()
        finally:
            process.kill()
            Path(f"/tmp/bmv2-{device}-notifications.ipc").unlink(missing_ok=True)


@needs_simple_switch
@pytest.mark.skipif(not BINARY, reason="needs simple_switch_grpc on PATH")
def test_the_examples_run_on_one_switch_that_is_set_up_by_p4runtime(tmp_path_factory):
    tenants = [example(name, vectors=16) for name in ("balancer", "firewall", "telemetry")]
    line, state = line_of(tenants, length=1, wire=CPU_PORT), p4.State()
    with started(tmp_path_factory.mktemp("s")) as client:

        def run(switch, packets):
            return client.exchange([frame for _, frame in packets], len(interpreted(switch, packets, state)))

        client.load(line.switches[0])
        assert line.send([tenant.packets for tenant in tenants], run) == [each.expected() for each in tenants]
