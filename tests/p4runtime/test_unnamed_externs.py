"""Direct counters and action profiles that the source leaves unnamed belong to their tables."""

import json

from tasuki import p4
from tasuki.p4.bmv2.renaming import follow_crcs
from tasuki.p4.settings import CrcEntry
from tests.p4runtime.test_rekeyed_counters import LOW, counts, keyed_by, row, send
from tests.support.known_issues import expect_once_mended, known_issue


def with_unnamed_counters(*, has_twin: bool) -> dict:
    """Call each direct counter `counter`, as p4c does. The twin of `hosts` runs first, with the same row."""
    rows = (row({"low": 1}), row({"low": 1}, table="ingress.twin"))
    keys = keyed_by(LOW, rows=rows[: 1 + has_twin])
    ingress, counters = keys["program"]["pipelines"][0], keys["program"]["counter_arrays"]
    (hosts,) = (each for each in ingress["tables"] if each["name"] == "ingress.hosts")
    (counter,) = (each for each in counters if each.get("binding") == "ingress.hosts")
    counter["name"] = "counter"
    if has_twin:
        first, ingress["init_table"] = ingress["init_table"], "ingress.twin"
        exits = {"base_default_next": first, "next_tables": dict.fromkeys(hosts["next_tables"], first)}
        ingress["tables"].append(hosts | exits | {"name": "ingress.twin", "id": 99, "direct_meters": None})
        counters.append(counter | {"id": 99, "binding": "ingress.twin"})
    return keys


def test_two_tables_unnamed_direct_counters_count_apart(new_switch):
    switch = new_switch(**with_unnamed_counters(has_twin=True))
    send(switch, 1, 1, 1)
    assert counts(switch.primary()) == {1: 3}


def test_an_unnamed_direct_counter_keeps_its_counts_when_a_second_is_added(new_switch):
    switch = new_switch(**with_unnamed_counters(has_twin=False))
    send(switch, 1, 1, 1)
    switch.deploy(**with_unnamed_counters(has_twin=True))
    assert counts(switch.primary()) == {1: 3}


def test_an_unnamed_action_profile_is_the_same_profile_when_p4c_renumbers_it():
    def profiles(name: str) -> tuple[p4.ActionProfile, ...]:
        table = {"name": "ingress.hosts", "type": "indirect", "action_profile": name}
        pipeline = {"tables": [table], "action_profiles": [{"name": name}]}
        return p4.load_profiles(json.dumps({"pipelines": [pipeline]}).encode())

    assert profiles("action_profile_0") == profiles("action_profile_1")


def test_an_unnamed_selectors_crc_stays_with_its_table():
    def program(*tables: str) -> bytes:
        names = [f"action_profile_{number}" for number in range(len(tables))]
        using = [{"name": table, "action_profile": name} for table, name in zip(tables, names, strict=True)]
        pipeline = {"tables": using, "action_profiles": [{"name": name} for name in names]}
        return json.dumps({"pipelines": [pipeline]}).encode()

    crcs = {"action_profile_0": CrcEntry("action_profile_0", 7)}
    followed = follow_crcs(crcs, program("hosts"), program("early", "hosts"))
    assert followed == {"action_profile_1": CrcEntry("action_profile_1", 7)}


def with_one_counter(table: str | None) -> dict:
    """The twin of `hosts` runs first, with the same row. Only `table` has a direct counter, called `hits`."""
    keys = with_unnamed_counters(has_twin=True)
    counters = keys["program"]["counter_arrays"]
    own = [each | {"name": "hits"} for each in counters if table and each.get("binding") == table]
    counters[:] = [each for each in counters if each["name"] != "counter"] + own
    return keys


@known_issue("Counts are stored by the counter's name, and only the last version's table is compared.")
def test_a_removed_direct_counters_counts_do_not_go_to_a_later_namesake_on_another_table(new_switch):
    switch = new_switch(**with_one_counter("ingress.twin"))
    send(switch, 1, 1, 1)
    switch.deploy(**with_one_counter(None), accept_loss=True)
    switch.deploy(**with_one_counter("ingress.hosts"))
    shown = counts(switch.primary())
    assert shown in ({1: 0}, {1: 3})
    expect_once_mended(shown == {1: 0})
