"""The repeat of a call that had begun finishes it once, or says that it cannot. It is never simply denied."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import grpc
import pytest
from finsy.proto import p4r

from tasuki.control.http.queues import SERVED_AT_ONCE
from tasuki.wire.p4runtime import calls
from tests.cluster.test_backups import store
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_one_switch import status_of
from tests.p4runtime.test_truthfulness import HOST, cell, with_key
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY, action, document, entity, exact
from tests.support.waiting import eventually

NAME = "acme.app"


@pytest.fixture
def tenants(tmp_path):
    """A tenant's switch on a cluster of its own, and the tenant's token."""
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        token = rig.add_tenant("acme", vni := rig.vni())
        rig.client.wait_until_live(NAME, rig.client.apply(NAME, document(vni)).version)
        yield Switch(rig, "app", vni, None, stack), token


@contextmanager
def paused(rig, *nodes: str):
    rig.cluster.signal(signal.SIGSTOP, *nodes)
    try:
        yield
    finally:
        rig.cluster.signal(signal.SIGCONT, *nodes)


def row_and_cell(value: int) -> tuple:
    return (MODIFY, exact("hosts", 1, action("forward", value))), (MODIFY, cell(value))


def begin_write(controller, *updates) -> grpc.Future:
    request = p4r.WriteRequest(device_id=1, election_id=controller.election_id)
    request.updates.extend(p4r.Update(type=verb, entity=entity(message)) for verb, message in updates)
    return controller.stub.Write.future(request, **controller.options)


def port_of_the_row(controller) -> bytes:
    return controller.read(exact("hosts", 1))[0].action.action.params[0].value


def kill_the_leader_between_row_and_cell(switch, token: str) -> None:
    rig, first = switch.rig, switch.primary(token=token)
    first.write((INSERT, HOST))
    leader = rig.client.cluster().leader
    with paused(rig, *rig.client.deployment(NAME).hosts):
        call = begin_write(with_key(first, "cut"), *row_and_cell(1))
        eventually(lambda: port_of_the_row(first) == b"\1")
        rig.cluster.signal(signal.SIGKILL, leader)
    assert call.exception()


def test_a_half_made_write_is_finished_although_another_controller_is_now_the_primary(tenants):
    switch, token = tenants
    kill_the_leader_between_row_and_cell(switch, token)
    old, new = switch.controller(token=token), switch.controller(token=token)
    assert new.bid(11).status.code == 0 != old.bid(10).status.code
    assert with_key(old, "cut").write(*row_and_cell(1)) == ["OK", "OK"]
    assert new.read(cell(0)) == [cell(1)]


def test_a_half_made_writes_repeat_does_not_queue_behind_the_writes_that_wait_for_it(tenants):
    switch, token = tenants
    kill_the_leader_between_row_and_cell(switch, token)
    controller = switch.primary(token=token)
    later = [begin_write(controller, *row_and_cell(2)) for _ in range(2 * SERVED_AT_ONCE)]
    port_of_the_row(controller)  # Calls on one connection are taken in order.
    assert with_key(controller, "cut").write(*row_and_cell(1)) == ["OK", "OK"]
    assert not any(each.exception() for each in later)
    assert (port_of_the_row(controller), controller.read(cell(0))) == (b"\2", [cell(2)])


def test_a_commit_that_was_acknowledged_succeeds_although_another_controller_is_now_the_primary(tenants):
    (switch, token), rig = tenants, tenants[0].rig
    first, leader = switch.primary(token=token), rig.client.cluster().leader
    with ThreadPoolExecutor() as pool, paused(rig, RACKS[0]):
        committing = pool.submit(with_key(first, "commit").set_pipeline)
        eventually(lambda: rig.client.deployment(NAME).version == 2)
        rig.cluster.signal(signal.SIGKILL, leader)
        wait([committing])
    old, new = switch.controller(token=token), switch.controller(token=token)
    assert new.bid(11).status.code == 0 != old.bid(10).status.code
    with_key(old, "commit").set_pipeline()
    assert status_of(with_key(old, "another").set_pipeline) == ["PERMISSION_DENIED"]
    assert rig.client.deployment(NAME).version == 2


def aged(controller, key: str, age_s: int):
    keyed = with_key(controller, key)
    keyed.options["metadata"] += ((calls.IDEMPOTENCY_AGE, str(age_s)),)
    return keyed


def test_a_backups_repeat_of_one_cell_is_not_called_denied_since_that_leaves_no_receipt(switch):
    old = switch.primary()
    switch.controller().bid(11)
    assert with_key(old, "first try").write((MODIFY, cell(1))) == ["PERMISSION_DENIED"]
    # While the deployment is younger than the repeat, that is UNAVAILABLE.
    outcome = eventually(lambda: set(aged(old, "repeat", 1).write((MODIFY, cell(1)))) - {"UNAVAILABLE"})
    assert outcome == {"ABORTED"} and old.read(cell(0)) == [cell(0)]


def test_a_write_that_found_no_deployment_through_a_follower_does_not_change_a_later_one(new_switch):
    switch = new_switch()
    (follower,) = set(switch.rig.cluster.api) - {switch.rig.leader}
    keyed = with_key(switch.controller(at=follower), "missing")
    keyed.election_id = p4r.Uint128(low=10)
    switch.rig.clear()
    assert keyed.write((DELETE, HOST)) == ["NOT_FOUND"]
    new_switch().primary().write((INSERT, HOST))
    assert keyed.write((DELETE, HOST)) == ["NOT_FOUND"]


def test_a_register_knows_a_repeat_after_a_stop_and_a_restore_that_forgets_its_outcome(tmp_path):
    with running_rig(tmp_path / "state") as rig, ExitStack() as stack:
        switch = Switch(rig, "app", rig.vni(), None, stack)
        rig.client.wait_until_live("app", rig.client.apply("app", document(switch.vni)).version)
        store(rig, "backup", tmp_path / "file").check_returncode()
        assert with_key(first := switch.primary(), "early").write((MODIFY, cell(1))) == ["OK"]
        assert with_key(first, "late").write((MODIFY, cell(2))) == ["OK"]
    store(rig, "restore", tmp_path / "file", "--yes").check_returncode()
    with running_rig(tmp_path / "state") as rig, ExitStack() as stack:
        controller = Switch(rig, "app", switch.vni, None, stack).primary()
        eventually(lambda: rig.client.deployment("app").serving)
        assert with_key(controller, "early").write((MODIFY, cell(1))) == ["OK"]
        assert controller.read(cell(0)) == [cell(2)]
