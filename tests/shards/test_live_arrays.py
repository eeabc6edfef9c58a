"""An array that no stage can hold is one array to its tenant, on a real cluster."""

import signal

import pytest
from finsy.proto import p4r

from tasuki.api import RefusedError
from tests.support.externs import bursts
from tests.support.p4runtime import number
from tests.support.programs.oversized import counting_program, frame, metering_program, shown_in
from tests.support.waiting import eventually

IN_A_STAGE = 4096


def counted(tenant) -> dict[int, int]:
    return {cell.index: cell.packets for cell in tenant.rig.client.counters("app").arrays["seen"]}


def test_cells_and_counts_last_while_an_array_grows_past_a_stage_and_a_switch_and_shrinks_again(tenant):
    due = {}
    for size, slices in [(100, 1), (6000, 2), (40_000, 10), (9000, 3), (200, 1)]:
        warnings = tenant.deploy(counting_program(size), accept_loss=True).warnings
        assert {each.subjects for each in warnings} <= {("counts",), ("seen",)}
        assert sum(name.startswith("counts") for name in tenant.hosts()) == slices
        due = {cell: count + 1 for cell, count in ({7: 0, size - 1: 0} | due).items() if cell < size}
        assert {cell: tenant.shown(cell) for cell in due} == due
        (register,) = tenant.rig.client.registers("app")
        assert (register.name, register.size, register.cells) == ("counts", size, due)
        assert counted(tenant).items() >= due.items()


def test_presets_controllers_and_traces_use_the_whole_arrays_indexes(tenant):
    presets = [{"register": "counts", "index": 2 * IN_A_STAGE + 1, "value": 50}]
    tenant.deploy(counting_program(9000), register_entries=presets)
    controller = tenant.primary()
    register_id = controller.get_pipeline().p4info.registers[0].preamble.id
    cell = p4r.RegisterEntry(
        register_id=register_id, index={"index": IN_A_STAGE}, data={"bitstring": number(9)}
    )
    assert controller.write((p4r.Update.MODIFY, cell)) == ["OK"]
    assert [tenant.shown(IN_A_STAGE), tenant.shown(2 * IN_A_STAGE + 1), tenant.shown(0)] == [10, 51, 1]
    read = controller.read(p4r.RegisterEntry(register_id=register_id))
    assert [each.index.index for each in read] == list(range(9000))
    assert [int.from_bytes(read[i].data.bitstring) for i in (1, IN_A_STAGE, 2 * IN_A_STAGE + 1)] == [
        0,
        10,
        51,
    ]
    trace = tenant.trace(IN_A_STAGE)
    assert shown_in(bytes.fromhex(trace.frame)) == 11


def test_a_register_keeps_its_slices_while_it_is_narrowed_or_unused_and_is_not_cut_anew(tenant):
    tenant.deploy(counting_program(6000))
    assert tenant.shown(5000) == 1
    tenant.deploy(counting_program(6000, 8), accept_loss=True)
    tenant.deploy(counting_program(6000, is_used=False))
    tenant.deploy(counting_program(6000))
    with pytest.raises(RefusedError, match="Register counts cannot keep its cells"):
        tenant.deploy(counting_program(6000, 64))
    assert tenant.shown(5000) == 2


def test_each_cell_of_a_sharded_meter_has_its_own_rates(tenant):
    size, passed = len(frame(0)), {3: 1, 5999: 2}
    given = [{"meter": "limit", "index": i, "config": bursts(n * size, n * size)} for i, n in passed.items()]
    tenant.deploy(metering_program(6000), meter_entries=given)
    colours = {cell: [tenant.shown(cell) for _ in range(3)] for cell in (3, 3000, 5999)}
    assert colours == {3: [0, 2, 2], 3000: [0, 0, 0], 5999: [0, 0, 2]}


def test_a_slice_outlasts_the_crash_of_its_owner(tenant):
    client, cells = tenant.rig.client, range(5, 40_000, IN_A_STAGE)
    tenant.deploy(counting_program(40_000))
    assert {tenant.shown(cell) for cell in cells} == {1}
    _, *_, owner = client.registers("app")[0].owner.split(", ")
    tenant.rig.cluster.signal(signal.SIGKILL, owner)
    eventually(lambda: any(f"{owner} has restarted" in event.message for event in client.events()))
    assert {tenant.shown(cell) for cell in cells} == {2}
