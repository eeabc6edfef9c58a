"""Calls and streams that overlap, and those that meet a pause or a change of primary."""

import asyncio
import itertools
import json
import math
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import grpc
import pytest
from finsy.proto import gnmi, p4r

from tasuki import p4
from tasuki.control.inspection import registers
from tasuki.control.p4runtime import batches, framing, gathering, notifying, planning
from tasuki.control.p4runtime.gathering import Fetched, Gatherer
from tasuki.control.p4runtime.kinds import UpdatePlan
from tasuki.control.p4runtime.outbox import StreamOutbox
from tasuki.control.p4runtime.switch import Controllers
from tasuki.entries import Contents, ContentsView, ItemKind, Schema, Space, items
from tasuki.errors import NotFoundError
from tasuki.forwarding.controller_queue import ListenerBatch, Message
from tasuki.forwarding.cpu_port import Origin
from tasuki.p4runtime.data_types import DataType
from tasuki.p4runtime.digests import DigestInfo
from tasuki.p4runtime.hits import Hits
from tasuki.p4runtime.idle import IdleWatch
from tasuki.p4runtime.p4info import read_p4info
from tasuki.wire.p4runtime import calls
from tasuki.writes import Repeatable, Write
from tests.p4runtime.test_externs import SECOND_NS, findings, key_of, members_of, row_colours, turning_on
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_packets import TO_CONTROLLER, with_wider_headers
from tests.p4runtime.test_truthfulness import HOST, cell, with_key
from tests.support import externs
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import DELETE, IDS, INSERT, MODIFY, Set, action, document, entity, exact, frame
from tests.support.waiting import PATIENCE_S, eventually


def bid_for_role(switch, role: str):
    controller = switch.controller()
    controller.send(arbitration={"device_id": 1, "role": {"name": role}, "election_id": {"low": 1}})
    assert controller.receive().arbitration.status.code == 0
    return controller


def test_one_read_sees_the_entries_of_one_moment(switch):
    """The read is longer than its connection's window, so the leader is held up in the middle of it."""
    controller, reader, times = switch.primary(), switch.controller(), 20_000
    kept, gone, new = (exact("hosts", key, action("forward", 2), metadata=bytes(1000)) for key in (1, 2, 3))
    controller.write((INSERT, kept), (INSERT, gone))
    wanted = [*[exact("hosts", 1)] * times, p4r.TableEntry(table_id=IDS["hosts"])]
    request = p4r.ReadRequest(device_id=1, entities=map(entity, wanted))
    responses = reader.stub.Read(request, **reader.options)
    first = next(responses)
    changed = exact("hosts", 1, action("forward", 1))
    assert controller.write((MODIFY, changed), (DELETE, gone), (INSERT, new)) == ["OK"] * 3
    found = [each.table_entry for response in (first, *responses) for each in response.entities]
    assert all(each == kept for each in found[:-1]) and found[times:] == [kept, gone]


def test_two_racing_batches_that_set_a_row_and_a_cell_leave_both_values_from_the_same_batch(switch):
    """Only one of them sets a counter too, which takes it longer to reach its register."""
    controller = switch.primary()
    controller.write((INSERT, HOST))

    def write(value: int, *more) -> list[str]:
        row = exact("hosts", 1, action("forward", value))
        return controller.write((MODIFY, row), (MODIFY, cell(value)), *more)

    with ThreadPoolExecutor(2) as pool:
        for turn in range(1, 60):
            count = p4r.DirectCounterEntry(table_entry=exact("hosts", 1), data={"packet_count": turn})
            slow = pool.submit(write, 1, (MODIFY, count))
            time.sleep(turn % 15 / 1000)
            assert {*write(2), *slow.result()} == {"OK"}
            row, register = controller.read(exact("hosts", 1), cell(0))
            assert row.action.action.params[0].value == register.data.bitstring


