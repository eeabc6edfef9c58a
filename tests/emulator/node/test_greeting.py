"""A neighbour on another machine is not fenced while that machine, or the network to it, is only busy."""

import asyncio
import contextlib
import subprocess

import pytest

from tasuki.wire.process_probe import ProcessState
from tests.support.graphs import stateless
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.process_probes import process_probe_of
from tests.support.waiting import until

FENCE_S = 1.5


@pytest.fixture
async def rig(start_rig):
    started = await start_rig(fence_s=FENCE_S, one_machine=False)
    await started.flip(stateless(1, deliver_to=started.deliver_to))
    return started


async def expect_no_fence_while_b_reads_no_session(rig):
    with rig.stopped("b"):
        rig.nodes["a"].probe(frozenset({"b"}))
        await rig.traffic(8)
        await asyncio.sleep(2.5 * FENCE_S)
    assert not any(progress.cut for progress in rig.progress(1).values())
    await rig.all_delivered()


@contextlib.contextmanager
def b_seen_asleep(rig):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as sleeper, process_probe_of(rig.directory) as pids:
        pids["b"] = sleeper.pid
        yield


def leave_connections_to_the_kernel_of_b(rig):
    for sock in rig.nodes["b"]._links._listener._sockets:
        asyncio.get_running_loop().remove_reader(sock)


async def test_a_session_that_stalls_while_every_datagram_is_answered_is_not_fenced(rig):
    """TCP waits to send a lost segment again, so the neighbour has nothing to read, and sleeps."""
    with b_seen_asleep(rig):
        await expect_no_fence_while_b_reads_no_session(rig)


async def test_a_neighbour_is_not_fenced_while_only_its_kernel_has_time_to_answer(rig):
    leave_connections_to_the_kernel_of_b(rig)
    await expect_no_fence_while_b_reads_no_session(rig)


async def test_a_neighbour_that_hangs_asleep_is_not_taken_for_busy(rig):
    leave_connections_to_the_kernel_of_b(rig)
    links = rig.nodes["a"]._links
    link = links.by_neighbour["b"]
    with b_seen_asleep(rig), rig.stopped("b"):
        rig.nodes["a"].probe(frozenset({"b"}))
        await until(lambda: link in links._greetings and links._greetings[link].has_reached_the_kernel)
        await until(lambda: link.session and not links._is_only_busy(link, ProcessState.UNKNOWN))


@known_issue("A session that stalls is taken for a full network, and gets eight fence times.")
async def test_packets_take_their_backup_in_the_usual_time_if_only_their_session_stalls(rig):
    with b_seen_asleep(rig), rig.stopped("b"):
        rig.nodes["a"].probe(frozenset({"b"}))
        await rig.traffic(8)
        arrival = asyncio.ensure_future(rig.all_delivered())
        in_time, _ = await asyncio.wait([arrival], timeout=1.5 * FENCE_S)
    await arrival
    expect_once_mended(bool(in_time))
