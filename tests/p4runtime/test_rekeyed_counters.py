"""A row's direct counter follows it through edits of its table's keys, and through their undos."""

import json

import pytest
from finsy.proto import p4r

from tasuki.client.changes import DiffLine, changes_between, changes_from_live
from tasuki.control.compiling.key_changes import inherit_key_changes
from tasuki.errors import InputError
from tasuki.p4.rekeying import MOST_REMEMBERED_KEYS
from tests.p4runtime.test_keeping import submit, undo, write
from tests.support.p4runtime import INSERT, PROGRAM, document, frame

HIGH, LOW = ("high", "exact", 8), ("low", "exact", 8)


def keyed_by(*keys: tuple[str, str, int], rows: tuple[dict, ...] = (), source: bytes = PROGRAM) -> dict:
    """Key the hosts by an address, or by its `high` and `low` bytes, each at some width."""
    program = json.loads(source)
    (hosts,) = (each for each in program["pipelines"][0]["tables"] if each["name"] == "ingress.hosts")
    fields = [[name, bits, False] for name, _, bits in keys]
    program["header_types"].append({"name": "keys_t", "id": 99, "fields": fields})
    program["headers"].append({"name": "keys", "id": 99, "header_type": "keys_t", "metadata": True})
    address = {"type": "field", "value": ["frame", "address"]}

    def part(op: str, right: str) -> dict:
        value = {"op": op, "left": address, "right": {"type": "hexstr", "value": right}}
        return {"type": "expression", "value": {"type": "expression", "value": value}}

    values = {"address": address, "high": part(">>", "0x8"), "low": part("&", "0xff")}
    (state,) = (s for s in program["parsers"][0]["parse_states"] if '"frame"' in json.dumps(s["parser_ops"]))
    state["parser_ops"] += [
        {"op": "set", "parameters": [{"type": "field", "value": ["keys", name]}, values[name]]}
        for name, _, _ in keys
    ]
    hosts["key"] = [{"match_type": kind, "name": name, "target": ["keys", name]} for name, kind, _ in keys]
    return {"program": program, "p4info": None, "entries": {"table_entries": list(rows)}}


def row(match: dict, **more) -> dict:
    call = {"action_name": "ingress.forward", "action_params": {"port": 2}}
    return {"table": "ingress.hosts", "match": match, **call, **more}


def send(switch, *addresses: int) -> None:
    for address in addresses:
        switch.mark_of(frame(address))


def counts(controller) -> dict[int, int]:
    """Return each row's packets, by the lowest address that it matches."""
    (hosts,) = (t for t in controller.get_pipeline().p4info.tables if t.preamble.name == "ingress.hosts")
    shifts = {each.id: 8 * (each.name == "high") for each in hosts.match_fields}
    found = {}
    for each in controller.read(p4r.DirectCounterEntry(table_entry={"table_id": hosts.preamble.id})):
        parts = ((m.field_id, getattr(m, m.WhichOneof("field_match_type"))) for m in each.table_entry.match)
        found[sum(int.from_bytes(part.value) << shifts[n] for n, part in parts)] = each.data.packet_count
    return found


def test_counts_follow_keys_that_change_places_grow_and_are_added_and_come_back_with_undos(new_switch):
    in_the_file = (row({"high": 1, "low": 2}),)
    switch = new_switch(**keyed_by(HIGH, LOW, rows=in_the_file))
    write(switch, insert=[row({"high": 2, "low": 1})])
    controller, rounds = switch.primary(), 0

    def check_and_count_on() -> None:
        nonlocal rounds
        assert counts(controller) == {0x102: rounds, 0x201: 2 * rounds}
        send(switch, 0x102, 0x201, 0x201)
        rounds += 1

    check_and_count_on()
    wide = ("low", "exact", 16)
    for keys in ((LOW, HIGH), (wide, HIGH), (wide, ("address", "ternary", 48), HIGH)):
        switch.deploy(**keyed_by(*keys, rows=in_the_file))
        check_and_count_on()
    for version in (3, 4, 1, 2):
        undo(switch, version)
        check_and_count_on()
    check_and_count_on()


