"""Which deployments are told to send less, for what they have waiting for one link."""

from collections import Counter

import pytest

from tasuki.emulator.datapath import Rate
from tasuki.emulator.node.capacity import DEEP_QUEUE_S, FULL_BYTES, Backlog, capacity_of
from tasuki.emulator.node.policing import LONG_OVERLOAD_S, Limit, Policer
from tasuki.forwarding import LinkOutbox, PacketBatch
from tasuki.forwarding.packets import ORIGIN_BYTES
from tasuki.wire.overload import NoticeSeverity

CAPACITY = capacity_of(8, 1)
TENTH_OF_A_SECOND = PacketBatch(bytes(100_000), bytes(ORIGIN_BYTES))


def worst_complaints(outbox, tenths, *, arriving):
    """Runs the link, while `arriving` pieces arrive for each that it takes.

    Gives the longest of each kind.
    """
    backlog, worst = Backlog(), {}
    for tenth in range(tenths):
        for _ in range(round(arriving * (tenth + 1)) - round(arriving * tenth)):
            outbox.put("large", TENTH_OF_A_SECOND)
        outbox.take(1)
        for deployment, severity, stood_s in backlog.look(outbox.sizes_bytes(), CAPACITY, tenth / 10):
            worst[deployment, severity] = max(stood_s, worst.get((deployment, severity), 0))
    return worst


def queue_of(seconds):
    outbox = LinkOutbox()
    for _ in range(round(seconds * 10)):
        outbox.put("large", TENTH_OF_A_SECOND)
    return outbox


def test_a_queue_that_drains_limits_only_excess_however_deep_it_is():
    assert worst_complaints(queue_of(10 * DEEP_QUEUE_S), 3000, arriving=0.9).keys() == {
        ("large", NoticeSeverity.EXCESS)
    }


def test_a_queue_that_goes_on_growing_limits_its_deployment():
    assert (
        worst_complaints(LinkOutbox(), 200, arriving=1.5)["large", NoticeSeverity.STANDING] > LONG_OVERLOAD_S
    )


@pytest.mark.parametrize("times_the_link", [1.5, 4, 8])
def test_the_queue_of_a_lasting_overload_is_worked_off_and_the_link_stays_full(times_the_link):
    """A drain waits for all that is queued. A piece is 25 packets, and the link takes 100 a second."""
    capacity, piece = capacity_of(20, 1), PacketBatch(bytes(25_000), TENTH_OF_A_SECOND.origins)
    outbox, backlog, policer = LinkOutbox(), Backlog(), Policer("large", Rate(1, 1), Rate(1, 1))
    limit, offered_pps, owed_pieces, carried = policer.limits[0], 2500 * times_the_link, 0.0, 0
    for tenth in range(1800):
        limit.admitted_pps = min(offered_pps, limit.pps or offered_pps)
        limit.has_shed = limit.admitted_pps < offered_pps
        pieces, owed_pieces = divmod(owed_pieces + limit.admitted_pps / 250, 1)
        for _ in range(int(pieces)):
            outbox.put("large", piece)
        carried += len(outbox.take(capacity.bytes_per_s / 10))
        stood_s = {
            each.severity: each.stood_s for each in backlog.look(outbox.sizes_bytes(), capacity, tenth / 10)
        }
        excess_s = stood_s.get(NoticeSeverity.EXCESS, 0)
        policer.step(
            stood_s.get(NoticeSeverity.STANDING, 0), excess_s, is_full=NoticeSeverity.FULL in stood_s
        )
    assert outbox.size_bytes / capacity.bytes_per_s < 1.5 * DEEP_QUEUE_S
    assert carried == 18_000


def queue_behind_one_port(sent_pieces, released_pieces=lambda _: 0):
    """Runs a port and a link of 10 pieces a tenth. Gives the deepest queue, and how much was shed."""
    capacity, piece = capacity_of(20, 1), PacketBatch(bytes(25_000), TENTH_OF_A_SECOND.origins)
    policer = Policer("large", Rate(1e6, 1e6), Rate(1e9, 1e9), mtu_bytes=1500)
    outbox, backlog, limit, deepest_s, shed = LinkOutbox(), Backlog(), policer.limits[0], 0, 0
    for tenth in range(600):
        pieces = min(sent_pieces, round((limit.pps or 1e9) / 250))
        limit.admitted_pps, limit.has_shed, shed = (
            250 * pieces,
            pieces < sent_pieces,
            shed + sent_pieces - pieces,
        )
        for _ in range(pieces + released_pieces(tenth)):
            outbox.put("large", piece)
        outbox.take(capacity.bytes_per_s / 10)
        heard = Counter(
            {each.severity: each.stood_s for each in backlog.look(outbox.sizes_bytes(), capacity, tenth / 10)}
        )
        policer.step(
            heard[NoticeSeverity.STANDING],
            heard[NoticeSeverity.EXCESS],
            flood_bytes_per_s=heard[NoticeSeverity.FLOOD],
        )
        deepest_s = max(deepest_s, outbox.size_bytes / capacity.bytes_per_s)
    return deepest_s, shed


@pytest.mark.parametrize("times_the_link", [1.5, 2, 4, 8])
def test_one_large_flow_never_leaves_ten_seconds_of_queue_for_a_drain_to_wait_for(times_the_link):
    deepest_s, _ = queue_behind_one_port(round(10 * times_the_link))
    assert deepest_s < 10


def test_a_stalls_backlog_that_comes_faster_than_the_port_sends_costs_no_packet():
    deepest_s, shed = queue_behind_one_port(9, lambda tenth: 100 * (tenth < 20))
    assert (deepest_s > 3 * DEEP_QUEUE_S, shed) == (True, 0)


@pytest.mark.parametrize(("mb_per_s", "stopped_from_mb"), [(10, 227), (100, 160), (300, 135)])
def test_senders_are_stopped_the_sooner_the_faster_their_queue_grows(mb_per_s, stopped_from_mb):
    backlog = Backlog()
    for tenth in range(1, 1000):
        heard = backlog.look({"large": tenth * mb_per_s * 100_000}, capacity_of(1e4, 1), tenth / 10)
        if any(each.severity is NoticeSeverity.FULL for each in heard):
            break
    assert stopped_from_mb <= tenth * mb_per_s / 10 <= stopped_from_mb + mb_per_s / 10


def test_only_the_deployments_that_fill_a_links_memory_are_stopped():
    outbox = queue_of(FULL_BYTES / CAPACITY.bytes_per_s + 1)
    outbox.put("small", TENTH_OF_A_SECOND)
    assert [complaint[:2] for complaint in Backlog().look(outbox.sizes_bytes(), CAPACITY, 0)] == [
        ("large", NoticeSeverity.FULL)
    ]


def test_a_deployment_that_is_stopped_lets_in_little_more():
    policer = Policer("large", Rate(1, 1), Rate(1, 1), (Limit(admitted_pps=1e5), Limit(admitted_pps=1e5)))
    for _ in range(25):
        policer.step(0, is_full=True)
    assert all(limit.pps < 10 for limit in policer.limits)
