"""A switch enforces its own limits, and protects nobody from a careless controller."""

import asyncio
from dataclasses import replace

import pytest

from tasuki.errors import NotFoundError
from tasuki.fabric import StageLayout
from tasuki.forwarding import Deliver, Forward, Import, NextHop, Phase, Pipeline, Register, RouteEntry
from tasuki.wire.p4runtime.externs import RegisterQuery
from tests.control.domain.rig import BLOBS, MODEL, NODES, SEEN, bank, keep, line_routes, segment
from tests.support.waiting import until


async def test_an_edit_of_entries_reprograms_nothing(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    assert await hosts.pass_through(3) == [11] * 3
    await leader.deploy(2, bank(22), hosts.address)
    assert await hosts.pass_through(3) == [22] * 3
    assert leader["s0"].reprogram_count == 1


async def test_reprogramming_an_undrained_switch_loses_packets_and_leaves_it_empty(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through(5)

    leader.send("s0", reprogram=Pipeline(2, (segment(),)))
    await until(lambda: "s0" in leader["left"].generations[1].cut)
    hosts.send(7)
    await leader.outcome("s0")
    await until(lambda: leader["left"].counts["marker"]["entered"] == 12)
    for number in (1, 2):
        await leader.configure("left", sweeps={"marker": -number})
    await until(lambda: leader["left"].counts["marker"].get("no_path") == 7)

    assert len(hosts.marks) == 5
    assert (leader["s0"].pipeline, leader["s0"].generations, leader["s0"].route_entries) == (2, {}, 0)
    assert not any((await leader.fleet.read_counters("s0", "marker")).values())
    with pytest.raises(NotFoundError):
        await leader.fleet.read_page("s0", RegisterQuery(SEEN.id, 0))


async def test_reprogramming_takes_at_least_the_models_time(leader):
    clock = asyncio.get_running_loop().time
    began = clock()
    await leader.configure("s0", reprogram=Pipeline(1, (segment(),)))
    assert clock() - began >= 0.99 * MODEL.reprogram_ms / 1000


async def routes_in_an_outage(leader, hosts, bank_digest):
    leader.send("s0", reprogram=Pipeline(1, (segment(),)))
    await until(lambda: any(report and report.reprogramming for report in leader.history["s0"]))
    for node, routes in line_routes(1, bank_digest, hosts.address).items():
        leader.send(node, routes=(replace(routes, loading=frozenset({"s0"})),))


async def test_routes_and_banks_that_come_in_an_outage_are_installed_only_after_it(leader, hosts):
    began_s = asyncio.get_running_loop().time()
    await routes_in_an_outage(leader, hosts, bank(11))
    await leader.reach(1, Phase.READY)
    assert asyncio.get_running_loop().time() - began_s >= 0.99 * MODEL.reprogram_ms / 1000
    assert not any(each.reprogramming and each.generations for each in filter(None, leader.history["s0"]))
    leader.send("left", commits={"marker": (1,)})
    await leader.reach(1, Phase.AWAKE)
    assert await hosts.pass_through(3) == [11] * 3


async def test_a_bank_that_comes_in_an_outage_and_does_not_fit_is_rejected(leader, hosts):
    await routes_in_an_outage(leader, hosts, bank(11, kinds=range(5)))
    assert "marks" in await leader.outcome("s0")
    assert (leader["s0"].pipeline, leader["s0"].generations) == (1, {})


async def test_a_switch_keeps_its_counts_through_reprogramming(leader, hosts):
    await leader.deploy(1, bank(11, kinds=[0x86DD]), hosts.address)
    hosts.send(4)
    await until(lambda: leader["s0"].counts.get("marker", {}).get("no_such_port") == 4)
    await leader.configure("s0", reprogram=Pipeline(2))
    assert leader["s0"].counts["marker"]["no_such_port"] == 4


@pytest.mark.parametrize(
    ("segments", "complaint"),
    [
        (lambda: [segment(f"copy{n}") for n in range(17)], "needs 17"),
        (lambda: [replace(segment(max_size=100_000), layout=segment().layout)], "SRAM blocks"),
        (lambda: [replace(segment(), layout=StageLayout({}, {}))], "has no stage"),
        (lambda: [replace(segment(), program=keep(b"{"))], "program"),
    ],
    ids=["too many tables", "understated cost", "no layout", "not a program"],
)
async def test_the_switch_rejects_a_pipeline_that_does_not_fit_and_goes_on(
    leader, hosts, segments, complaint
):
    await leader.deploy(1, bank(11), hosts.address)
    assert complaint in await leader.configure("s0", reprogram=Pipeline(2, tuple(segments())))
    assert (leader["s0"].pipeline, leader["s0"].reprogram_count) == (1, 1)
    assert await hosts.pass_through() == [11]


def routes_on_s0(generation, bank_digest, **changes):
    return replace(line_routes(generation, bank_digest)["s0"], **changes)


@pytest.mark.parametrize(
    ("added", "complaint"),
    [
        (lambda: [routes_on_s0(2, bank(2, kinds=range(5)))], "marks"),
        (lambda: [routes_on_s0(2, bank(2, kinds=range(4)))], "together"),
        (lambda: [routes_on_s0(2, bank(2)), routes_on_s0(3, bank(3))], "3 banks"),
        (lambda: [routes_on_s0(2, bank(11), entries=(RouteEntry(Forward(), {}, ()),) * 8)], "9 entries"),
        (lambda: [routes_on_s0(2, bank(11), first_tags=dict.fromkeys(NODES, 1))], "overlap"),
        (
            lambda: [
                routes_on_s0(2, bank(11), entries=(RouteEntry(Forward(), {0: (NextHop("right", 0),)}, ()),))
            ],
            "right",
        ),
    ],
    ids=["max_size", "banks together", "third bank", "route_entries", "tag in use", "no neighbour"],
)
async def test_a_write_that_breaks_a_limit_changes_nothing(leader, hosts, added, complaint):
    await leader.deploy(1, bank(11), hosts.address)
    held = leader.configs["s0"].routes
    why = await leader.configure("s0", routes=(*held, *added()), commits={"marker": (1, 9)})
    assert complaint in why
    assert {generation: each.phase for generation, each in leader["s0"].generations.items()} == {
        1: Phase.AWAKE
    }
    assert await leader.configure("s0", routes=held, commits={"marker": (1,)}) is None
    assert await hosts.pass_through() == [11]


async def test_cells_beside_the_pipeline_are_reported_and_must_fit_its_free_sram(leader, hosts):
    def keeping(generation, blocks):
        cells = Register(f"other:{generation}", "cells", 32, 4096 * blocks)
        entry = RouteEntry(Import((cells,), is_cells_only=True), {}, ("left",), watched=True)
        return routes_on_s0(generation, bank(11), entries=(entry,))

    await leader.deploy(1, bank(11), hosts.address)
    free = MODEL.totals.sram_blocks - sum(stage.sram_blocks for stage in leader["s0"].stages)
    full = (*leader.configs["s0"].routes, keeping(2, free))
    assert await leader.configure("s0", routes=full) is None
    await until(lambda: leader["s0"].kept_sram_blocks == free)
    assert f"has {free} free" in await leader.configure("s0", routes=(*full, keeping(3, 1)))


async def test_a_write_whose_routes_are_refused_removes_nothing(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    successor = routes_on_s0(2, bank(11), entries=(RouteEntry(Deliver(7), {}, ()),))
    assert "port 7" in await leader.configure("s0", routes=(successor,))
    assert await hosts.pass_through() == [11]


async def test_removals_come_first_so_a_write_can_reuse_their_room(leader):
    pipeline = Pipeline(1, (segment(),))
    await leader.configure("s0", reprogram=pipeline, routes=(routes_on_s0(1, bank(1, kinds=range(4))),))
    successor = routes_on_s0(2, bank(2, kinds=range(4)), first_tags=dict.fromkeys(NODES, 1))
    assert await leader.configure("s0", routes=(successor,)) is None
    assert set(leader["s0"].generations) == {2}


async def test_content_with_the_wrong_digest_is_fetched_again_and_never_loaded(leader, hosts, monkeypatch):
    wanted = bank(0x77)
    with monkeypatch.context() as damaged:
        damaged.setitem(BLOBS, wanted, BLOBS[bank(0x66)])
        deploying = asyncio.create_task(leader.deploy(1, wanted, hosts.address))
        await until(lambda: leader.fetched.count(wanted) >= 2)
        assert not leader["s0"].generations
    await deploying
    assert await hosts.pass_through() == [0x77]


async def test_counters_are_reported_once_no_open_entry_runs_their_segment(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through(3)
    assert not leader["s0"].idle_counters
    leader.send("left", commits={"marker": (1, 2)})
    await leader.reach(1, Phase.CLOSED)
    assert leader["s0"].idle_counters == {"marker": {"hits": {1: (3, 3 * 64)}}}


async def test_idle_counters_are_not_repeated_in_every_report(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through(3)
    leader.send("left", commits={"marker": (1, 2)})
    await leader.reach(1, Phase.CLOSED)
    first = leader["s0"]
    await leader.configure("s0", routes=())
    assert leader["s0"].sequence > first.sequence
    assert leader["s0"].idle_counters["marker"] is first.idle_counters["marker"]  # So it was decoded once.
