"""The counts of rows that are gone are forgotten, and those of no other."""

import json

from finsy.proto import p4r

from tasuki.control.leading.forgetting import SPARE_CELLS
from tests.support.cluster import RACKS
from tests.support.p4runtime import DELETE, INSERT, MODIFY, PROGRAM, action, document, exact, frame
from tests.support.waiting import eventually

MANY = range(10, SPARE_CELLS + 100)
FORWARD = action("forward", 2)


def roomy_program() -> dict:
    program = json.loads(PROGRAM)
    (hosts,) = (each for each in program["pipelines"][0]["tables"] if each["name"].endswith("hosts"))
    hosts["max_size"] = 2 * SPARE_CELLS
    return program


def count_of(key: int, **data) -> p4r.DirectCounterEntry:
    return p4r.DirectCounterEntry(table_entry=exact("hosts", key), data=data)


def packets(controller, *keys: int) -> list[int]:
    return [each.data.packet_count for each in controller.read(*map(count_of, keys))]


def cell_count(switch) -> int:
    return max(map(len, switch.rig.client.counters(switch.name).arrays.values()), default=0)


def test_switches_and_the_store_forget_what_deleted_rows_have_counted(new_switch):
    switch = new_switch(program=roomy_program())
    controller = switch.primary()
    controller.write(*((INSERT, exact("hosts", key, FORWARD)) for key in (1, 2, *MANY)))
    address, port = switch.rig.client.endpoint(RACKS[0]).vxlan.split(":")
    vxlan = b"\x08\0\0\0" + switch.vni.to_bytes(3) + b"\0"
    keys = [1, 2, 2, *MANY, MANY[0]]
    for burst in (keys[start : start + 50] for start in range(0, len(keys), 50)):
        for key in burst:
            switch.host.sendto(vxlan + frame(key), (address, int(port)))
        for _ in burst:
            switch.delivered()
    controller.write((MODIFY, count_of(2, packet_count=1)), (MODIFY, count_of(MANY[0], packet_count=1)))
    controller.write(*((DELETE, exact("hosts", key)) for key in MANY))
    eventually(lambda: cell_count(switch) == 2)

    controller.write((INSERT, exact("hosts", MANY[0], FORWARD)))
    switch.mark_of(frame(MANY[0]))
    assert packets(controller, 1, 2, MANY[0]) == [1, 1, 1]


def test_written_counts_are_forgotten_unless_they_belong_to_a_version_that_serves(new_switch):
    switch = new_switch(program=roomy_program())
    controller, client = switch.primary(), switch.rig.client
    controller.write(
        *((INSERT, exact("hosts", k, FORWARD, counter_data={"packet_count": 7})) for k in (1, *MANY))
    )
    client.pause(switch.name)
    client.apply(switch.name, document(switch.vni, program=roomy_program()))
    for verb in (INSERT, DELETE):
        controller.write(
            *((verb, exact("hosts", k, FORWARD, counter_data={"packet_count": 7})) for k in MANY)
        )
    eventually(lambda: cell_count(switch) == 1)
