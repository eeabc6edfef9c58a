"""A burst of digests reaches its queue whole, however late the collector gets its turn."""

import pytest

from tasuki.emulator.device.digests import DigestCollector, rest_after
from tasuki.emulator.device.tables import DeviceTables, HeldSegment
from tasuki.emulator.engine import Segment
from tasuki.forwarding import Binding, NodeRoutes
from tasuki.forwarding.node import DIGEST_OVER_RATE
from tests.emulator.node.rig import Rig
from tests.support import externs
from tests.support.graphs import square
from tests.support.waiting import until

LARGEST_BURST = 16_384
ROUTES = {1: NodeRoutes("tenant", 1, (), {}, {0: Binding("segment", "bank")}, (), 1400)}


class Learner:
    """A switch whose one segment makes a digest of each frame."""

    def __init__(self, node) -> None:
        program, entries = externs.load({"digest_entries": [{"digest": "stranger_t"}]})
        segment = Segment(program)
        self._node, self._runner = node, segment.bind(segment.load_bank(entries))
        self.tables = DeviceTables(segments={"segment": HeldSegment(b"", None, segment)})
        self.collector = DigestCollector(node, merges=lambda *_: True)
        self.collector.follow(ROUTES, self.tables)

    def learn(self, count: int) -> None:
        """This never awaits, so the collector cannot poll until the burst is over."""
        for address in range(count):
            self._runner.process(1, externs.frame(address), 0)

    def queued_and_lost(self) -> tuple[int, int]:
        lost = self._node.counts().get("tenant", {}).get(DIGEST_OVER_RATE, 0)
        return self._node.cpu_ports.queued().get("tenant", 0), lost


@pytest.fixture
async def learner():
    rig = Rig(square())
    await rig.start()
    learner = Learner(rig.nodes["a"])
    yield learner
    learner.collector.close()
    rig.close()


@pytest.mark.parametrize("excess", [0, 7])
async def test_a_burst_between_two_polls_loses_only_what_exceeds_the_stated_limit(learner, excess):
    learner.learn(LARGEST_BURST + excess)
    await until(lambda: sum(learner.queued_and_lost()) == LARGEST_BURST + excess)
    assert learner.queued_and_lost() == (LARGEST_BURST, excess)


async def test_a_change_that_keeps_a_segment_does_not_wait_for_its_whole_ring(learner):
    learner.learn(LARGEST_BURST)
    learner.collector.follow(ROUTES, learner.tables)
    assert sum(learner.queued_and_lost()) < LARGEST_BURST
    await until(lambda: learner.queued_and_lost() == (LARGEST_BURST, 0))


@pytest.mark.parametrize("end", ["closes", "leaves the routes"])
async def test_a_full_ring_is_emptied_at_once_when_its_segment_ends(learner, end):
    learner.learn(LARGEST_BURST)
    if end == "closes":
        learner.collector.collect_the_last(running=())
    else:
        learner.collector.follow({}, learner.tables)
    assert learner.queued_and_lost() == (LARGEST_BURST, 0)


@pytest.mark.parametrize("digest_s", [1e-6, 4e-6, 8e-6])
def test_the_collector_keeps_up_with_the_digests_that_a_controller_may_get_even_on_a_slow_core(digest_s):
    spent_s = 4096 * digest_s
    assert 4096 / (spent_s + rest_after(4096, spent_s)) > 50_000
    assert rest_after(4096, 20 * spent_s) >= 20 * spent_s
