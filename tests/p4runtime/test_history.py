"""A tenant who keeps rewriting wide rows does not fill its switches, and loses no packet."""

import json
import re
from pathlib import Path

from finsy.proto import p4r

from tasuki.writes.history import MOST_HISTORY_BYTES
from tests.support.p4runtime import DELETE, INSERT, PROGRAM, frame

WIDE_WORDS, ROWS_IN_A_BATCH = 4000, 250


def with_a_wide_action() -> dict:
    """A switch pads each row of `hosts` to an action of 32 KB."""
    program = json.loads(PROGRAM)
    parameters = [{"name": f"p{number}", "bitwidth": 64} for number in range(WIDE_WORDS)]
    program["actions"].append({"name": "wide", "id": 900, "runtime_data": parameters, "primitives": []})
    hosts = next(each for each in program["pipelines"][0]["tables"] if each["name"] == "ingress.hosts")
    hosts["actions"].append("wide")
    hosts["action_ids"].append(900)
    hosts["next_tables"]["wide"], hosts["max_size"] = "ingress.routes", 4
    return program


def peak_bytes(pid: int) -> int:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def test_rewriting_a_wide_row_takes_no_more_of_a_switch_than_a_tenants_history_may(new_switch):
    switch = new_switch(program=with_a_wide_action(), p4info=None)
    controller, rig = switch.primary(), switch.rig
    p4info = controller.get_pipeline().p4info
    ids = {each.preamble.name: each.preamble.id for each in (*p4info.tables, *p4info.actions)}
    hosts = rig.client.deployment(switch.name).hosts
    before = {pid: peak_bytes(pid) for pid in (rig.cluster.processes()[name].pid for name in hosts)}

    def row(port: int) -> p4r.TableEntry:
        call = p4r.Action(action_id=ids["ingress.forward"], params=[{"param_id": 1, "value": bytes([port])}])
        match = [{"field_id": 1, "exact": {"value": b"\x01"}}]
        return p4r.TableEntry(table_id=ids["ingress.hosts"], match=match, action={"action": call})

    assert controller.write((INSERT, row(2))) == ["OK"]
    for _ in range(3 * MOST_HISTORY_BYTES // (ROWS_IN_A_BATCH * WIDE_WORDS * 8)):
        updates = [(DELETE, row(2)), (INSERT, row(2))] * ROWS_IN_A_BATCH
        assert set(controller.write(*updates)) == {"OK"}
        switch.send(frame(1))
        assert switch.delivered()
    print(
        "GROWTH",
        [(peak_bytes(pid) - size) >> 20 for pid, size in before.items()],
        rig.client.deployment(switch.name).drops,
        [e.message for e in rig.client.events()][-3:],
    )
    # A table that grows is copied, so for a moment its rows are there twice.
    assert max(peak_bytes(pid) - size for pid, size in before.items()) < 2.5 * MOST_HISTORY_BYTES
