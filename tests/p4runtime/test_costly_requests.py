"""What a controller may send is answered, and what would cost the leader too much is turned down."""

import json
import re
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import grpc
import pytest
from finsy.proto import gnmi, p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, p4
from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.http.routes.entries import _as_json
from tasuki.control.inspection import splits, traces
from tasuki.control.p4runtime.kinds import kind_of
from tasuki.control.p4runtime.planning import WriteBatch
from tasuki.control.p4runtime.switch import Pipelines
from tasuki.control.tenants.entries import EntriesReading
from tasuki.entries import Contents, ContentsView, ItemKind, Schema, Space, TableEntry, Verb, items
from tasuki.entries.contents import Columns
from tasuki.entries.excerpts import Excerpt
from tasuki.errors import InputError
from tasuki.p4runtime import value_sets
from tasuki.p4runtime.pipeline import ValueSetInfo
from tasuki.writes import WriteOutcome
from tests.support.p4runtime import (
    IDS,
    INSERT,
    MODIFY,
    P4INFO_TEXT,
    PROGRAM,
    Controller,
    action,
    connected,
    document,
    exact,
    frame,
)
from tests.support.steps import counted_steps
from tests.support.waiting import PATIENCE_S
from tests.writes.test_large_groups import selecting

TOO_MUCH = ["RESOURCE_EXHAUSTED"]


def raw_call(controller, method, message):
    """Return the name of the status with which a call of encoded messages ends."""
    try:
        list(controller._channel.stream_stream(method)(iter([message]), **controller.options))
    except grpc.RpcError as error:
        return error.code().name
    return "OK"


