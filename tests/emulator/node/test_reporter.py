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