def test_a_primarys_write_that_reaches_a_new_leader_ahead_of_its_stream_waits_for_the_stream(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack, ThreadPoolExecutor() as pool:
        switch = deployed(rig, stack)
        switch.primary()
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        writer, stream = switch.controller(), switch.controller()
        writer.election_id = p4r.Uint128(low=10)
        writing = pool.submit(writer.write, (INSERT, HOST))
        wait([writing], timeout=1)
        stream.bid(10)
        assert writing.result() == ["OK"]


def test_a_finished_write_is_reported_as_done_though_another_controller_is_now_the_primary(switch):
    controller = switch.primary()
    assert with_key(controller, "k").write((INSERT, HOST)) == ["OK"]
    switch.controller().bid(11)
    assert with_key(controller, "k").write((INSERT, HOST)) == ["OK"]
    assert with_key(controller, "other").write((DELETE, HOST)) == ["PERMISSION_DENIED"]


@pytest.mark.parametrize("how", [Set.VERIFY_AND_COMMIT, Set.RECONCILE_AND_COMMIT, Set.COMMIT])
def test_a_repeated_commit_does_not_end_a_later_pause(switch, how):
    rig, controller = switch.rig, switch.primary()
    rack = RACKS[0]
    controller.write((INSERT, HOST))
    impatient, wider = with_key(controller, "k"), with_wider_headers()
    changed = {
        "p4info": read_p4info(wider["p4info"]),
        "p4_device_config": json.dumps(wider["program"]).encode(),
    }
    if how == Set.COMMIT:
        controller.set_pipeline(Set.VERIFY_AND_SAVE, **changed)
    with ThreadPoolExecutor() as pool:
        rig.cluster.signal(signal.SIGSTOP, rack)  # So the version cannot go live, and the call waits.
        try:
            first = pool.submit(impatient.set_pipeline, how, **changed)
            eventually(lambda: rig.client.deployment(switch.name).version == 2)
            eventually(lambda: rig.client.deployment(switch.name).state != "paused")
            wait([first], timeout=1)
            rig.client.pause(switch.name)
            controller.close()
            wait([first])
            again = with_key(switch.primary(), "k")
            repeat = pool.submit(again.set_pipeline, how, **changed)
            wait([repeat], timeout=3)
            assert not repeat.done()
            assert rig.client.deployment(switch.name).state == "paused"
        finally:
            rig.cluster.signal(signal.SIGCONT, rack)
            rig.client.resume(switch.name)


def test_digests_that_are_being_gathered_outlast_another_controllers_bid(new_switch):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 2}
    both = [{"digest": "stranger_t", "config": config}, {"digest": "alarm_t"}]
    switch = new_switch(entries={"digest_entries": both}, **externs.KEYS)
    controller = switch.primary()

    def until_fetched(mark: int) -> None:
        findings(switch, externs.frame(mark, kind=externs.ALARM_KIND))
        assert controller.receive().digest.digest_id == externs.IDS["alarm_t"]

    findings(switch, externs.frame(5))
    until_fetched(1)
    bid_for_role(switch, "other")
    until_fetched(2)
    findings(switch, externs.frame(6), externs.frame(7))
    assert members_of(controller.receive().digest) == [[b"\5", b"\1"], [b"\6", b"\1"]]


def test_the_version_that_serves_sends_digests_while_another_is_held(new_switch):
    switch = new_switch(**externs.KEYS)
    controller = switch.primary()
    controller.write((INSERT, turning_on("stranger_t")))
    switch.rig.client.pause(switch.name)
    switch.rig.client.apply(switch.name, document(switch.vni, **externs.KEYS))
    findings(switch, externs.frame(5))
    with ThreadPoolExecutor() as pool:
        heard = pool.submit(controller.receive)
        wait([heard], timeout=PATIENCE_S)
        controller.close()
    assert members_of(heard.result().digest) == [[b"\5", b"\1"]]


def test_a_primary_gets_every_packet_in_while_other_roles_come_and_go(switch):
    controller, marks = switch.primary(), itertools.count()
    controller.write((INSERT, TO_CONTROLLER))
    for _ in range(25):
        other = bid_for_role(switch, "other")
        sent = [frame(9, mark=next(marks)) for _ in range(12)]
        for number, each in enumerate(sent):
            switch.send(each)
            if number == 5:
                other.close()
        assert [controller.receive().packet.payload for _ in sent] == sent


async def test_a_task_that_streams_share_goes_on_until_the_last_stream_has_ended():
    controllers, runs, has_begun = Controllers(), [], asyncio.Event()

    async def work() -> None:
        runs.append(asyncio.current_task())
        has_begun.set()
        await asyncio.Event().wait()

    first, second = (asyncio.create_task(controllers.share(work)) for _ in range(2))
    await has_begun.wait()
    first.cancel()
    await asyncio.wait([first])
    assert len(runs) == 1 and not runs[0].cancelling()
    second.cancel()
    with pytest.raises(asyncio.CancelledError):
        await runs[0]


