"""What a node has finished with is given back, with no help from a full collection."""

import gc
import itertools
import sys

import pytest
from h2.connection import H2Connection

from tasuki import p4
from tasuki.emulator.engine import Runner
from tasuki.forwarding import Phase, Pipeline
from tests.control.domain.rig import (
    BLOBS,
    NODES,
    Hosts,
    Leader,
    bank,
    line_routes,
    nodes_in_this_process,
    segment,
)

WINDOW = 10
WARM_UP = 400
"""A connection remembers its last 256 calls, and the small ids of its first 128 take no memory."""


@pytest.fixture
async def rig():
    """The nodes are in this process, where their objects can be counted."""
    async with nodes_in_this_process() as running:
        yield running


@pytest.fixture
def no_collections():
    thresholds = gc.get_threshold()
    gc.collect()
    gc.set_threshold(0)
    yield
    gc.set_threshold(*thresholds)


def existing(kind):
    return sum(type(each) is kind for each in gc.get_objects())


async def flip(leader: Leader, hosts: Hosts, generation: int):
    """To a new bank, with one packet through it. The test itself keeps nothing of the last one."""
    for node, routes in line_routes(generation, bank(generation), hosts.address).items():
        earlier = leader.configs[node].routes if node in leader.configs else ()
        leader.send(node, routes=(*earlier, routes))
    await leader.reach(generation, Phase.READY)
    for node in NODES:
        leader.send(node, commits={"marker": (generation,)})
    await leader.reach(generation, Phase.AWAKE)
    assert await hosts.pass_through() == [generation]
    for node in NODES:
        await leader.configure(node, routes=leader.configs[node].routes[-1:])
        del leader.history[node][:-1]
    del BLOBS[bank(generation)], leader.fetched[:], hosts.marks[:]


async def test_nodes_do_not_grow_with_their_generations_banks_and_calls(leader, hosts, no_collections):
    await leader.configure("s0", reprogram=Pipeline(1, (segment(),)))
    runners, generations, blocks = existing(Runner), itertools.count(1), []
    for count in (WARM_UP, *[WINDOW] * 5):  # The first fill the caches that have a limit.
        for generation in itertools.islice(generations, count):
            await flip(leader, hosts, generation)
        assert existing(Runner) == runners + 1
        sys._clear_type_cache()  # It keeps up to 4,096 names that were looked up, and fills slowly.
        gc.collect()  # which also empties the interpreter's free lists
        blocks.append(sys.getallocatedblocks())
    # A leak shows in every window, and a library's tidying up in one.
    growths = sorted(b - a for a, b in itertools.pairwise(blocks))
    assert sum(growths[:-1]) < 4 * WINDOW * len(NODES)


async def test_a_switch_runs_a_segment_without_holding_its_parsed_program_or_entries(leader, hosts):
    gc.collect()
    before = existing(p4.Program), existing(p4.Entries)
    await leader.deploy(1, bank(11), hosts.address)
    assert await hosts.pass_through() == [11]
    gc.collect()
    assert (existing(p4.Program), existing(p4.Entries)) == before


async def test_a_node_forgets_the_counts_of_a_deleted_deployment(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through()
    await leader.configure("left", routes=(), commits={})
    assert "marker" in leader["left"].counts
    await leader.configure("left", forget=("marker",))
    assert "marker" not in leader["left"].counts


async def test_a_node_keeps_only_its_last_lost_connection(rig, leader):
    gc.collect()
    connections = existing(H2Connection)
    for epoch in range(2, 9):
        async with Leader(rig.directory, epoch=epoch) as successor:
            await successor.settled()
    gc.collect()
    assert existing(H2Connection) <= connections + 2 * len(NODES)