def test_a_written_prefix_keeps_its_count_when_it_grows_and_then_gets_a_priority(new_switch):
    switch = new_switch(**keyed_by(("low", "lpm", 8)))
    write(switch, insert=[row({"low": [0x10, 4]})])
    controller = switch.primary()
    for sent, keys in enumerate(([("low", "lpm", 16)], [("high", "ternary", 8), ("low", "lpm", 16)]), 1):
        send(switch, 0x11)
        switch.deploy(**keyed_by(*keys))
        assert counts(controller) == {0x10: sent}
    write(switch, insert=[row({"high": [1, 0xFF], "low": [0x10, 12]}, priority=20)])
    send(switch, 0x111, 0x11)
    assert counts(controller) == {0x10: 3, 0x110: 1}


@pytest.mark.parametrize("keep_entries", [None, True, False])
def test_a_files_unchanged_mask_keeps_its_count_and_shares_it_with_no_other_row(new_switch, keep_entries):
    rows = (row({"low": [1, 0xFF]}, priority=5),)
    switch = new_switch(**keyed_by(("low", "ternary", 8), rows=rows))
    controller = switch.primary()
    send(switch, 1)
    switch.deploy(**keyed_by(("low", "ternary", 16), rows=rows), keep_entries=keep_entries)
    assert counts(controller) == {1: 1}
    (held,) = (each for each in controller.read(p4r.TableEntry()) if each.priority == 5)
    is_long = len(held.match[0].ternary.mask) == 2
    held.match[0].ternary.mask = b"\xff" if is_long else b"\xff\xff"
    assert controller.write((INSERT, held)) == ["OK"]
    both = controller.read(p4r.DirectCounterEntry(table_entry={"table_id": held.table_id}))
    assert sorted(each.data.packet_count for each in both) == [0, 1]


def test_counts_are_right_in_both_versions_while_a_swap_is_paused(new_switch):
    switch = new_switch(**keyed_by(HIGH, LOW))
    write(switch, insert=[row({"high": 1, "low": 2})])
    send(switch, 0x102)
    switch.rig.client.pause(switch.name)
    submit(switch, **keyed_by(LOW, HIGH))
    write(switch, insert=[row({"high": 2, "low": 1})])
    send(switch, 0x102, 0x201)
    assert counts(switch.primary()) == {0x102: 2, 0x201: 1}


def test_key_changes_are_never_taken_from_a_client(new_switch):
    keys = [{"name": "low", "kind": "exact", "bits": 8}]
    switch = new_switch(**keyed_by(LOW), key_changes={"ingress.hosts": [{"old": keys, "new": keys}] * 20_000})
    assert b"key_changes" not in switch.rig.client.document(switch.name, 1, with_kept_settings=True)


def test_edits_cannot_make_a_tables_key_changes_grow_without_end():
    def edited(latest: bytes, bits: int, counter: bytes = b"ingress.host_hits") -> bytes:
        body = document(1, **keyed_by(("high", "exact", bits), LOW)).replace(b"ingress.host_hits", counter)
        return inherit_key_changes("mine", latest, body)[0] or body

    latest = document(1, **keyed_by(HIGH, LOW))
    for bits in range(9, 9 + MOST_REMEMBERED_KEYS // 2):
        latest = edited(latest, bits)
    with pytest.raises(InputError, match="too many changes of its keys"):
        edited(latest, 1000)
    assert b"key_changes" not in edited(latest, 1000, b"ingress.fresh_hits")


def test_a_version_whose_keys_have_changed_can_be_compared_with_others(new_switch):
    switch = new_switch(**keyed_by(HIGH, LOW))
    switch.deploy(**keyed_by(LOW, HIGH))
    client, other_keys = switch.rig.client, DiffLine("~", "table ingress.hosts", "keys")
    assert other_keys in changes_between(client, switch.name, 1, 2)
    assert other_keys in changes_from_live(client, switch.name, document(switch.vni, **keyed_by(HIGH, LOW)))
