"""A dropped packet is followed back, by digests, to the frame that entered."""

from tasuki.forwarding.entries import RouteEntry, Run
from tasuki.forwarding.packets import SAMPLE_ARRIVAL, SAMPLE_DROP, record
from tasuki.forwarding.sampling import FIRST_SEGMENT_BYTES, DroppedPacket, Sampler, dropped_packets
from tests.forwarding.test_machine import Scene
from tests.support.graphs import VNI, stateless
from tests.support.network import datagram, frame

FIRST, SECOND = RouteEntry(Run(0, in_port=7), {0: ()}, ()), RouteEntry(Run(1), {2: ()}, ())


def sampled(entry, *packets):
    sampler = Sampler()
    for arrived, port, left in packets:
        sampler.note(1, entry, SAMPLE_ARRIVAL, arrived)
        sampler.note(1, entry, port, left)
    return sampler


def test_a_dropped_packet_is_reported_only_if_every_segment_on_its_way_sampled_it():
    first = sampled(FIRST, (b"good", 0, b"g"), (b"bad", 0, b"b"), (b"lost", 0, b"lost"))
    second = sampled(
        SECOND,
        (b"unseen", SAMPLE_DROP, b""),
        (b"b", SAMPLE_DROP, b""),
        (b"g", 2, b"g"),
        (b"lost", 9, b"lost"),
    )
    assert list(dropped_packets({"a": first.runs, "b": second.runs})) == [
        DroppedPacket(1, 7, b"bad", "program", "b"),
        DroppedPacket(1, 7, b"lost", "no_such_port", "b"),
    ]


def test_later_segments_go_on_sampling_after_the_first_is_full():
    packet = bytes(FIRST_SEGMENT_BYTES), SAMPLE_DROP, b""
    assert sampled(FIRST, packet).is_full
    assert not sampled(SECOND, packet).is_full


def test_a_sample_ends_within_the_batch_that_fills_it():
    scene, packets = Scene(stateless(1)), 20_000
    scene.nodes["a"].sample("tenant", goes_on=True)
    scene.nodes["west"].enter(record(0, datagram(VNI, frame(0, 0))) * packets)
    scene.pump("west")
    batch = b"".join(each.records for each in scene.queues["west", "a"])
    scene.nodes["a"].receive_packets("west", batch)
    runs = scene.nodes["a"].sample("tenant", goes_on=False)
    assert 0 < len(runs) < packets / 2
    assert all(run.outputs for run in runs)
