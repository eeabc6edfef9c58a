"""gNMI as its specification has it, and compressed calls, seen by gRPC's own client and by finsy."""

import asyncio
import itertools
import queue
import signal
from contextlib import ExitStack
from unittest.mock import AsyncMock

import finsy
import grpc
import pytest
from finsy.proto import gnmi, gnmi_grpc, p4r

from tasuki.wire.p4runtime import calls, subscriptions
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_packets import packet_out
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import INSERT, Controller, action, connected, document, exact, frame

STATUSES = "interfaces/interface/state/oper-status"
BOTH_UP = [("port1", "UP"), ("port2", "UP")]
MILLISECOND_NS = 10**6


class Client:
    def __init__(self, controller: Controller) -> None:
        self.stub, self.options = gnmi_grpc.gNMIStub(controller._channel), controller.options

    def get(self, *paths: str, **keys) -> list[gnmi.Notification]:
        request = gnmi.GetRequest(path=map(path_of, paths), **keys)
        return list(self.stub.Get(request, **self.options).notification)

    def subscribe(self, *subscriptions: dict, later=(), **keys):
        request = gnmi.SubscribeRequest(subscribe={"subscription": subscriptions, **keys})
        return self.stub.Subscribe(itertools.chain([request], later), **self.options)


@pytest.fixture(params=["at the leader", "through a relay"])
def client(request, switch):
    others = (url for url in switch.rig.cluster.api if url != switch.rig.leader)
    return Client(switch.controller(at=next(others) if request.param == "through a relay" else None))


def path_of(written: str) -> gnmi.Path:
    path = gnmi.Path()
    for step in filter(None, written.split("/")):
        name, _, key = step.rstrip("]").partition("[")
        path.elem.add(name=name, key=[key.split("=")] if key else None)
    return path


def shown(news: gnmi.Notification) -> list[tuple]:
    return [(each.path.elem[1].key["name"], each.val.string_val or each.val.uint_val) for each in news.update]


def code_of(call, *arguments, **keys) -> str:
    with pytest.raises(grpc.RpcError) as raised:
        list(call(*arguments, **keys))
    return raised.value.code().name


def replace_port_2_by_9(switch) -> None:
    ports = [{"port": port, "endpoint": RACKS[0], "vni": switch.rig.vni()} for port in (1, 9)]
    version = switch.rig.client.apply(switch.name, document(switch.vni, ports=ports)).version
    switch.rig.client.wait_until_live(switch.name, version)


def test_capabilities_name_the_model_the_encodings_and_the_version(client):
    found = client.stub.Capabilities(gnmi.CapabilityRequest(), **client.options)
    assert [model.name for model in found.supported_models] == ["openconfig-interfaces"]
    assert found.gNMI_version == gnmi.DESCRIPTOR.GetOptions().Extensions[gnmi.gnmi_service]
    for encoding in found.supported_encodings:
        assert shown(*client.get(STATUSES, encoding=encoding)) == BOTH_UP
    assert gnmi.JSON in found.supported_encodings


def test_wildcards_match_and_each_path_has_its_own_notification(client):
    expected = {
        "interfaces/*/state/oper-status": BOTH_UP,
        "interfaces/interface[name=*]/*/oper-status": BOTH_UP,
        "openconfig-interfaces:interfaces/.../oper-status": BOTH_UP,
        ".../ifindex": [("port1", 1), ("port2", 2)],
        "*/*[name=port2]/...": [("port2", "port2"), ("port2", 2), ("port2", "UP")],
        "interfaces/interface[name=port1]/state/ifindex": [("port1", 1)],
    }
    assert list(map(shown, client.get(*expected))) == list(expected.values())
    *updates, last = client.subscribe(*({"path": path_of(each)} for each in expected), mode="ONCE")
    assert [shown(each.update) for each in updates] == list(expected.values()) and last.sync_response


def test_a_prefix_is_joined_to_each_path_and_its_target_is_repeated(client):
    prefix = gnmi.Path(target="leaf", elem=path_of("interfaces/interface[name=port2]").elem)
    (news,) = client.get("state/ifindex", prefix=prefix)
    assert (news.prefix.target, shown(news)) == ("leaf", [("port2", 2)])


def test_what_cannot_be_answered_is_an_error(client):
    assert code_of(client.get, "interfaces/interface[name=port3]") == "NOT_FOUND"
    assert code_of(client.get, STATUSES, type="CONFIG") == "NOT_FOUND"
    for unknown in ("system", f"{STATUSES}/below", "interfaces[name=port1]", "interfaces/interface[id=1]"):
        assert code_of(client.get, STATUSES, unknown) == "UNIMPLEMENTED"
        assert code_of(client.subscribe, {"path": path_of(unknown)}) == "UNIMPLEMENTED"
    assert code_of(client.get, STATUSES, encoding="ASCII") == "UNIMPLEMENTED"
    assert code_of(client.get, *[STATUSES] * 1025) == "RESOURCE_EXHAUSTED"
    assert code_of(client.subscribe) == "INVALID_ARGUMENT"
    assert code_of(client.subscribe, {"mode": "SAMPLE", "sample_interval": 1000}) == "INVALID_ARGUMENT"


@pytest.mark.parametrize(
    "how",
    [
        {"mode": "SAMPLE", "sample_interval": 100 * MILLISECOND_NS},
        {"mode": "SAMPLE", "suppress_redundant": True, "heartbeat_interval": 100 * MILLISECOND_NS},
        {"mode": "ON_CHANGE", "heartbeat_interval": 100 * MILLISECOND_NS},
    ],
)
def test_values_are_sent_again_at_their_interval(client, how):
    responses = client.subscribe({"path": path_of(STATUSES), **how}, {"path": path_of(".../ifindex")})
    first, _, synchronised, *samples = itertools.islice(responses, 8)
    assert synchronised.sync_response and [shown(each.update) for each in samples] == [BOTH_UP] * 5
    assert samples[-1].update.timestamp - first.update.timestamp >= 490 * MILLISECOND_NS


