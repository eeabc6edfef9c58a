"""A packet that its program makes too large is answered, and those that fit are still carried."""

import asyncio
from dataclasses import replace

import pytest
from scapy.layers.inet import ICMP, IP, TCP, IPerror, TCPerror
from scapy.layers.l2 import Ether

from tasuki import p4
from tasuki.emulator.engine import Segment, fingerprint
from tasuki.emulator.node.grown import MOST_REMEMBERED_FRAMES, GrownFrames
from tasuki.forwarding import Binding, Deliver, Forward, Ingress, NextHop, Resume, Run
from tasuki.forwarding.packets import record
from tests.emulator.node.test_hosts import socket_keeper_apart
from tests.support.graphs import TENANT_MTU_BYTES, VNI, Graph, stateless
from tests.support.network import datagram
from tests.support.programs import samples
from tests.support.waiting import until

TUNNEL_BYTES = 200
WRAPPED, PLAIN = "02:00:00:00:00:02", "04:00:00:00:00:02"


def tunnel_segment(_binding, _cells):
    """Wraps the frames whose first byte is 2, and overwrites the start of every frame."""
    wrap = p4.If(p4.op("==", p4.Field("first", "byte"), 2), (p4.SetValid("outer"),))
    body = (wrap, p4.Assign(p4.Field("first", "byte"), p4.Const(6)), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    return segment_of(body, samples.header("first", byte=8))


def segment_of(body, parsed):
    standard = samples.program().headers[p4.STANDARD_METADATA]
    headers = (standard, parsed, samples.header("outer", bytes=8 * TUNNEL_BYTES))
    program = p4.Program(
        headers={header.name: header for header in headers},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract(parsed.name),))}),
        ingress=samples.pipeline(samples.step("all", *body)),
        egress=p4.ControlFlow(),
        deparser=("outer", parsed.name),
    )
    segment = Segment(program)
    return segment.bind(segment.load_bank(p4.Entries()))


def frame_to(mac, port, size_bytes):
    headers = Ether(src="02:00:00:00:00:01", dst=mac) / IP(src="10.0.0.1", dst="10.0.0.2") / TCP(sport=port)
    return bytes(headers).ljust(size_bytes, b"\0")


async def test_only_the_sender_of_a_packet_that_grew_is_answered_and_with_an_mtu_that_passes(start_rig):
    rig = await start_rig(segments=tunnel_segment)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to, growth_bytes=TUNNEL_BYTES))
    for mac, port in [(PLAIN, 4), (WRAPPED, 5), (PLAIN, 6)]:
        rig.send(frame_to(mac, port, TENANT_MTU_BYTES))
    await until(lambda: len(rig.received) == 3)
    (answer,) = (Ether(each[8:]) for each in rig.received if each.startswith(datagram(VNI, b"")))
    assert (answer.src, answer[IPerror].src, answer[TCPerror].sport) == (WRAPPED, "10.0.0.1", 5)
    assert answer[ICMP].nexthopmtu == TENANT_MTU_BYTES - TUNNEL_BYTES - 14
    rig.send(frame_to(WRAPPED, 5, answer[ICMP].nexthopmtu + 14))
    await until(lambda: rig.counts() == {"entered": 4, "delivered": 3, "too_big": 1})


def hiding_segment(_binding, _cells):
    """Overwrites the source port, but for its last bit, as a NAT might. It passes frames on by port 0."""
    port = p4.Field("front", "port")
    body = (p4.Assign(port, p4.op("&", port, 1)), p4.Assign(p4.EGRESS_SPEC, p4.Const(0)))
    return segment_of(body, samples.header("front", before=8 * 34, port=16))


