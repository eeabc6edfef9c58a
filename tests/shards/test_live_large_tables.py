"""A table with so many rows that they go in chunks and runs, on a real cluster that has to shard it."""

import asyncio
import json
from dataclasses import replace

import pytest
from finsy.proto import p4r

from tasuki.api import MaintenanceRequest, RefusedError
from tasuki.client.changes import changes_from_live
from tasuki.control import recovery
from tasuki.store import Backup, open_store, read_store
from tests.support.programs.large_tables import large_program, rows
from tests.support.programs.oversized import row, shown_in
from tests.support.waiting import PATIENCE_S

COUNT, SIZE = 24_000, 40_000


def assert_shown(tenant, expected: dict[int, int]) -> None:
    assert {key: tenant.shown(key) for key in expected} == expected
    assert {key: shown_in(bytes.fromhex(tenant.trace(key).frame)) for key in expected} == expected


def test_a_large_file_keeps_its_writes_through_an_edit_an_undo_and_a_drain(tenant):
    client, program, given = tenant.rig.client, large_program(SIZE), rows(range(1, COUNT))
    tenant.deploy(program, table_entries=given)
    assert sorted(tenant.hosts()) == ["big#0", "big#1"]
    assert client.version_that_is("app", tenant.document(program, table_entries=given)).number == 1
    client.write("app", insert=rows(range(30_000, 35_000)), modify=rows([5, 6], mark=1), delete=rows([7]))

    edited = [*given[:4], row(5, 2), *given[5:], row(50_000, 3)]
    assert client.version_that_is("app", tenant.document(program, table_entries=edited)) is None
    assert client.plan("app", tenant.document(program, table_entries=edited)).discarded == {"big": 1}
    (change,) = changes_from_live(client, "app", tenant.document(program, table_entries=edited))
    assert change.detail.startswith("1 added, 1 changed")
    assert tenant.deploy(program, table_entries=edited).discarded_rows == 1
    assert client.document("app", 2) == tenant.document(program, table_entries=edited)
    assert_shown(tenant, {5: 2, 6: 1, 7: 0, 20_000: 20_000, 34_999: 34_999, 50_000: 3})

    client.wait_until_live("app", client.restore("app", 1).version, timeout_s=PATIENCE_S)
    client.drain("hosts", MaintenanceRequest(switches=[hosts[0] for hosts in tenant.hosts().values()][:1]))
    assert client.wait_until_drained("hosts", timeout_s=PATIENCE_S).state == "ready"
    assert_shown(tenant, {5: 1, 6: 1, 7: 0, 20_000: 20_000, 34_999: 34_999, 50_000: 0})
    head, listed = client.stream_entries("app")
    assert sorted(each["match"]["key"] for each in listed) == [
        *range(1, 7),
        *range(8, COUNT),
        *range(30_000, 35_000),
    ]
    assert head.counts == {"big": COUNT + 4998}


def test_a_large_file_may_change_its_rows_and_their_key_in_one_edit(tenant):
    program = large_program(SIZE)
    tenant.deploy(program, table_entries=rows(range(1, COUNT)))
    [key] = program.tables()["big"].keys
    rekeyed = large_program(SIZE, keys=(replace(key, kind="lpm"),))
    prefixes = [row([number, 16], number + 1) for number in range(1, COUNT)]
    assert not tenant.rig.client.plan("app", tenant.document(rekeyed, table_entries=prefixes)).reasons
    tenant.deploy(rekeyed, table_entries=prefixes)
    assert_shown(tenant, {5: 6, 20_000: 20_001})
    assert tenant.rig.client.document("app", 2) == tenant.document(rekeyed, table_entries=prefixes)


def test_a_large_file_that_is_sent_again_with_its_key_gets_its_first_answer_after_another_edit(tenant):
    client, program = tenant.rig.client, large_program(SIZE)
    mine, shorter = (tenant.document(program, table_entries=rows(range(n, COUNT))) for n in (0, 3000))
    assert client.apply("app", mine, idempotency_key="mine").version == 1
    client.apply("app", shorter)
    assert client.apply("app", mine, idempotency_key="mine").version == 1


def test_a_body_that_is_too_long_for_memory_is_taken_all_the_same(tenant):
    keys = json.loads(tenant.document(large_program(SIZE), table_entries=rows(range(COUNT))))
    body, sent = json.dumps(keys, indent=150).encode(), []
    tenant.rig.client.apply("app", body, on_progress=lambda done, total: sent.append(done / total))
    assert len(sent) > 128 and sent[-1] == 1
    assert tenant.rig.client.document("app", 1) == body


def test_a_long_batch_names_the_row_that_fails_and_a_short_time_out_does_not_wait_for_long_ones(tenant):
    tenant.deploy(large_program(SIZE, direct_counter=None), table_entries=rows([300]))
    with pytest.raises(RefusedError, match="insert 300: table 'big' already has that entry"):
        tenant.rig.client.write("app", insert=rows(range(1000)))
    controller = tenant.primary()
    table = next(each for each in controller.get_pipeline().p4info.tables if each.preamble.name == "big")

    def inserting(key: int, timeout_ns: int) -> tuple[int, p4r.TableEntry]:
        entry = p4r.TableEntry(table_id=table.preamble.id, idle_timeout_ns=timeout_ns)
        entry.match.add(field_id=1).exact.value = key.to_bytes(2)
        entry.action.action.action_id = table.action_refs[0].id
        entry.action.action.params.add(param_id=1, value=key.to_bytes(2))
        return p4r.Update.INSERT, entry

    codes = controller.write(*(inserting(key, 10**13) for key in range(5000)))
    assert codes == ["OK"] * 300 + ["ALREADY_EXISTS"] + ["OK"] * 4699
    assert_shown(tenant, {299: 299, 4999: 4999})
    assert controller.write(inserting(9000, 10**8)) == ["OK"]
    (idle,) = controller.receive().idle_timeout_notification.table_entry
    assert idle.match[0].exact.value == (9000).to_bytes(2)


def test_each_version_keeps_the_rows_that_its_documents_name_and_an_edit_of_code_stores_none(tenant):
    client, given = tenant.rig.client, rows(range(COUNT))
    for size, entries in ((SIZE, given), (SIZE + 1, given), (SIZE, given[1:])):
        tenant.deploy(large_program(size), table_entries=entries)
    controller = tenant.primary()
    config = controller.get_pipeline()
    keeping = p4r.SetForwardingPipelineConfigRequest.RECONCILE_AND_COMMIT  # Its version inherits the file.
    controller.set_pipeline(keeping, p4info=config.p4info, p4_device_config=config.p4_device_config)
    for number in (1, 4):
        client.restore("app", number)

    async def copy() -> Backup:
        async with open_store(tenant.rig.cluster.store_url()) as store:
            return await read_store(store)

    stored = asyncio.run(copy())
    state = recovery.state_of(stored)
    versions = sorted(state.versions.of(state.named("app").id).values(), key=lambda each: each.number)
    first, _, shorter = (each.row_texts for each in versions[:3])
    assert [each.row_texts for each in versions] == [first, first, shorter, shorter, first, shorter]
    assert len({*first, *shorter} & stored.sound_blobs()) == 2 and not recovery.losses(stored)
    assert client.document("app", 6, file=True) == tenant.document(
        large_program(SIZE), table_entries=given[1:]
    )
