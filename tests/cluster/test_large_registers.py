"""A register of millions of cells is read, moved, saved, restored and cleared, and no switch dies of it."""

import json
import signal
from dataclasses import replace

import msgspec
import pytest

from tasuki import api, p4
from tasuki.cluster.state import Role
from tasuki.control.persistence import ledger, schema
from tasuki.errors import ConflictError
from tasuki.p4 import Const, Field, op
from tests.support.cluster import FABRIC, RACKS, body, deployment, running_rig
from tests.support.programs import samples
from tests.support.waiting import eventually

SIZE, CELLS_A_PACKET = 3 << 20, 256
PACKETS = 384
STEP = SIZE // PACKETS
WRITTEN = {number * STEP + offset: 1 for number in range(PACKETS) for offset in range(CELLS_A_PACKET)}


def bloom_filter() -> bytes:
    """A packet sets some bits from the one that its `out` names, and is dropped if the first was set."""
    first = op("&", samples.OUT, 0xFFFFFF)
    writes = [p4.WriteRegister("bits", op("+", first, each), Const(1)) for each in range(CELLS_A_PACKET)]
    seen = Field("m", "scratch")
    verdict = p4.Assign(p4.EGRESS_SPEC, op("?", seen, p4.DROP_PORT, 2))
    program = samples.program([samples.step("note", p4.ReadRegister(seen, "bits", first), *writes, verdict)])
    program = replace(
        program,
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
        arrays={"bits": p4.Array("bits", "register", SIZE, 1)},
    )
    return json.dumps(deployment(100, program=json.loads(p4.dump_program(program)), entries={})).encode()


def frame(first: int) -> bytes:
    return bytes(5) + first.to_bytes(8) + bytes(50)


def fill(rig) -> None:
    rig.client.wait_until_live("bloom", rig.client.apply("bloom", bloom_filter()).version)
    for number in range(PACKETS):
        rig.send(100, frame(number * STEP))
        if number % 128 == 127:
            eventually(lambda: rig.client.deployment("bloom").entered > number)  # noqa: B023
    eventually(lambda: rig.client.registers("bloom")[0].cells == WRITTEN)


def test_a_large_register_is_read_in_parts_and_outlasts_a_planned_stop(tmp_path):
    with running_rig(tmp_path) as rig:
        pids = rig.cluster.processes(Role.SWITCH)
        fill(rig)
        with rig.http() as http:
            [part] = http.get("/v1/deployments/bloom/registers").json()
        assert len(part["cells"]) < len(WRITTEN)
        assert {int(index) for index in part["cells"]} == {i for i in WRITTEN if i < part["next_index"]}
        for first, is_dropped in ((SIZE - STEP, True), (SIZE - 1 - CELLS_A_PACKET, False)):
            traced = rig.client.trace("bloom", api.TraceRequest(port=1, frame=frame(first).hex()))
            assert bool(traced.drop) == is_dropped
        assert rig.cluster.processes(Role.SWITCH) == pids
    with running_rig(tmp_path) as rig:
        assert eventually(lambda: rig.client.registers("bloom"))[0].cells == WRITTEN
        assert not rig.client.deployment("bloom").register_losses


def test_a_stop_says_what_it_could_not_save(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        owner = rig.client.registers("app")[0].owner
        rig.cluster.signal(signal.SIGSTOP, *FABRIC.switches)
        with pytest.raises(ConflictError, match=f"ingress.latest.* on {owner}"):
            rig.client.stop_cluster()
        rig.cluster.signal(signal.SIGCONT, *FABRIC.switches)


def test_the_registers_that_serve_are_read_behind_a_held_edit(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.send(100, samples.frame(a=1, rest=bytes(45)), endpoint=RACKS[0])
        eventually(lambda: rig.client.registers("app")[0].cells)
        rig.client.pause("app")
        resized = json.loads(body(100))
        resized["program"]["register_arrays"][0]["size"] *= 2
        rig.client.apply("app", json.dumps(resized).encode())
        assert [(each.size, each.cells) for each in rig.client.registers("app")] == [(4, {3: 7})]


def test_registers_that_an_earlier_version_saved_become_pages():
    cells = {0: b"\x05", 70_000: b"\x01" + bytes(8) + b"\x02", 70_001: b""}
    registers = [{"id": "app@1:wide.1", "width_bits": 80, "size": 80_000}]
    stored = {
        schema.VERSION_KEY: b"3",
        "releases/1": msgspec.msgpack.encode({"build": {"chain": {"segments": [{"registers": registers}]}}}),
        "saved_cells/app@1:wide.1": msgspec.msgpack.encode(cells),
    }
    migrated = {key: value for key, value in schema.migrated(stored).items() if key.startswith("saved_cells")}
    pages = ledger.load_state(migrated).saved_cells["app@1:wide.1"].pages
    assert [page.nonzero() for page in pages] == [{0: 5}, {70_000: 1 + (2 << 72)}]
