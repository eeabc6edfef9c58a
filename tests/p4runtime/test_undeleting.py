"""All that a controller has written comes back with a deleted deployment."""

import pytest
from finsy.proto import p4r

from tests.p4runtime.test_externs import row
from tests.p4runtime.test_keeping import instances, rates
from tests.p4runtime.test_language import route, routes
from tests.p4runtime.test_merging import write_a_group
from tests.p4runtime.test_replication import session
from tests.support import externs, language
from tests.support.p4runtime import INSERT, MODIFY, frame
from tests.support.programs.lab import INGRESS_CLONE, Shape, rule


def delete_and_undo(switch):
    client = switch.rig.client
    client.delete(switch.name)
    client.wait_until_live(switch.name, client.undelete(switch.name).version)
    return switch.primary()


def test_members_groups_and_default_actions_come_back(switch):
    written = write_a_group(before := switch.primary())
    found, mark = before.read(*written), switch.mark_of(frame(1))
    assert delete_and_undo(switch).read(*written) == found
    assert switch.mark_of(frame(1)) == mark


def test_rates_of_cells_and_of_rows_come_back(new_switch):
    switch = new_switch(**externs.KEYS)
    rated = row(1, meter_config=externs.bursts(1, 2))
    before = switch.primary()
    assert before.write((MODIFY, rates(2)), (INSERT, rated)) == ["OK"] * 2
    wanted = p4r.MeterEntry(meter_id=externs.IDS["cell_rates"]), rated
    found = before.read(*wanted)
    assert rates(2) in found
    assert delete_and_undo(switch).read(*wanted) == found


@pytest.mark.parametrize("step", [1, -1])
def test_sessions_and_the_order_of_equal_rows_come_back(new_switch, step):
    switch = new_switch(**Shape(clones=(INGRESS_CLONE,)).keys())
    client = switch.rig.client
    assert switch.primary().write((INSERT, session(1, 3))) == ["OK"]
    client.write(switch.name, insert=[rule(1, 3), rule(0, 4, mask=0)][::step])
    rows = client.entries(switch.name).table_entries
    delete_and_undo(switch)
    assert instances(switch, INGRESS_CLONE, 2) == [0, 3]
    assert client.entries(switch.name).table_entries == rows


def test_rows_come_back_with_their_strings(new_switch):
    switch = new_switch(**language.KEYS)
    assert switch.primary().write((INSERT, route(b"red", 1))) == ["OK"]
    controller = delete_and_undo(switch)
    assert controller.write((INSERT, route(b"blue", 2))) == ["OK"]
    assert routes(controller) == [route(b"blue", 2), route(b"red", 1)]