def test_the_ports_that_are_up_are_those_of_the_version_that_serves(switch):
    switch.rig.client.pause(switch.name)
    ports = [{"port": 9, "endpoint": RACKS[0], "vni": switch.rig.vni()}]
    switch.rig.client.apply(switch.name, document(switch.vni, ports=ports))
    controller = switch.controller()
    get = controller._channel.unary_unary("/gnmi.gNMI/Get", response_deserializer=gnmi.GetResponse.FromString)
    (found,) = get(gnmi.GetRequest(path=[{}]).SerializeToString(), **controller.options).notification
    assert {each.path.elem[1].key["name"] for each in found.update} == {"port1", "port2"}


def test_rates_that_only_the_serving_version_has_can_be_taken_away(new_switch):
    rated = externs.host(1, meter_config=externs.bursts(0, 0))
    switch = new_switch(entries={"table_entries": [rated]}, **externs.KEYS)
    switch.rig.client.pause(switch.name)
    held = {"table_entries": [externs.host(1), rated | externs.host(2)]}
    switch.rig.client.apply(switch.name, document(switch.vni, entries=held, **externs.KEYS))
    assert switch.primary().write((MODIFY, p4r.DirectMeterEntry(table_entry=key_of(1)))) == ["OK"]
    assert row_colours(switch, 1, 1) == [externs.GREEN]


def test_a_batch_that_a_leader_left_half_done_keeps_its_turn_under_the_next_leader(tmp_path):
    def batch(value: int) -> tuple:
        return (MODIFY, exact("hosts", 1, action("forward", value))), (MODIFY, cell(value))

    with running_rig(tmp_path) as rig, ExitStack() as stack, ThreadPoolExecutor() as pool:
        switch = deployed(rig, stack)
        first, hosts = switch.primary(), rig.client.deployment(switch.name).hosts
        first.write((INSERT, HOST))
        leader = rig.client.cluster().leader
        rig.cluster.signal(signal.SIGSTOP, *hosts)  # So its entries are stored, and never live.
        pool.submit(with_key(first, "first").write, *batch(1))
        eventually(lambda: first.read(exact("hosts", 1))[0].action.action.params[0].value == b"\1")
        rig.cluster.signal(signal.SIGKILL, leader)
        rig.cluster.signal(signal.SIGCONT, *hosts)
        controller = switch.primary()
        later = pool.submit(controller.write, *batch(2))
        reading = pool.submit(controller.read, exact("hosts", 1), cell(0))
        wait([later], timeout=3)
        assert with_key(controller, "first").write(*batch(1)) == later.result() == ["OK", "OK"]
        for row, register in (reading.result(), controller.read(exact("hosts", 1), cell(0))):
            assert row.action.action.params[0].value == register.data.bitstring


def test_the_rest_of_an_interrupted_batch_does_not_go_to_a_new_deployment_of_the_same_name(switch):
    rig, controller = switch.rig, switch.primary()
    controller.write((INSERT, HOST))
    batch = (MODIFY, exact("hosts", 1, action("forward", 1))), (MODIFY, cell(5))
    hosts = rig.client.deployment(switch.name).hosts
    with ThreadPoolExecutor() as pool:
        rig.cluster.signal(signal.SIGSTOP, *hosts)  # So its entries are stored, and never live.
        try:
            first = pool.submit(with_key(controller, "cut").write, *batch)
            eventually(lambda: controller.read(exact("hosts", 1))[0].action.action.params[0].value == b"\1")
            controller.close()
            wait([first])
            rig.client.delete(switch.name)
        finally:
            rig.cluster.signal(signal.SIGCONT, *hosts)
    switch.vni = rig.vni()
    switch.deploy()
    successor = switch.primary()
    assert with_key(successor, "cut").write(*batch) == ["NOT_FOUND"]
    assert successor.read(cell(0)) == [cell(0)]


def test_a_repeated_set_pipeline_that_is_older_than_its_deployment_is_rejected(switch):
    late = with_key(switch.primary(), "late")
    late.options["metadata"] = [*late.options["metadata"], (calls.IDEMPOTENCY_AGE, "100000")]
    with pytest.raises(grpc.RpcError, match="no longer known"):
        late.set_pipeline()
    assert switch.rig.client.deployment(switch.name).version == 1


