"""A plan, and the deployment itself, say by how many rows each table differs from the file."""

import pytest

from tasuki.api import Drift
from tests.p4runtime.test_keeping import PLAIN, submit, write
from tests.p4runtime.test_merging import reconcile
from tests.p4runtime.test_replication import session
from tests.p4runtime.test_trimmed_rows import METERED
from tests.support import externs
from tests.support.p4runtime import MODIFY, document
from tests.support.programs.lab import INGRESS_CLONE, Shape, route, rule


def planned(switch, **keys) -> dict[str, Drift]:
    return switch.rig.client.plan(switch.name, document(switch.vni, **keys)).drift


def test_the_plan_has_the_drift_that_the_edit_leaves(new_switch):
    given = route(1, 10), route(2, 20), rule(1, 11)
    switch, wide = new_switch(**PLAIN.keys(*given)), Shape(key_bits=16)
    client = switch.rig.client
    write(switch, delete=[route(1), rule(1)], modify=[route(2, 21)], insert=[route(3, 30), rule(1, 11)])
    drift = {"routes": Drift(missing=1, changed=1, added=1)}
    assert client.drift(switch.name) == planned(switch, **PLAIN.keys(*given)) == drift

    reconcile(switch.primary(), wide)
    assert client.drift(switch.name) == drift

    keys = wide.keys(route(1, 10), route(2, 22), route(3, 30), rule(1, 11, mask=0xFFFF))
    assert planned(switch, **keys) == {"routes": Drift(missing=1)}
    submit(switch, **keys)
    assert client.drift(switch.name) == {"routes": Drift(missing=1)}


def test_a_rows_rates_count_as_a_change_of_that_row(new_switch):
    switch = new_switch(**METERED | {"entries": METERED["entries"] | {"table_entries": [externs.host(1)]}})
    write(switch, modify=[externs.host(1, meter_config=externs.bursts(1, 2))])
    assert list(switch.rig.client.drift(switch.name).values()) == [Drift(changed=1)]


@pytest.mark.parametrize(("inserted_again", "drift"), [(0, {"rules": Drift(changed=1)}), (1, {})])
def test_a_row_that_ranks_otherwise_than_in_the_file_is_changed(new_switch, inserted_again, drift):
    given = rule(1, 11), rule(1, 22, mask=1)
    switch = new_switch(**PLAIN.keys(*given))
    write(switch, delete=[given[inserted_again]], insert=[given[inserted_again]])
    assert switch.rig.client.drift(switch.name) == planned(switch, **PLAIN.keys(*given)) == drift


def test_a_session_that_is_written_as_the_file_has_it_is_no_drift(new_switch):
    given = {"clone_session_id": 1, "replicas": [{"egress_port": 2, "instance": 3}]}
    switch = new_switch(**Shape(clones=(INGRESS_CLONE,)).keys(entries={"clone_session_entries": [given]}))
    assert switch.primary().write((MODIFY, session(1, 3))) == ["OK"]
    assert switch.rig.client.drift(switch.name) == {}
