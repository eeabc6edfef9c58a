import asyncio
from dataclasses import replace

from tasuki.emulator.device.reporter import Reporter
from tests.support.graphs import stateless
from tests.support.waiting import until


async def looks_until_a_report(drops):
    looks, due = [], asyncio.Event()
    reporter = Reporter(lambda: looks.append(None) or drops)
    reporter.listener = due.set
    reporter.counts_changed()
    await due.wait()
    return len(looks)


async def test_drops_are_reported_at_the_first_look_and_other_counts_later():
    assert await looks_until_a_report(drops=1) == 1
    assert await looks_until_a_report(drops=0) > 1


async def test_a_node_where_packets_may_enter_reports_though_it_is_idle():
    due = asyncio.Queue()
    reporter = Reporter(lambda: 0, is_a_source=lambda: True)
    reporter.listener = lambda: due.put_nowait(None)
    reporter.state_changed()
    for _ in range(3):
        await due.get()


async def test_passing_packets_are_reported_with_no_look_unless_a_drop_is_announced():
    looks, due = [], asyncio.Queue()
    reporter = Reporter(lambda: looks.append(None) or 0)
    reporter.listener = lambda: due.put_nowait(len(looks))
    reporter.packets_passed()
    assert await due.get() == 0
    reporter.packets_passed()
    reporter.counts_changed()
    assert await due.get() == 1


async def test_a_switch_announces_a_drop_that_follows_passing_packets(start_rig):
    announced = []
    rig = await start_rig(on_traffic=lambda: announced.append(None))
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    await rig.traffic(3)
    await rig.all_delivered()
    rig.nodes["a"].recable(replace(rig.fabric.cabling("a"), metadata_budget_bytes=0), {})
    await rig.traffic(1)
    await until(lambda: len(announced) > len(rig.fabric.endpoints))
    await until(lambda: rig.counts()["over_budget"] == 1)
