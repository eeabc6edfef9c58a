"""A plan, and the deployment itself, say by how many rows each table differs from the file."""

from tasuki.api import Drift
from tests.p4runtime.test_keeping import PLAIN, submit, write
from tests.p4runtime.test_merging import reconcile
from tests.p4runtime.test_trimmed_rows import METERED
from tests.support import externs
from tests.support.p4runtime import document
from tests.support.programs.lab import Shape, route, rule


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
