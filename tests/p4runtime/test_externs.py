"""Digests, idle time-outs, direct meters, value sets and presets, in a split program on a running cluster."""

import json
import time

import pytest
from finsy.proto import p4i, p4r

from tasuki import api
from tasuki.errors import InputError
from tests.support import externs
from tests.support.externs import ALARM_KIND, FIXED_KIND, GREEN, IDS, RED, YELLOW, bursts, frame, host
from tests.support.p4runtime import DELETE, INSERT, MODIFY, number
from tests.support.waiting import eventually

SECOND_NS = 10**9


def findings(switch, *frames: bytes) -> list[externs.Findings]:
    found = []
    for each in frames:
        switch.send(each)
        found.append(externs.findings_in(switch.delivered()))
    return found


def row_colours(switch, address: int, count: int) -> list[int]:
    return [each.row_colour for each in findings(switch, *[frame(address)] * count)]


def key_of(address: int, **fields) -> p4r.TableEntry:
    match = {"field_id": 1, "lpm": {"value": number(address), "prefix_len": 48}}
    return p4r.TableEntry(table_id=IDS["hosts"], match=[match], **fields)


def row(address: int, **fields) -> p4r.TableEntry:
    known = {"action_id": IDS["known"], "params": [{"param_id": 1, "value": b"\0"}]}
    return key_of(address, action={"action": known}, **fields)


def turning_on(digest: str, **config) -> p4r.DigestEntry:
    return p4r.DigestEntry(digest_id=IDS[digest], config=p4r.DigestEntry.Config(**config))


def members_of(digests: p4r.DigestList) -> list[list[bytes]]:
    return [[member.bitstring for member in data.struct.members] for data in digests.data]


def version_of(switch) -> int:
    return switch.rig.client.deployment(switch.name).version


def test_a_controller_turns_a_digest_on_and_hears_of_each_stranger_until_it_acknowledges(new_switch):
    switch = new_switch(entries={"table_entries": [host(1)]}, **externs.KEYS)
    controller, entry = switch.primary(), turning_on("stranger_t", ack_timeout_ns=1000 * SECOND_NS)
    assert controller.write((MODIFY, entry), (DELETE, entry)) == ["NOT_FOUND"] * 2
    assert controller.write(
        (INSERT, turning_on("stranger_t")), (INSERT, entry), (MODIFY, entry), (INSERT, row(2))
    ) == ["OK", "ALREADY_EXISTS", "OK", "OK"]
    assert controller.read(p4r.DigestEntry()) == [entry]

    findings(switch, frame(1), frame(2), frame(5), frame(5))
    first = controller.receive().digest
    assert (first.digest_id, members_of(first)) == (IDS["stranger_t"], [[b"\5", b"\1"]])
    findings(switch, frame(5), frame(6))
    assert members_of(controller.receive().digest) == [[b"\6", b"\1"]]
    controller.send(digest_ack={"digest_id": first.digest_id, "list_id": first.list_id})
    controller.bid(10)  # Its answer shows that the acknowledgement has been heard.
    findings(switch, frame(5))
    assert members_of(controller.receive().digest) == [[b"\5", b"\1"]]

    # An edit that keeps the entries need not know what the controller has turned on.
    switch.deploy(keep_entries=True, **externs.KEYS)
    assert controller.read(p4r.DigestEntry()) == [entry]
    assert controller.write((DELETE, entry)) == ["OK"] and not controller.read(p4r.DigestEntry())


def test_digests_that_the_file_turns_on_are_gathered_and_typed(new_switch):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 2}
    switch = new_switch(entries={"digest_entries": [{"digest": "alarm_t", "config": config}]}, **externs.KEYS)
    controller = switch.primary()
    findings(switch, frame(1, kind=ALARM_KIND), frame(5), frame(2, kind=0xFF00))
    assert sorted(members_of(controller.receive().digest)) == [
        [b"\x85", bytes.fromhex("01ff85ff85")],
        [b"\xff\0", bytes.fromhex("02ff00ff00")],
    ]
    assert version_of(switch) == 1


