"""A segment reads the queue of the link that a packet came by, or of the one that it leaves by."""

import asyncio

import pytest

from tasuki.emulator.engine import Segment
from tasuki.forwarding import Deliver, Forward, Ingress, Run
from tests.support import externs
from tests.support.graphs import Graph, square
from tests.support.waiting import until

MBPS, PACKET_BYTES = 0.08, 100
PACKET_US = 8 * PACKET_BYTES / MBPS


def reading_segment(_binding, _cells):
    program, entries = externs.load({})
    segment = Segment(program)
    return segment.bind(segment.load_bank(entries))


def routes(runs_on: str, deliver_to: str):
    """The one link with a speed is from a to b."""
    graph = Graph(1, deliver_to=deliver_to)
    hop = graph.add("east", Deliver(2))
    for node in "ba":
        hop = (
            graph.add(node, Run(0, 1), {2: (hop,)})
            if node == runs_on
            else graph.add(node, Forward(), {0: (hop,)})
        )
    graph.add("west", Ingress(1, (1.0,)), {0: (hop,)})
    return graph.routes()


@pytest.mark.parametrize("runs_on", ["a", "b"])
async def test_a_burst_stands_in_the_queue_for_as_long_as_the_link_would_take_to_send_it(start_rig, runs_on):
    rig = await start_rig(square(mbps=MBPS), segments=reading_segment)
    await rig.flip(routes(runs_on, rig.deliver_to))
    clock = asyncio.get_running_loop().time

    async def last_of(count: int) -> externs.Findings:
        for _ in range(count):
            rig.send(externs.frame().ljust(PACKET_BYTES - 2))
        await until(lambda: len(rig.received) == rig.sent)
        return externs.findings_in(rig.received[-1][8:])

    assert (await last_of(1)).depth == 0
    started_s = clock()
    await last_of(80)
    found = await last_of(1)
    drained = (clock() - started_s) * 1e6 / PACKET_US
    assert 79 - drained <= found.depth <= 83
    assert found.delay_us == pytest.approx(found.depth * PACKET_US, abs=PACKET_US)

    await asyncio.sleep(1)
    assert (await last_of(1))[-2:] == (0, 0)
