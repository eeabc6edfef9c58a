"""An unchanged line of a program's own `entries` is the same row, however the lines around it change."""

import random
from collections import Counter

import pytest
from finsy.proto import p4r

from tasuki import api
from tasuki.client.changes import changes_from_live
from tests.p4runtime.test_keeping import submit, undo, write
from tests.p4runtime.test_rekeyed_counters import counts, keyed_by, row, send
from tests.p4runtime.test_rekeyed_meters import Traffic, file
from tests.support.externs import bursts
from tests.support.p4runtime import MODIFY, document

LOW, WIDE = ("low", "ternary", 8), ("low", "ternary", 16)


def with_lines(keys: dict, addresses, *, is_const: bool = False, priorities=()) -> dict:
    """Give the hosts' table one line of `entries` for each address."""
    (hosts,) = (each for each in keys["program"]["pipelines"][0]["tables"] if each["name"] == "ingress.hosts")
    action, argument = (
        ("ingress.forward", 2) if "ingress.forward" in hosts["actions"] else ("ingress.known", 0)
    )
    call = {"action_id": hosts["action_ids"][hosts["actions"].index(action)], "action_data": [hex(argument)]}
    hosts["entries"] = [
        {
            "match_key": [{"match_type": "ternary", "key": hex(address), "mask": "0xff"}],
            "action_entry": call,
            "priority": place,
        }
        for place, address in enumerate(addresses, 1)
    ]
    if not is_const:
        hosts["initial_entries"] = {"size": 64, "priorities": list(priorities)}
    return keys


def source(*addresses: int, key=LOW, **options) -> dict:
    return with_lines(keyed_by(key), addresses, **options)


def line(address: int, priority: int) -> dict:
    return row({"low": [address, 0xFF]}, priority=priority)


def listed(switch) -> list[tuple[int, int]]:
    rows = switch.rig.client.entries(switch.name, table="ingress.hosts").table_entries
    return sorted((each["match"]["low"][0], each["priority"]) for each in rows if "match" in each)


@pytest.mark.parametrize("keep_entries", [None, True])
def test_a_deleted_line_stays_deleted_when_another_is_appended(new_switch, keep_entries):
    switch = new_switch(**source(1, 2))
    write(switch, delete=[line(1, 2)])
    assert submit(switch, **source(1, 2, 3), keep_entries=keep_entries).discarded_rows == 0
    assert listed(switch) == ([(2, 2)] if keep_entries else [(2, 2), (3, 1)])


def test_a_plan_counts_only_the_line_that_is_appended(new_switch):
    switch = new_switch(**source(1, 2))
    planned = changes_from_live(switch.rig.client, switch.name, document(switch.vni, **source(1, 2, 3)))
    assert "1 added; 3 in all" in [change.detail for change in planned]


def test_a_deleted_line_stays_deleted_when_its_written_priorities_are_no_longer_known(new_switch):
    switch = new_switch(**source(1, 2, priorities=[30, 10]))
    write(switch, delete=[line(1, 30)])
    switch.deploy(**source(1, 2), keep_entries=True)
    assert listed(switch) == [(2, 1)]
    submit(switch, **source(1, 2, priorities=[30, 10]))
    assert listed(switch) == [(2, 10)]


def test_a_written_row_whose_priority_a_line_takes_gets_the_edit_refused(new_switch):
    switch = new_switch(**source(1))
    write(switch, insert=[line(1, 2)])
    with pytest.raises(api.RefusedError, match="program's own entries"):
        submit(switch, **source(1, 2))
    assert listed(switch) == [(1, 1), (1, 2)]


@pytest.mark.parametrize("edit", [source(1, 2, is_const=True), source(1, 2, key=("high", "ternary", 8))])
def test_a_deletion_that_an_edit_takes_back_is_counted_and_returns_with_an_undo(new_switch, edit):
    switch = new_switch(**source(1, 2))
    write(switch, delete=[line(1, 2)])
    assert submit(switch, **edit).discarded_rows == 1
    switch.rig.client.wait_until_live(switch.name, 2)
    undo(switch, 1)
    assert listed(switch) == [(2, 1)]


def test_const_lines_keep_their_counts_rates_and_buckets(new_switch):
    traffic = Traffic(switch := new_switch(**with_lines(file([LOW]), [1, 2], is_const=True)))
    controller = switch.primary()
    for each in controller.read(p4r.DirectCounterEntry(table_entry={})):
        rates = p4r.DirectMeterEntry(table_entry=each.table_entry, config=bursts(1, 4))
        assert controller.write((MODIFY, rates)) == ["OK"]
    traffic.send(1, 1, 2)
    for key, addresses in ((LOW, [1, 2, 3]), (WIDE, [4, 2, 1]), (WIDE, [1, 2])):
        switch.deploy(**with_lines(file([key]), addresses, is_const=True))
        traffic.check()
    undo(switch, 2)
    traffic.check()


@pytest.mark.parametrize("seed", range(3))
def test_lines_keep_their_deletions_and_counts_through_any_edits_undos_and_pauses(new_switch, seed):
    draw, sources = random.Random(seed), {1: [1, 2, 3, 4]}
    switch = new_switch(**source(*sources[1]))
    controller, client, deleted, sent = switch.primary(), switch.rig.client, set(), Counter()
    for version in range(2, 9):
        if is_paused := draw.random() < 0.4:
            client.pause(switch.name)
        if draw.random() < 0.3:
            restored = draw.choice(list(sources))
            lines = sources[version] = sources[restored]
            answer = client.restore(switch.name, restored)
        else:
            lines = sources[version] = [1, 2, 3, 4, *draw.sample(range(5, 9), draw.randrange(4))]
            draw.shuffle(lines)
            answer = submit(switch, **source(*lines))
        assert answer.discarded_rows == 0
        priorities = {address: len(lines) - place for place, address in enumerate(lines)}
        if version in (3, 6):
            deleted.add(address := draw.choice(sorted({1, 2, 3, 4} - deleted)))
            write(switch, delete=[line(address, priorities[address])])
        for is_live in (False, True):
            if is_live and is_paused:
                client.resume(switch.name)
            if is_live:
                client.wait_until_live(switch.name, version)
            send(switch, *(addresses := draw.choices(sorted({1, 2, 3, 4} - deleted), k=3)))
            sent.update(addresses)
        assert listed(switch) == sorted(each for each in priorities.items() if each[0] not in deleted)
        assert counts(controller) == {address: sent[address] for address in lines if address not in deleted}