def test_a_row_times_out_only_once_packets_have_stopped_hitting_it(new_switch):
    switch = new_switch(entries={"table_entries": [host(1, idle_timeout_ns=SECOND_NS // 2)]}, **externs.KEYS)
    controller = switch.primary()
    assert list(controller.receive().idle_timeout_notification.table_entry) == [
        key_of(1, idle_timeout_ns=SECOND_NS // 2)
    ]
    (found,) = controller.read(key_of(1, time_since_last_hit={}))
    assert found.idle_timeout_ns == SECOND_NS // 2 <= found.time_since_last_hit.elapsed_ns

    busy = row(2, idle_timeout_ns=2 * SECOND_NS, metadata=b"busy")
    assert controller.write((DELETE, key_of(1)), (INSERT, busy), (INSERT, row(3))) == ["OK"] * 3
    assert controller.read(key_of(2)) == [busy]
    hits_ns, until_ns = {}, time.time_ns() + 2 * SECOND_NS  # when each packet was sent, by when it arrived
    while (sent_ns := time.time_ns()) < until_ns:
        findings(switch, frame(2))
        hits_ns[time.time_ns()] = sent_ns
        time.sleep(0.05)
    expected = [key_of(2, idle_timeout_ns=2 * SECOND_NS, metadata=b"busy")]
    while list((notification := controller.receive().idle_timeout_notification).table_entry) != expected:
        assert [each.match for each in notification.table_entry] == [key_of(1).match]
    for arrived_ns, sent_ns in hits_ns.items():
        has_raced_the_sweep = arrived_ns > notification.timestamp - SECOND_NS
        assert has_raced_the_sweep or notification.timestamp - sent_ns >= 2 * SECOND_NS
    assert not switch.rig.client.counters(switch.name).arrays


def test_a_controller_gives_rows_and_cells_rates_that_no_file_has_named(new_switch):
    switch = new_switch(entries={"table_entries": [host(1)]}, **externs.KEYS)
    controller = switch.primary()
    cell = p4r.MeterEntry(meter_id=IDS["cell_rates"], index={"index": 3}, config=bursts(1, 2))
    (fixed,) = controller.read(p4r.DirectMeterEntry(table_entry={"table_id": IDS["fixed"]}))
    fixed.config.CopyFrom(p4r.MeterConfig(**bursts(externs.FRAME_BYTES, externs.FRAME_BYTES)))
    rates = p4r.DirectMeterEntry(table_entry=key_of(1), config=bursts(2, 3))
    missing = p4r.DirectMeterEntry(table_entry=key_of(9), config=bursts(2, 3))
    updates = (
        (MODIFY, cell),
        (MODIFY, fixed),
        (MODIFY, rates),
        (MODIFY, missing),
        (INSERT, row(2, meter_config=bursts(1, 1))),
    )
    assert controller.write(*updates) == ["OK", "OK", "OK", "NOT_FOUND", "OK"]
    assert version_of(switch) == 2 and switch.rig.client.deployment(switch.name).segments > 1

    assert row_colours(switch, 1, 4) == [GREEN, GREEN, YELLOW, RED] and row_colours(switch, 2, 2) == [
        GREEN,
        RED,
    ]
    found = findings(switch, *[frame(5, kind=FIXED_KIND, cell=3)] * 3)
    assert [(each.fixed_colour, each.cell_colour) for each in found] == [
        (GREEN, GREEN),
        (RED, YELLOW),
        (RED, RED),
    ]
    assert controller.read(p4r.DirectMeterEntry(table_entry=key_of(1))) == [rates]
    assert controller.read(key_of(2, meter_config={})) == [row(2, meter_config=bursts(1, 1))]
    assert controller.write((MODIFY, row(2))) == ["OK"] and row_colours(switch, 2, 1) == [GREEN]
    assert version_of(switch) == 2


def test_rows_that_come_and_go_start_with_full_buckets_and_never_run_out_of_them(new_switch):
    switch = new_switch(
        entries={"table_entries": [host(n, meter_config=bursts(1, 2)) for n in range(8)]}, **externs.KEYS
    )
    client = switch.rig.client
    for address in range(8, 20):
        assert row_colours(switch, address - 1, 3) == [GREEN, YELLOW, RED]
        client.write(
            switch.name, delete=[host(address - 2)], insert=[host(address, meter_config=bursts(1, 2))]
        )
        assert row_colours(switch, address - 1, 1) == [RED]
    assert host(19, meter_config=bursts(1, 2)) in client.entries(switch.name).table_entries
    assert len(client.entries(switch.name).table_entries) == 8


def test_an_edit_that_brings_more_rows_leaves_the_buckets_of_the_others_spent(new_switch):
    def rows(*addresses: int) -> list[dict]:
        return [host(address, meter_config=bursts(1, 1)) for address in addresses]

    switch = new_switch(entries={"table_entries": rows(1, 2, 3)}, **externs.KEYS)
    switch.rig.client.write(switch.name, insert=rows(4))
    assert [row_colours(switch, address, 2) for address in range(1, 5)] == [[GREEN, RED]] * 4
    switch.deploy(entries={"table_entries": rows(*range(2, 10))}, **externs.KEYS)
    assert [row_colours(switch, address, 1) for address in range(2, 10)] == [[RED]] * 3 + [[GREEN]] * 5


def with_hosts_of(size: int) -> dict:
    program = json.loads(externs.PROGRAM)
    (hosts,) = (table for table in program["pipelines"][0]["tables"] if table["name"].endswith("hosts"))
    hosts["max_size"] = size
    return externs.KEYS | {"program": program, "p4info": None}


def test_a_table_with_rates_can_shrink_round_the_rows_that_are_left(new_switch):
    switch = new_switch(entries={"table_entries": [host(0, meter_config=bursts(1, 1))]}, **with_hosts_of(8))
    client = switch.rig.client
    client.write(switch.name, insert=[host(n, meter_config=bursts(1, 1)) for n in range(1, 8)])
    client.write(switch.name, delete=[host(n) for n in range(6)])
    switch.deploy(keep_entries=True, **with_hosts_of(3))
    client.write(switch.name, insert=[host(9, meter_config=bursts(1, 1))])
    assert [row_colours(switch, address, 1) for address in (6, 7, 9) * 2] == [[GREEN]] * 3 + [[RED]] * 3


def test_a_table_with_rates_keeps_its_buckets_when_it_grows(new_switch):
    switch = new_switch(entries={"table_entries": [host(1, meter_config=bursts(1, 1))]}, **with_hosts_of(8))
    assert row_colours(switch, 1, 2) == [GREEN, RED]
    switch.deploy(keep_entries=True, **with_hosts_of(16))
    assert row_colours(switch, 1, 1) == [RED]


@pytest.mark.parametrize("keep_entries", [True, False])
def test_a_table_keeps_its_buckets_when_it_shrinks_and_its_rows_get_other_cells(new_switch, keep_entries):
    def rows(addresses: range) -> list[dict]:
        return [host(address, meter_config=bursts(1, 2)) for address in addresses]

    switch = new_switch(entries={"table_entries": rows(range(1))}, **with_hosts_of(8))
    switch.rig.client.write(switch.name, insert=rows(range(1, 8)))
    assert [row_colours(switch, address, 2) for address in range(6)] == [[GREEN, YELLOW]] * 6
    assert row_colours(switch, 6, 1) == [GREEN]
    switch.rig.client.write(switch.name, delete=[host(address) for address in range(5)])
    entries = {"keep_entries": True} if keep_entries else {"entries": {"table_entries": rows(range(5, 8))}}
    switch.deploy(**entries, **with_hosts_of(3))
    assert [row_colours(switch, address, 1) for address in (5, 6, 7)] == [[RED], [YELLOW], [GREEN]]
    switch.deploy(**entries, **with_hosts_of(64))
    assert [row_colours(switch, address, 1) for address in (5, 6, 7)] == [[RED], [RED], [YELLOW]]


def test_a_meter_keeps_the_buckets_of_its_remaining_cells_as_it_grows_and_shrinks(new_switch):
    def with_cells(size: int) -> dict:
        program = json.loads(externs.PROGRAM)
        (meter,) = (each for each in program["meter_arrays"] if each["name"] == "ingress.cell_rates")
        meter["size"] = size
        rates = [{"meter": meter["name"], "config": bursts(1, 2)}]
        return externs.KEYS | {"program": program, "p4info": None, "entries": {"meter_entries": rates}}

    def colours(*cells: int) -> list[int]:
        frames = [frame(5, kind=FIXED_KIND, cell=cell) for cell in cells]
        return [findings(switch, each)[0].cell_colour for each in frames]

    switch = new_switch(**with_cells(4))
    assert colours(1, 3) == [GREEN, GREEN]
    switch.deploy(**with_cells(16))
    assert colours(1, 3, 15) == [YELLOW, YELLOW, GREEN]
    switch.deploy(**with_cells(2))
    assert colours(0, 1) == [GREEN, RED]


def test_a_peak_rate_below_the_committed_one_is_refused_however_it_is_written(new_switch):
    named = [{"meter": "ingress.cell_rates"}, {"meter": "ingress.host_rates"}]
    switch, rates = new_switch(entries={"meter_entries": named}, **externs.KEYS), bursts(1, 1) | {"cir": 5}
    cell = {"table": "tasuki.meter_rates.ingress.cell_rates", "match": {"index": 0}}
    for write in (
        {"modify": [cell | {"action_name": "measure", "action_params": rates}]},
        {"insert": [host(1, meter_config=rates)]},
    ):
        with pytest.raises(InputError, match="pir cannot be less than cir"):
            switch.rig.client.write(switch.name, **write)
    assert switch.primary().write((INSERT, row(1, meter_config=rates))) == ["INVALID_ARGUMENT"]


def test_a_controller_sets_a_value_set_and_keeps_its_entries(new_switch):
    switch = new_switch(**externs.KEYS)
    controller = switch.primary()

    def value_set(*kinds: int) -> p4r.ValueSetEntry:
        members = [{"match": [{"field_id": 1, "exact": {"value": number(kind)}}]} for kind in kinds]
        return p4r.ValueSetEntry(value_set_id=IDS["special_kinds"], members=members)

    def special_kinds() -> list[int]:
        return [kind for kind in (3, 4, 0x500) if findings(switch, frame(kind=kind))[0].is_special]

    assert controller.write((INSERT, row(1)), (MODIFY, value_set())) == ["OK"] * 2 and version_of(switch) == 1
    assert controller.write((MODIFY, value_set(3, 0x500))) == ["OK"] and special_kinds() == [3, 0x500]
    assert controller.read(p4r.ValueSetEntry(), p4r.TableEntry(table_id=IDS["hosts"])) == [
        value_set(3, 0x500),
        row(1),
    ]
    faulty = (MODIFY, value_set(*range(5))), (MODIFY, value_set(1, 1)), (INSERT, value_set(1))
    assert controller.write(*faulty) == ["RESOURCE_EXHAUSTED", "ALREADY_EXISTS", "INVALID_ARGUMENT"]

    switch.rig.client.pause(switch.name)
    assert controller.write((MODIFY, value_set(4)), (INSERT, row(2))) == ["FAILED_PRECONDITION", "OK"]
    switch.rig.client.resume(switch.name)
    assert controller.write((MODIFY, value_set(4))) == ["OK"] and special_kinds() == [4]


def test_presets_are_where_a_register_starts_and_only_other_presets_set_its_cells(new_switch):
    def presets(value: int) -> dict:
        return {"register_entries": [{"register": "ingress.presets", "value": value}]}

    def cells() -> list[int]:
        return [each.preset for each in findings(switch, frame(cell=0), frame(cell=1))]

    switch = new_switch(entries=presets(7), **externs.KEYS)
    assert cells() == [7, 7]
    cell = p4r.RegisterEntry(register_id=IDS["presets"], index={"index": 1}, data={"bitstring": b"\0"})
    assert switch.primary().write((MODIFY, cell)) == ["OK"]
    switch.deploy(entries=presets(7) | {"meter_entries": [{"meter": "ingress.cell_rates"}]}, **externs.KEYS)
    assert cells() == [7, 0]

    (register,) = (
        each for each in switch.rig.client.registers(switch.name) if each.name == "ingress.presets"
    )
    switch.rig.client.drain("owner", api.MaintenanceRequest(switches=[register.owner]))
    eventually(lambda: switch.rig.client.maintenance("owner").state == "ready")
    assert cells() == [7, 0]
    switch.rig.client.undrain("owner")
    switch.deploy(entries=presets(8), **externs.KEYS)
    assert cells() == [8, 8]


def test_a_preset_register_that_has_been_cleared_stays_so_through_a_planned_stop(new_switch):
    switch = new_switch(
        entries={"register_entries": [{"register": "ingress.presets", "value": 7}]}, **externs.KEYS
    )
    every_cell = p4r.RegisterEntry(register_id=IDS["presets"], data={"bitstring": b"\0"})
    assert switch.primary().write((MODIFY, every_cell)) == ["OK"]
    switch.rig.client.stop_cluster()
    switch.rig.client.start_cluster()
    eventually(lambda: switch.rig.client.deployment(switch.name).state == "live")
    assert findings(switch, frame())[0].preset == 0


def test_a_derived_p4info_describes_externs_as_p4c_does(new_switch):
    derived = new_switch(**externs.KEYS | {"p4info": None}).primary().get_pipeline().p4info
    for kind in ("meters", "direct_meters", "digests", "value_sets", "direct_counters"):
        ours, p4cs = (
            {each.preamble.id: each for each in getattr(info, kind)} for info in (derived, externs.P4INFO)
        )
        assert ours == p4cs, kind
    assert [
        t.preamble.alias for t in derived.tables if t.idle_timeout_behavior == p4i.Table.NOTIFY_CONTROL
    ] == ["hosts"]


def test_a_kept_crc_follows_its_hash_call_when_p4c_renumbers_the_call(new_switch):
    crc = {"calculation": "calc", "polynomial": "0x3d65", "final_xor_value": 7}
    switch = new_switch(entries={"crc_entries": [crc]}, **externs.KEYS)
    (before,) = findings(switch, frame(1))
    renumbered = externs.PROGRAM.replace(b'"calc_0"', b'"calc_1"').replace(b'"calc"', b'"calc_0"')
    switch.deploy(keep_entries=True, **externs.KEYS | {"program": json.loads(renumbered)})
    assert findings(switch, frame(1))[0].crc16 == before.crc16


def test_an_edit_that_keeps_entries_keeps_a_crc_that_it_does_not_name(new_switch):
    crc = {"calculation": "calc", "polynomial": "0x3d65", "final_xor_value": 7}
    switch = new_switch(entries={"crc_entries": [crc]}, **externs.KEYS)
    (before,) = findings(switch, frame(1))
    switch.deploy(keep_entries=True, **externs.KEYS)
    assert findings(switch, frame(1))[0].crc16 == before.crc16
    switch.deploy(**externs.KEYS)
    assert findings(switch, frame(1))[0].crc16 != before.crc16


def test_a_plan_says_that_a_file_would_bring_back_a_digest_and_rates_that_a_controller_took_away(new_switch):
    def planned(**keys) -> dict[str, int]:
        body = json.loads(switch.rig.client.document(switch.name, 1)) | keys
        return switch.rig.client.plan(switch.name, json.dumps(body).encode()).discarded

    rates = {"meter": "ingress.cell_rates", "index": 3, "config": bursts(1, 2)}
    entries = {"digest_entries": [{"digest": "stranger_t"}], "meter_entries": [rates]}
    switch = new_switch(entries=entries, **externs.KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, row(1))) == ["OK"]
    assert planned(keep_entries=False) == {"ingress.hosts": 1}
    no_rates = p4r.MeterEntry(meter_id=IDS["cell_rates"], index={"index": 3})
    assert controller.write((DELETE, turning_on("stranger_t")), (MODIFY, no_rates)) == ["OK"] * 2
    assert (len(planned(keep_entries=False)), planned()) == (3, {})
