import asyncio

from tasuki.emulator.device.reporter import Reporter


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