@pytest.mark.parametrize("how", [{}, {"mode": "SAMPLE", "suppress_redundant": True}])
def test_a_subscriber_is_told_only_of_the_ports_that_an_edit_adds_and_removes(switch, client, how):
    responses = client.subscribe({"path": path_of(STATUSES), **how}, updates_only=True)
    assert next(responses).sync_response
    replace_port_2_by_9(switch)
    down, gone, up = (next(responses).update for _ in range(3))
    assert (shown(down), shown(up)) == ([("port2", "DOWN")], [("port9", "UP")])
    assert list(gone.delete) == [down.update[0].path]


def test_a_subscriber_that_polls_is_sent_the_values_each_time(client):
    polls = queue.SimpleQueue()
    responses = client.subscribe({"path": path_of(STATUSES)}, mode="POLL", later=iter(polls.get, None))
    for following in (gnmi.SubscribeRequest(poll={}), None):
        assert shown(next(responses).update) == BOTH_UP and next(responses).sync_response
        polls.put(following)
    assert not list(responses)


@pytest.mark.parametrize("updates_only", [False, True])
def test_a_subscriber_is_told_of_the_ports_that_changed_between_two_leaders(tmp_path, updates_only):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        switch, relays = deployed(rig, stack), []
        address = stack.enter_context(connected(tmp_path, switch.name, on_started=relays.append))
        stack.callback(relays[0].send_signal, signal.SIGCONT)
        client = Client(stack.enter_context(Controller(address)))
        responses = client.subscribe({"path": path_of(STATUSES)}, updates_only=updates_only)
        assert updates_only or shown(next(responses).update) == BOTH_UP
        assert next(responses).sync_response
        relays[0].send_signal(signal.SIGSTOP)
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        replace_port_2_by_9(switch)
        relays[0].send_signal(signal.SIGCONT)
        down, gone, up = (next(responses).update for _ in range(3))
        assert (shown(down), shown(up)) == ([("port2", "DOWN")], [("port9", "UP")])
        assert list(gone.delete) == [down.update[0].path]


async def test_finsy_reads_capabilities_and_samples_a_wildcard(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        address = stack.enter_context(connected(tmp_path, deployed(rig, stack).name))
        async with asyncio.timeout(60), finsy.GNMIClient(address) as client:
            assert (await client.capabilities()).gNMI_version
            subscription = client.subscribe()
            path = finsy.GNMIPath("interfaces/interface[name=*]/state/oper-status")
            subscription.sample(path, sample_interval=100 * MILLISECOND_NS)
            assert [each.value async for each in subscription.synchronize()] == ["UP", "UP"]
            updates = subscription.updates()
            assert [(await anext(updates)).path["name"] for _ in range(4)] == ["port1", "port2"] * 2
            subscription.cancel()


@pytest.mark.parametrize("compression", [grpc.Compression.Gzip, grpc.Compression.Deflate])
def test_a_controller_may_compress_every_call(switch, compression):
    """Each message is long and dull, since gRPC sends one as it is unless compression shortens it."""
    for at in switch.rig.cluster.api:
        with switch.controller(at=at) as controller:
            controller.options["compression"] = compression
            controller.bid(10)
            row = exact("hosts", switch.rig.cluster.api.index(at), action("forward", 2), metadata=bytes(1000))
            assert controller.write((INSERT, row)) == ["OK"]
            assert (
                controller.read(*[p4r.TableEntry(table_id=row.table_id, match=row.match)] * 50) == [row] * 50
            )
            controller.send(packet=packet_out(2, frame(7) + bytes(1000)))
            assert switch.delivered() == frame(7) + bytes(1000)
            assert len(Client(controller).get(*[STATUSES] * 50)) == 50
            too_long = p4r.WriteRequest(device_id=1, role="x" * calls.LARGEST_MESSAGE_BYTES)
            assert code_of(controller.stub.Write, too_long, **controller.options) == "RESOURCE_EXHAUSTED"


def test_a_switch_answers_a_compressed_read(switch):
    host = switch.rig.client.switch(switch.rig.client.deployment(switch.name).hosts[0])
    with Controller(host.p4runtime, device_id=host.device_id) as controller:
        plain = controller.read(*[p4r.TableEntry()] * 50)
        controller.options["compression"] = grpc.Compression.Gzip
        assert controller.read(*[p4r.TableEntry()] * 50) == plain


async def test_each_poll_finds_the_ports_afresh(monkeypatch):
    async def note_once(ports: subscriptions.PortNumbers) -> None:
        ports.note(frozenset(present))
        await asyncio.Event().wait()

    async def poll_after_an_edit(_call) -> bytes | None:
        present.add(len(present) + 1)
        return gnmi.SubscribeRequest(poll={}).SerializeToString() if len(present) == 2 else None

    present, asked = {1}, {"mode": "POLL", "subscription": [{"path": path_of(STATUSES)}]}
    request = gnmi.SubscribeRequest(subscribe=asked).SerializeToString()
    monkeypatch.setattr(calls, "receive_request", AsyncMock(return_value=request))
    monkeypatch.setattr(calls, "receive", poll_after_an_edit)
    monkeypatch.setattr(calls, "send", send := AsyncMock())
    await subscriptions.serve(None, note_once)
    assert shown(send.call_args_list[-2].args[1].update) == BOTH_UP