def wrapping_segment(_binding, _cells):
    """Wraps the frames whose source port is 1, and clears that."""
    port = p4.Field("front", "port")
    wrap = p4.If(p4.op("==", port, 1), (p4.SetValid("outer"),))
    body = (wrap, p4.Assign(port, p4.Const(0)), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    return segment_of(body, samples.header("front", before=8 * 34, port=16))


def two_segments(binding, cells):
    return (hiding_segment if binding.segment == "first" else wrapping_segment)(binding, cells)


def from_two_ports(**options):
    """Each port's frames run the first segment on a switch of their own, and meet at the second, on b."""
    graph = Graph(1, growth_bytes=TUNNEL_BYTES, **options)
    out = graph.add("d", Forward(), {0: (graph.add("east", Deliver(2)),)})
    second = graph.add("b", Run(1), {2: (out,)})
    for port, endpoint, switch in [(1, "west", "a"), (2, "east", "d")]:
        first = graph.add(switch, Run(0, port), {0: (second,)})
        graph.add(endpoint, Ingress(port, (1.0,)), {0: (first,)})
    bindings = {0: Binding("first", "bank1", ()), 1: Binding("second", "bank1", ())}
    return {node: replace(routes, bindings=bindings) for node, routes in graph.routes().items()}


def answers(rig):
    """The VNI and the quoted source port of each."""
    frames = ((int.from_bytes(each[4:7]), Ether(each[8:])) for each in rig.received)
    return sorted((vni, frame[TCPerror].sport) for vni, frame in frames if TCPerror in frame)


async def test_just_the_frames_that_grew_are_answered_though_the_program_hid_what_set_them_apart(start_rig):
    rig = await start_rig(segments=two_segments)
    await rig.flip(from_two_ports(deliver_to=rig.deliver_to))
    east = rig.directory.nodes["east"].vxlan
    with rig.stopped("b"):  # Every frame is remembered before the first report.
        for port in range(1000, 1020):
            rig.send(frame_to(PLAIN, port, TENANT_MTU_BYTES))
            fitting = frame_to(PLAIN, 2 * port, TENANT_MTU_BYTES)
            rig.host.sendto(datagram(VNI + 1, fitting), (east.host, east.port))
        await until(lambda: rig.counts()["entered"] == 40)
    await until(lambda: len(rig.received) >= 40)
    assert answers(rig) == [(VNI, port) for port in range(1001, 1020, 2)]


async def test_a_frame_that_grows_is_answered_though_its_rack_has_restarted_since_it_entered(start_rig):
    rig = await start_rig(segments=tunnel_segment, elsewhere={"west"})
    with socket_keeper_apart(rig.directory.nodes["west"].process_probe):
        west = await rig.start_late("west")
        await rig.flip(stateless(1, deliver_to=rig.deliver_to, growth_bytes=TUNNEL_BYTES))
        asyncio.get_running_loop().remove_reader(west._hosts._notices)  # The report comes too late for it.
        rig.send(frame_to(WRAPPED, 5, TENANT_MTU_BYTES))
        await until(lambda: rig.counts()["too_big"])
        await west.leave()
        rig.kill("west")
        await rig.missed("west")
        await rig.start_late("west")
        await rig.flip(stateless(2, deliver_to=rig.deliver_to, growth_bytes=TUNNEL_BYTES))
        await until(lambda: rig.received)
    assert answers(rig) == [(VNI, 5)]
    assert Ether(rig.received[0][8:])[ICMP].nexthopmtu == TENANT_MTU_BYTES - TUNNEL_BYTES - 14


@pytest.mark.xfail(reason="Only its process had the frame to quote.", raises=AssertionError, strict=True)
async def test_a_frame_that_grows_is_answered_though_its_rack_has_crashed(start_rig):
    rig = await start_rig(segments=tunnel_segment, elsewhere={"west"})
    with socket_keeper_apart(rig.directory.nodes["west"].process_probe):
        west = await rig.start_late("west")
        await rig.flip(stateless(1, deliver_to=rig.deliver_to, growth_bytes=TUNNEL_BYTES))
        asyncio.get_running_loop().remove_reader(west._hosts._notices)  # The report comes too late for it.
        rig.send(frame_to(WRAPPED, 5, TENANT_MTU_BYTES))
        await until(lambda: rig.counts()["too_big"])
        rig.kill("west")
        # Routes that were bound on the dying sessions would never be ready, and no leader lays them again.
        await until(lambda: all("west" in rig.progress(1)[switch].cut for switch in "ac"))
        await rig.start_late("west")
        await rig.flip(stateless(2, deliver_to=rig.deliver_to, growth_bytes=TUNNEL_BYTES))
        rig.send(frame_to(WRAPPED, 6, TENANT_MTU_BYTES))
        await until(lambda: (VNI, 6) in answers(rig))
    assert answers(rig) == [(VNI, 5), (VNI, 6)]


def growing_on_a(generation, *, by, **options):
    """Its second port leads elsewhere, so the rack goes on sending to it when the first has no hop."""
    graph = Graph(generation, growth_bytes=TUNNEL_BYTES, **options)
    deliver = graph.add("east", Deliver(2))
    groups = {port: (graph.add(node, Forward(), {0: (deliver,)}),) for port, node in ((2, by), (3, "d"))}
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Run(0, 1), groups),)})
    return graph


async def test_a_frame_that_is_buffered_once_it_has_grown_is_answered(start_rig):
    rig = await start_rig(segments=tunnel_segment)
    await rig.flip(growing_on_a(1, by="b", deliver_to=rig.deliver_to).routes())
    rig.kill("b")
    rig.send(frame_to(PLAIN, 4, TENANT_MTU_BYTES))
    await until(lambda: rig.progress(1)["a"].buffered)
    rig.send(frame_to(WRAPPED, 5, TENANT_MTU_BYTES))
    await until(lambda: rig.progress(1)["a"].admitted["west"] == 2)
    graph = growing_on_a(2, by="d", deliver_to=rig.deliver_to)
    graph.add("a", Resume(1, 0, 2), {0: (NextHop("d", 0),)})
    await rig.flip(graph.routes())
    await until(lambda: len(rig.received) == 2)
    assert answers(rig) == [(VNI, 5)]


def remembering(frames):
    memory = GrownFrames(lambda frame: (fingerprint(frame), frame))
    for frame in frames:
        memory.remember(record(0, frame), 1)
    return memory


def test_a_frame_is_found_as_often_as_it_was_sent():
    memory = remembering([b"twice", b"once", b"twice"])
    assert [memory.take(fingerprint(b"twice")) for _ in range(3)] == [b"twice", b"twice", None]


def test_the_number_of_remembered_frames_is_bounded():
    frames = [number.to_bytes(4) * 25 for number in range(MOST_REMEMBERED_FRAMES + 1)]
    memory = remembering(frames)
    assert [memory.take(fingerprint(frame)) for frame in frames[:2]] == [None, frames[1]]