async def write_cells(writes: list[registers.RegisterWrite], taken: list[str]) -> None:
    """Write a batch that has only these plans, and add to `taken` what is stored of its progress."""

    async def note_progress(*_, leaves_cells=False):
        taken.append("begun" if leaves_cells else "done")

    batch = planning.WriteBatch(len(writes), is_atomic=False)
    batch.plans = {at: UpdatePlan(register=write) for at, write in enumerate(writes)}
    entries = Mock(earlier_answer=AsyncMock(return_value=None), note_progress=note_progress)
    basis = Mock()
    switch = Mock(controllers=Controllers(), wait_for_what_was_cut_short=AsyncMock(), age_s=0)
    switch.leader.entries, switch.leader.state.target.return_value = entries, basis.release
    planner = planning.WritePlanner(switch, p4r.WriteRequest(), framing.Parts(p4r.Update, []), basis)
    planner.plan = AsyncMock(return_value=batch)
    await batches._write_once(planner, Write((), repeatable=Repeatable("key", "request")), None)


@pytest.mark.parametrize(("names", "steps"), [("ab", ["begun", "a", "b", "done"]), ("a", ["a", "done"])])
async def test_a_batch_of_cells_alone_is_stored_as_begun_before_its_first_cell(monkeypatch, names, steps):
    async def write_register(_leader, _deployment, _build, writes, _request):
        taken.append(writes[0].name)

    taken = []
    monkeypatch.setattr(registers, "write_register", write_register)
    await write_cells([registers.RegisterWrite(name, range(1)) for name in names], taken)
    assert taken == steps


async def test_a_batch_of_cells_that_ends_after_its_calls_deadline_is_stored_as_done(monkeypatch):
    async def write_register(*_):
        call.cancel()
        taken.append("written")

    taken = []
    monkeypatch.setattr(registers, "write_register", write_register)
    call = asyncio.create_task(write_cells([registers.RegisterWrite("a", range(1))], taken))
    await asyncio.wait([call])
    assert call.cancelled() and taken == ["written", "done"]


async def test_a_batch_whose_cells_are_all_rejected_is_stored_as_done(monkeypatch):
    async def write_register(*_):
        raise NotFoundError("No switch holds it.")

    taken = []
    monkeypatch.setattr(registers, "write_register", write_register)
    await write_cells([registers.RegisterWrite("a", range(at, at + 1)) for at in range(2)], taken)
    assert taken == ["begun", "done"]


async def sweep_a_hundred_rows(*, key_count: int, metadata: bytes, sweeps: int, outboxes=dict) -> list[int]:
    """Sweep a table whose rows all time out once, at the second sweep. Return how many rows each read had."""
    keys = tuple(p4.KeySignature(f"key{number}", "exact", 8) for number in range(key_count))
    signature = p4.TableSignature("timed", keys, {}, 100, False, False, False, False, has_idle_timeouts=True)
    value = items.value_of(0, items.encode_body(items.Body((), (), metadata, idle_timeout_ns=1)))
    rows = {items.row_key([p4.Masked(key, 0xFF)] * key_count, 0): value for key in range(100)}
    view = ContentsView(Schema({"timed": signature}), Contents({Space(ItemKind.ROW, "timed"): rows}))
    switch = Mock(look=lambda pick: asyncio.sleep(0, pick(view)), hosts_in=lambda *_: [("leaf", "segment")])
    switch.leader.state.generations_of.return_value = [Mock(number=1)]
    switch.leader.state.release.return_value.build.counter_epoch = 0
    read_hits = switch.leader.fleet.read_hits = AsyncMock(return_value=Hits(packets={0: {}}, next_id=1))
    table, watch = SimpleNamespace(name="timed", hits="hits", signature=signature), IdleWatch(signature)
    for _ in range(sweeps):
        while await notifying._sweep(switch, None, table, watch, outboxes):
            pass
        for row in watch._rows.values():
            row.timeout_s = math.inf if row.notified_s else row.timeout_s
        await asyncio.sleep(notifying._LOOK_AGAIN_S)
    return [len(each.args[1].cells) for each in read_hits.call_args_list]


async def test_rows_with_many_keys_are_swept_a_few_at_a_time():
    steps = await sweep_a_hundred_rows(key_count=256, metadata=b"", sweeps=1)
    assert sum(steps) == 100 and max(steps) * 256 <= 4000


@pytest.fixture
def plain_notifications(monkeypatch):
    def notification(_table, idle, _view):
        entries = [p4r.TableEntry(metadata=row.written.value) for row in idle]
        return p4r.StreamMessageResponse(idle_timeout_notification={"table_entry": entries})

    monkeypatch.setattr(notifying, "_notification", notification)


