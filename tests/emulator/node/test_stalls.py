"""What a stall leaves in a queue is worked off, and costs no packet within demand. An overload is shed."""

import time

import pytest

from tasuki.emulator.node.capacity import Backlog, LinkState, capacity_of
from tasuki.emulator.node.overload import Overload
from tasuki.emulator.node.policing import LONG_OVERLOAD_S
from tasuki.emulator.node.trend import LaneBacklogs
from tasuki.forwarding import LinkOutbox
from tasuki.wire.overload import NoticeSeverity, notice_socket, take_notices
from tests.emulator.node.rig import Packet, directory_of
from tests.emulator.node.test_backlog import CAPACITY, TENTH_OF_A_SECOND, queue_of
from tests.support.graphs import VNI, square, stateless
from tests.support.waiting import until

MB = 1_000_000


def queue_over_time(load, stalls=()):
    """Yields the time, size and bytes served of a queue that is served at 1 MB/s, until that is empty."""
    size_bytes = served_bytes = 0
    for tenth in range(1, 600):
        size_bytes += round(load * MB / 10)
        if not any(start_s <= tenth / 10 < end_s for start_s, end_s in stalls):
            size_bytes, served_bytes = size_bytes - MB // 10, served_bytes + MB // 10
            if size_bytes <= 0:
                return
            yield tenth / 10, size_bytes, served_bytes


def shed_from_s_by_its_reader(queue):
    overload = Overload("a")
    for now, *sizes in queue:
        if overload.judge_links(lambda sizes=sizes: {"b": sizes}, now, now) >= LONG_OVERLOAD_S:
            return now
    return None


def shed_from_s_by_its_sender(queue):
    backlog, outbox = Backlog(), LinkOutbox()
    for now, size_bytes, served_bytes in queue:
        while outbox.packet_bytes < size_bytes:
            outbox.put("tenant", TENTH_OF_A_SECOND)
        outbox.take(outbox.packet_bytes - size_bytes)
        link = LinkState(served_bytes, is_socket_full=True)
        if any(
            each.severity is NoticeSeverity.STANDING
            for each in backlog.look(outbox.sizes_bytes(), capacity_of(1e4, 1), now, link)
        ):
            return now
    return None


def shed_from_s_while_deferred(queue):
    class Machine:
        size_bytes = 0

        def deferred_bytes(self):
            return {"tenant": self.size_bytes}

        def routes_of(self, _deployment):
            return [stateless(1)["a"]]

    directory, overload, machine = directory_of(square(), one_machine=True), Overload("a"), Machine()
    with notice_socket(directory, "west") as notices:
        for now, machine.size_bytes, _ in queue:
            overload.report_deferred(directory, machine, now)
            if (
                take_notices(directory, notices).stood_s.get(("tenant", NoticeSeverity.STANDING), 0)
                >= LONG_OVERLOAD_S
            ):
                return now
    return None


def shed_from_s_at_its_rack(queue):
    backlogs = LaneBacklogs()
    return next((now for now, *sizes in queue if backlogs.overloaded([(VNI, 0, *sizes)], now)), None)


BY_LINKS = shed_from_s_by_its_reader, shed_from_s_by_its_sender, shed_from_s_at_its_rack
ANYWHERE = (*BY_LINKS, shed_from_s_while_deferred)


@pytest.mark.parametrize("shed_from_s", ANYWHERE)
@pytest.mark.parametrize("stalls", [[(0, 3)], [(0, 6)], [(0, 1), (1.2, 6)], [(0, 2), (3, 5), (7, 8)]])
def test_a_queue_that_stalls_have_left_sheds_no_demand_while_it_is_worked_off(shed_from_s, stalls):
    assert shed_from_s(queue_over_time(0.7, stalls)) is None


@pytest.mark.parametrize("shed_from_s", BY_LINKS)
def test_a_slight_overload_sheds_no_demand_until_its_queue_is_deep(shed_from_s):
    assert 19 < shed_from_s(queue_over_time(1.1)) < 22


@pytest.mark.parametrize("shed_from_s", ANYWHERE)
@pytest.mark.parametrize(("load", "stalls"), [(2, []), (10, []), (1, [(0, 3)])])
def test_a_deep_queue_that_is_not_worked_off_is_shed(shed_from_s, load, stalls):
    began_s = stalls[0][1] if stalls else 0
    assert shed_from_s(queue_over_time(load, stalls)) - began_s < LONG_OVERLOAD_S + 0.6


def test_a_deep_queue_is_shed_though_its_full_socket_is_refilled_only_now_and_then():
    queue = [(tenth / 10, 4 * MB - tenth % 30 * MB // 10, tenth * MB // 10) for tenth in range(1, 200)]
    assert shed_from_s_by_its_reader(queue) < 14


def test_an_endpoints_own_stall_is_not_time_in_which_it_could_not_keep_up():
    overload = Overload("west")
    assert max(overload.judge_intake("tenant", now, now) for now in (0.1, 0.2, 5, 5.1)) < 1
    assert max(overload.judge_intake("tenant", tenth / 10, tenth / 10) for tenth in range(52, 95)) > 4


def test_a_queue_behind_a_snapshot_that_the_link_is_paying_off_is_draining():
    """One snapshot of 8 s has just left. Another waits, and packets join it at a tenth of the link's rate."""
    backlog, outbox = Backlog(), queue_of(8)
    for second in range(8):
        outbox.put("large", TENTH_OF_A_SECOND)
        link = LinkState(debt_bytes=(8 - second) * CAPACITY.bytes_per_s)
        assert {each.severity for each in backlog.look(outbox.sizes_bytes(), CAPACITY, second, link)} <= {
            NoticeSeverity.EXCESS
        }


async def test_an_endpoint_that_runs_late_sheds_nothing_that_came_within_its_limit(start_rig):
    rig, pps = await start_rig(), 100
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    with rig.stopped("west"):
        hosts = rig.nodes["west"]._hosts
        hosts._policers[VNI].limits[0].pps = 2 * pps
        hosts._set_policer(VNI)
        for number in range(pps // 2):
            rig.send(Packet(0, number).frame())
            time.sleep(1 / pps)  # noqa: ASYNC251
    await until(lambda: rig.counts()["delivered"] + rig.counts()["fabric_overload"] == rig.sent)
    assert not rig.counts()["fabric_overload"]


async def test_a_node_knows_how_much_of_a_link_it_has_read_and_how_much_waits(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    node, frame = rig.nodes["a"], Packet(0, 0).frame(1000)
    with rig.stopped("a"):
        _, before_bytes = node._links.backlogs()["west"]
        rig.send(frame)
        await until(lambda: node._links.backlogs()["west"][0] > len(frame))
    await rig.all_delivered()
    with rig.stopped("a"):
        assert node._links.backlogs()["west"][1] > before_bytes + len(frame)
