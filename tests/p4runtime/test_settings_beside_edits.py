"""A Write that needs an edit waits for no gap between rollouts, and takes nothing from one under way."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import pytest
from finsy.proto import p4r

from tasuki.control.http.queues import SERVED_AT_ONCE
from tasuki.workload import RMT, clos
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_keeping import submit
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_value_sets import filled, matches, program
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import MODIFY, document
from tests.support.waiting import PATIENCE_S, eventually

SLOW = clos(pods=1, racks=3, planes=2, spines=2, model=replace(RMT, stages=5, reprogram_ms=1000))
MOST_EDITS = 40


def keys(mark: int, *, size: int = 8, preset: int | None = None) -> dict:
    """A value set and a register. Each `mark` needs its switches reprogrammed."""
    register = {"name": "cells", "id": 0, "size": size, "bitwidth": 16}
    presets = [] if preset is None else [{"register": "cells", "index": 1, "value": preset}]
    source = program(mask=f"{0xFFFF - mark:#06x}") | {"register_arrays": [register]}
    entries = filled([1, 2]) | {"register_entries": presets}  # An empty set's mask is compiled away.
    return {"program": source, "p4info": None, "cpu_port": None, "entries": entries}


@pytest.fixture
def switch(tmp_path):
    with running_rig(tmp_path, fabric=SLOW) as rig, ExitStack() as stack:
        yield deployed(rig, stack, **keys(0, preset=5))


def new_member(controller) -> tuple:
    (value_set,) = controller.read(p4r.ValueSetEntry())
    value_set.members.add(match=[{"field_id": n, "exact": {"value": b"\7"}} for n in (1, 2)])
    return MODIFY, value_set


@pytest.mark.parametrize("changes_the_p4info", [False, True])
def test_a_value_set_is_written_while_edits_keep_overlapping(switch, changes_the_p4info):
    controller, edits = switch.primary(), 1
    update = new_member(controller)
    submit(switch, **keys(edits))
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(controller.write, update)
        while not writing.done() and edits < MOST_EDITS:
            edits += 1
            submit(switch, **keys(edits, size=8 + edits * changes_the_p4info))
    assert writing.result() == ["OK"] and edits < MOST_EDITS
    assert matches(switch, 7, 7)


def test_a_value_sets_write_keeps_the_presets_of_an_undo_that_it_overtakes(switch):
    switch.deploy(**keys(0))
    for mark in range(1, 7):  # Until no switch has the segments of version 2.
        switch.deploy(**keys(mark, preset=9))
    controller = switch.primary()
    update = new_member(controller)
    switch.rig.client.pause(switch.name)  # Or switches are reprogrammed before the acknowledgement.
    switch.rig.client.restore(switch.name, 2)
    switch.rig.client.resume(switch.name)
    assert controller.write(update) == ["OK"]
    assert controller.read(p4r.RegisterEntry())[1].data.bitstring == b"\5"


def test_a_value_sets_write_is_not_refused_for_a_loss_that_the_overtaken_edit_accepted(switch):
    controller = switch.primary()
    update = new_member(controller)
    switch.rig.client.pause(switch.name)  # Or switches are reprogrammed before the acknowledgement.
    submit(switch, **keys(1, size=4), accept_loss=True)
    switch.rig.client.resume(switch.name)
    assert controller.write(update) == ["OK"] and matches(switch, 7, 7)


def test_a_tenant_can_resume_although_all_its_turns_are_taken_by_writes_that_wait_for_that(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack, ThreadPoolExecutor(2 * SERVED_AT_ONCE) as pool:
        token = rig.add_tenant("acme", vni := rig.vni())
        rig.client.wait_until_live("acme.app", rig.client.apply("acme.app", document(vni, **keys(0))).version)
        controller = Switch(rig, "app", vni, None, stack).primary(token=token)
        update = new_member(controller)
        rig.cluster.signal(signal.SIGSTOP, RACKS[0])  # So the version cannot go live before the pause.
        try:
            writes = [pool.submit(controller.write, update) for _ in range(2 * SERVED_AT_ONCE)]
            eventually(lambda: rig.client.deployment("acme.app").version == 2)
            rig.client.pause("acme.app")
            assert rig.http(token).post("/v1/deployments/app/resume", timeout=PATIENCE_S).is_success
        finally:
            rig.cluster.signal(signal.SIGCONT, RACKS[0])
        assert all(each.result() == ["OK"] for each in writes)
