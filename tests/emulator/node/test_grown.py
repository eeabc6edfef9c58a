"""A packet that its program makes too large is answered, and those that fit are still carried."""

from scapy.layers.inet import ICMP, IP, TCP, IPerror, TCPerror
from scapy.layers.l2 import Ether

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.emulator.node.grown import MOST_REMEMBERED_FRAMES, RecentFrames
from tasuki.fabric import Port
from tasuki.forwarding import MayGrow
from tasuki.forwarding.packets import record
from tests.support.graphs import TENANT_MTU_BYTES, VNI, stateless
from tests.support.network import datagram
from tests.support.programs import samples
from tests.support.waiting import until

TUNNEL_BYTES = 200
WRAPPED, PLAIN = "02:00:00:00:00:02", "04:00:00:00:00:02"


def tunnel_segment(_binding, _cells):
    """Wraps the frames whose first byte is 2, and overwrites the start of every frame."""
    wrap = p4.If(p4.op("==", p4.Field("first", "byte"), 2), (p4.SetValid("outer"),))
    body = (wrap, p4.Assign(p4.Field("first", "byte"), p4.Const(6)), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    standard = samples.program().headers[p4.STANDARD_METADATA]
    headers = (standard, samples.header("first", byte=8), samples.header("outer", bytes=8 * TUNNEL_BYTES))
    program = p4.Program(
        headers={header.name: header for header in headers},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("first"),))}),
        ingress=samples.pipeline(samples.step("all", *body)),
        egress=p4.Pipeline(),
        deparser=("outer", "first"),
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


def remembering(frames):
    recent = RecentFrames()
    for frame in frames:
        recent.remember(MayGrow(Port(1, "west", VNI), record(0, frame), 1))
    return recent


def test_frames_that_end_alike_each_have_their_turn():
    frames = [bytes([number]) + bytes(99) for number in (1, 2, 3)]
    recent = remembering(frames)
    assert {recent.original_of(b"rewritten" + bytes(99)) for _ in frames} == set(frames)
    assert recent.original_of(b"another endpoint's") is None


def test_only_so_many_frames_are_remembered():
    frames = [number.to_bytes(4) * 25 for number in range(MOST_REMEMBERED_FRAMES + 1)]
    recent = remembering(frames)
    assert [recent.original_of(frame) for frame in frames[:2]] == [None, frames[1]]