def memory_bytes(rig, kind):
    pid = rig.cluster.processes()[rig.client.cluster().leader].pid
    if kind == "VmRSS":
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets the peak
    return int(re.search(rf"{kind}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def with_length(field, content):
    """Encode a field, whose content has from 2 to 256 MiB."""
    size = len(content)
    return (
        bytes([field << 3 | 2, size & 127 | 128, size >> 7 & 127 | 128, size >> 14 & 127 | 128, size >> 21])
        + content
    )


def test_each_update_of_a_large_batch_with_one_error_gets_its_status_through_a_relay(switch):
    entry, count = exact("hosts", 1, action("forward", 2)), 60_000
    with connected(switch.rig.cluster.state.path, switch.name) as address, Controller(address) as controller:
        controller.bid(1)
        updates = [(INSERT, entry), *[(MODIFY, entry)] * count, (INSERT, entry)]
        assert controller.write(*updates) == ["OK"] * (count + 1) + ["ALREADY_EXISTS"]


@pytest.mark.parametrize(
    ("method", "message"),
    [
        ("/p4.v1.P4Runtime/Write", lambda empty: b"\x08\x01\x1a\x02\x10\x0a" + empty(4)),
        ("/p4.v1.P4Runtime/Read", lambda empty: b"\x08\x01" + with_length(2, with_length(2, empty(2)))),
        ("/p4.v1.P4Runtime/StreamChannel", lambda empty: with_length(2, empty(2))),
        (
            "/p4.v1.P4Runtime/SetForwardingPipelineConfig",
            lambda empty: b"\x08\x02" + with_length(5, with_length(1, empty(2))),
        ),
        ("/gnmi.gNMI/Subscribe", lambda empty: with_length(1, empty(2))),
        ("/gnmi.gNMI/Get", lambda empty: empty(2)),
    ],
    ids=["updates", "matches", "packet-out", "p4info", "subscriptions", "paths"],
)
def test_a_message_that_swells_when_parsed_does_not_swell_the_leader(switch, method, message):
    controller, before = switch.primary(), memory_bytes(switch.rig, "VmRSS")
    status = raw_call(controller, method, message(lambda field: bytes([field << 3 | 2, 0]) * (8 << 20)))
    assert status in (*TOO_MUCH, "NOT_FOUND")
    assert memory_bytes(switch.rig, "VmHWM") - before < 160 << 20


def test_a_long_prefix_is_not_copied_for_each_path(switch):
    prefix, paths = gnmi.Path(elem=[{}] * 400_000), [gnmi.Path()] * 1024
    request = gnmi.GetRequest(prefix=prefix, path=paths).SerializeToString()
    assert raw_call(switch.controller(), "/gnmi.gNMI/Get", request) == "INVALID_ARGUMENT"


def with_counters(new_switch, used_cells, unused=0):
    """Return the primary of a program whose P4Info is derived, and its counters' ids by name."""
    program = json.loads(PROGRAM)
    next(each for each in program["counter_arrays"] if not each["is_direct"])["size"] = used_cells
    for number in range(unused):
        program["counter_arrays"].append({"name": f"c{number}", "id": 90 + number, "size": 1 << 16})
    controller = new_switch(program=program, p4info=None).primary()
    return controller, {
        each.preamble.name: each.preamble.id for each in controller.get_pipeline().p4info.counters
    }


def every_cell(counter_id, packets):
    return MODIFY, p4r.CounterEntry(counter_id=counter_id, data={"packet_count": packets})


def test_a_counter_that_a_batch_sets_again_and_again_is_set_once(new_switch):
    controller, ids = with_counters(new_switch, 1 << 14)
    cell = p4r.CounterEntry(counter_id=ids["ingress.seen"], index={"index": 3}, data={"packet_count": 1})
    updates = [
        (MODIFY, cell),
        *(every_cell(ids["ingress.seen"], n) for n in range(2, 100_000)),
        (MODIFY, cell),
    ]
    assert set(controller.write(*updates)) == {"OK"}
    cells = [p4r.CounterEntry(counter_id=ids["ingress.seen"], index={"index": n}) for n in (2, 3)]
    assert [each.data.packet_count for each in controller.read(*cells)] == [99_999, 1]


def test_the_cells_that_a_batch_sets_and_the_cells_that_no_switch_holds_are_both_bounded(new_switch):
    controller, ids = with_counters(new_switch, 16, unused=5)
    assert controller.write(*(every_cell(ids[f"c{n}"], 1) for n in range(5))) == TOO_MUCH
    assert controller.write(every_cell(ids["c0"], 1)) == ["OK"]
    assert controller.write(every_cell(ids["c1"], 1)) == TOO_MUCH
    assert controller.write(every_cell(ids["ingress.seen"], 1)) == ["OK"]


def test_a_write_of_forty_megabytes_goes_live(new_switch):
    program = json.loads(PROGRAM)
    next(each for each in program["pipelines"][0]["tables"] if each["name"] == "ingress.hosts")[
        "max_size"
    ] = 1024
    switch = new_switch(program=program, p4info=None)
    rows = [exact("hosts", key, action("forward", 2), metadata=bytes(60_000)) for key in range(1, 700)]
    assert set(switch.primary().write(*((INSERT, row) for row in rows))) == {"OK"}
    assert switch.mark_of(frame(699, mark=5)) == 5


def test_a_version_whose_groups_would_fill_a_switch_is_turned_down(rig):
    program = json.loads(PROGRAM)
    for forward in (each for each in program["actions"] if each["name"] == "ingress.forward"):
        forward["runtime_data"] += [{"name": f"p{n}", "bitwidth": 1} for n in range(200)]
    members = [{"action_name": "ingress.add", "action_params": {"amount": 1}}] * 4096
    row = {"table": "ingress.spread_at_once", "match": {"h.frame.mark": 1}, "actions": members}
    with pytest.raises(InputError, match="one group may take 1 MiB"):
        rig.client.apply(
            "app", document(rig.vni(), program=program, p4info=None, entries={"table_entries": [row]})
        )


async def test_cached_pipelines_are_bounded_by_their_bytes():
    """The leader's blobs and workers are stood in for by a document, and by a plain call."""
    padded = P4INFO_TEXT.replace("pkg_info {", 'pkg_info { contact: "%s"' % ("x" * (1 << 20)), 1)
    config = load_config("app", document(10, p4info=padded))
    assert 1 << 20 < config.size_bytes < 2 << 20
    loads = []

    async def get(digest):
        loads.append(digest)

    async def run(_work, _tenant, **_):
        return config

    leader = SimpleNamespace(blobs=SimpleNamespace(get=get), workers=SimpleNamespace(run=run))
    pipelines = Pipelines()
    for number in [*range(300), 299, 0]:
        await pipelines.of("app", str(number), leader, None)
    assert loads[-2:] == ["299", "0"]


async def run_at_once(job, _tenant):
    return job()


async def test_rows_with_large_groups_are_listed_a_few_at_a_time():
    calls, schema = (p4.Call("answer", (1,)),) * 4096, selecting()[1]
    rows = (TableEntry("table", (p4.Masked(key, 0xFF),), calls=calls) for key in range(30))
    held = {items.address_of(row)[1]: items.value_of(0, items.pack(row)) for row in rows}
    listed = [Columns(Space(ItemKind.ROW, "table"), list(held), list(held.values()), {})]
    context = SimpleNamespace(leader=SimpleNamespace(workers=SimpleNamespace(run=run_at_once)), tenant=None)
    chunks = [chunk async for chunk in _as_json(EntriesReading(1, 0, (schema, listed)), context)]
    assert len(json.loads(b"".join(chunks))["table_entries"]) == 30
    assert max(map(len, chunks)) < 1 << 20


def test_a_controller_that_only_sends_packets_is_not_stopped_by_a_relay(switch):
    """Each is answered with an error, which it does not read. The relay's confirmations wait behind those."""
    has_sent_all, packet = threading.Event(), p4r.StreamMessageRequest(packet={"payload": bytes(30_000)})

    def packets():
        yield from [packet] * 6000
        has_sent_all.set()

    with connected(switch.rig.cluster.state.path, switch.name) as address, Controller(address) as controller:
        stream = controller.stub.StreamChannel(packets(), **controller.options)
        assert has_sent_all.wait(PATIENCE_S)
        stream.cancel()


def test_the_receipt_of_a_batch_takes_little_room_for_its_errors():
    batch = WriteBatch(100_000, is_atomic=False)
    for position in range(1, 100_000):
        batch.reject(position, GRPCError(Status.NOT_FOUND if position % 7 else Status.OUT_OF_RANGE, "why"))
    progress, repeat = batch.progress(is_done=True), WriteBatch(100_000, is_atomic=False)
    assert len(progress) < 100_000
    assert repeat.follow(WriteOutcome(1, 1, progress=progress))
    with pytest.raises(GRPCError) as first:
        batch.report()
    with pytest.raises(GRPCError) as again:
        repeat.report()
    assert again.value.details == first.value.details


def test_the_keys_that_a_batch_leaves_out_are_counted(new_switch):
    program = json.loads(PROGRAM)
    metadata = next(each for each in program["headers"] if each["name"] == "scalars")
    kind = next(each for each in program["header_types"] if each["name"] == metadata["header_type"])
    kind["fields"].append(["wide", 16384])
    hosts = next(each for each in program["pipelines"][0]["tables"] if each["name"].endswith("hosts"))
    wide = {"match_type": "exact", "target": ["scalars", "wide"], "mask": None}
    hosts.update(key=[wide | {"name": f"k{number}"} for number in range(8)], max_size=1)
    controller = new_switch(program=program, p4info=None).primary()
    tables = controller.get_pipeline().p4info.tables
    [table_id] = [each.preamble.id for each in tables if each.preamble.name == hosts["name"]]
    match = [{"field_id": number + 1, "exact": {"value": b"\0"}} for number in range(8)]
    deletion = p4r.Update.DELETE, p4r.TableEntry(table_id=table_id, match=match)
    assert controller.write(deletion) == ["NOT_FOUND"]
    assert controller.write(*[deletion] * 5000) == TOO_MUCH


MANY = [{}] * 100_000
LONG_LISTS = {
    "replicas": {"packet_replication_engine_entry": {"multicast_group_entry": {"replicas": MANY}}},
    "match": {"table_entry": {"table_id": IDS["hosts"], "match": MANY}},
    "parameters": {"table_entry": exact("hosts", 1, action("forward", 2))},
    "members": {
        "action_profile_group": {"action_profile_id": IDS["selector"], "group_id": 1, "members": MANY}
    },
}


@pytest.mark.parametrize("name", LONG_LISTS)
def test_a_list_that_is_too_long_is_turned_down_without_a_look_at_each_item(name):
    """Two bytes make an item, and an update is one step of the leader's."""
    pipeline, entity = load_config("app", document(100)).pipeline, p4r.Entity(**LONG_LISTS[name])
    if name == "parameters":
        entity.table_entry.action.action.MergeFrom(p4r.Action(params=MANY))
    kind, message = kind_of(entity)
    with counted_steps() as steps, pytest.raises(GRPCError):
        kind.plan(pipeline, Verb.INSERT, message)
    assert len(steps) < 1000


def test_a_vast_value_set_is_turned_down_without_a_look_at_each_member():
    vast = ValueSetInfo(1, "vast", 1 << 30, {1: 32}, (32,), ())
    members = [{"match": [{"field_id": 1, "exact": {"value": n.to_bytes(4)}}]} for n in range(40_000)]
    with pytest.raises(GRPCError, match="fields in all"):
        value_sets.read_members(vast, p4r.ValueSetEntry(members=members))


async def test_a_graph_comes_from_its_worker_as_bytes(monkeypatch):
    """It may have an edge for each pair of tables. As objects, those would stall the leader."""

    async def run(job, _tenant):
        return job()

    graph = api.Graph(name="app", version=1, carried_bytes=(), tables=(), edges=())
    monkeypatch.setattr(splits, "_stored", AsyncMock(return_value=(b"", None)))
    monkeypatch.setattr(splits, "_graph", lambda *_: graph)
    answer = await splits.graph(SimpleNamespace(workers=SimpleNamespace(run=run)), None, None, "tenant")
    assert api.Graph.model_validate_json(answer) == graph


def test_a_graph_that_repeats_long_names_beyond_all_use_is_turned_down(monkeypatch):
    edge = api.GraphEdge(writer="a", reader="b", bits=1, values=("n" * (1 << 20),))
    graph = api.Graph(name="app", version=1, carried_bytes=(), tables=(), edges=(edge,) * 64)
    monkeypatch.setattr(splits, "_graph", lambda *_: graph)
    with pytest.raises(InputError, match="over 64 MiB"):
        splits._encoded_graph(SimpleNamespace(name="app"), b"", None)


async def test_a_trace_that_repeats_long_names_beyond_all_use_is_turned_down(monkeypatch):
    async def snapshot_of(*_, entries_of, **_keys):
        return await entries_of(None)

    step = api.TraceStep(kind="replication", text="n" * (1 << 20))
    monkeypatch.setattr(traces, "snapshot_of", snapshot_of)
    monkeypatch.setattr(
        traces,
        "follow",
        lambda *_, **_keys: api.Trace(version=1, generation=1, hops=(), drop=None, steps=(step,) * 64),
    )
    leader = SimpleNamespace(workers=SimpleNamespace(run=run_at_once), entries=AsyncMock())
    leader.entries.read.return_value.found = Excerpt(ContentsView(Schema({}), Contents())), None
    with pytest.raises(InputError, match="over 64 MiB"):
        await traces.trace(leader, Mock(), Mock(), "tenant")