async def test_idle_rows_with_much_metadata_fill_no_more_than_a_bounded_queue(plain_notifications):
    deaf = StreamOutbox(lambda: None)
    await sweep_a_hundred_rows(key_count=1, metadata=bytes(60_000), sweeps=2, outboxes=lambda: {"": deaf})
    assert 0 < sum(each.ByteSize() for entry in deaf._entries for each in entry.responses) < 2 << 20


async def test_a_stalled_role_is_told_once_of_each_idle_row_and_delays_no_other(plain_notifications):
    outboxes, heard = {role: StreamOutbox(lambda: None) for role in ("fast", "stalled")}, Counter()

    async def read(role: str) -> None:
        async def take(response):
            heard[role] += len(response.idle_timeout_notification.table_entry)

        while heard[role] < 100:
            await (outboxes[role].send_next(take) if outboxes[role] else asyncio.sleep(0))

    sweeping = asyncio.create_task(
        sweep_a_hundred_rows(key_count=1, metadata=bytes(20_000), sweeps=10**6, outboxes=outboxes.copy)
    )
    async with asyncio.timeout(PATIENCE_S):
        for role in outboxes:
            await read(role)
    sweeping.cancel()
    assert heard == {"fast": 100, "stalled": 100} and not any(outboxes.values())


async def test_a_list_of_wide_digests_is_made_in_steps(monkeypatch):
    async def other_work():
        while not offered:
            turns.append(len(offered))
            await asyncio.sleep(0)

    async def deliver(parts):
        offered.extend(parts[0][0])

    turns, offered, config = [], [], p4.DigestConfig(max_timeout_ns=1, max_list_size=100)
    pipeline = SimpleNamespace(digests={1: DigestInfo(1, "wide", "table", DataType("struct"))}, strings=None)
    switch = SimpleNamespace(
        controllers=Controllers(),
        translator=Mock(),
        serving=None,
        look=lambda _: asyncio.sleep(0, config),
        serving_pipeline=lambda: asyncio.sleep(0, pipeline),
    )
    monkeypatch.setattr(Gatherer, "_layouts_of", lambda *_: asyncio.sleep(0, [""] * 100))
    monkeypatch.setattr("tasuki.control.p4runtime.gathering.MOST_DIGESTS_PER_S", math.inf)
    wide = [Message("table", Origin(), bytes([first]) * 8000, widths=(8,) * 1000) for first in range(100)]
    other = asyncio.create_task(other_work())
    await Gatherer(switch, SimpleNamespace(deliver=deliver)).take(
        Fetched(), ListenerBatch("", [*enumerate(wide, 1)])
    )
    other.cancel()
    assert len(offered[0].digest.data) == 100 and len(turns) > 3 + 5


async def test_pacing_leaves_a_primary_its_rate_of_digests_beside_the_round_trips(monkeypatch):
    async def pass_time(seconds: float) -> None:
        clock_s[0] += max(0.0, seconds)

    clock_s, config = [1.0], p4.DigestConfig(max_timeout_ns=1, max_list_size=1000)
    pipeline = SimpleNamespace(digests={1: DigestInfo(1, "a", "table", DataType("struct"))}, strings=None)
    switch = Mock(controllers=Controllers(), serving=None, look=AsyncMock(return_value=config))
    switch.serving_pipeline = AsyncMock(return_value=pipeline)
    monkeypatch.setattr(Gatherer, "_layouts_of", AsyncMock(return_value=[""] * 1000))
    monkeypatch.setattr(DigestInfo, "is_plain", True)
    monkeypatch.setattr(gathering, "time", Mock(monotonic=lambda: clock_s[0], time_ns=lambda: 1))
    monkeypatch.setattr(gathering, "asyncio", Mock(sleep=pass_time, Lock=asyncio.Lock))
    gatherer, fetched = Gatherer(switch, AsyncMock()), Fetched()
    for first in range(0, 20_000, 1000):
        await pass_time(0.015)
        numbers = range(first + 1, first + 1001)
        batch = [(n, Message("table", Origin(), n.to_bytes(8), widths=(64,))) for n in numbers]
        await gatherer.take(fetched, ListenerBatch("", batch))
    assert 20_000 / (clock_s[0] - 1) == pytest.approx(gathering.MOST_DIGESTS_PER_S, rel=0.1)
