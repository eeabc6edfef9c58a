"""Which deployments are told to send less, for what they have waiting for one link."""

from array import array

from tasuki.emulator.datapath import Rate
from tasuki.emulator.node.capacity import DEEP_QUEUE_S, FULL_BYTES, Backlog, capacity_of
from tasuki.emulator.node.policing import LONG_OVERLOAD_S, Limit, Policer
from tasuki.forwarding import Batch, Outbox
from tasuki.wire.overload import Severity

CAPACITY = capacity_of(8, 1)
TENTH_OF_A_SECOND = Batch(bytes(100_000), array("Q", [0]).tobytes())


def worst_complaints(outbox, tenths, *, arriving):
    """Runs the link, while so many pieces arrive for each that it takes. Gives the longest of each kind."""
    backlog, worst = Backlog(), {}
    for tenth in range(tenths):
        for _ in range(round(arriving * (tenth + 1)) - round(arriving * tenth)):
            outbox.put("large", TENTH_OF_A_SECOND)
        outbox.take(1)
        for deployment, severity, stood_s in backlog.look(outbox, CAPACITY, tenth / 10):
            worst[deployment, severity] = max(stood_s, worst.get((deployment, severity), 0))
    return worst


def queue_of(seconds):
    outbox = Outbox()
    for _ in range(round(seconds * 10)):
        outbox.put("large", TENTH_OF_A_SECOND)
    return outbox


def test_a_queue_that_drains_limits_only_excess_however_deep_it_is():
    assert worst_complaints(queue_of(10 * DEEP_QUEUE_S), 3000, arriving=0.9).keys() == {
        ("large", Severity.EXCESS)
    }


def test_a_queue_that_goes_on_growing_limits_its_deployment():
    assert worst_complaints(Outbox(), 200, arriving=1.5)["large", Severity.STANDING] > LONG_OVERLOAD_S


def test_only_those_who_fill_a_links_memory_are_stopped():
    outbox = queue_of(FULL_BYTES / CAPACITY.bytes_per_s + 1)
    outbox.put("small", TENTH_OF_A_SECOND)
    assert [complaint[:2] for complaint in Backlog().look(outbox, CAPACITY, 0)] == [("large", Severity.FULL)]


def test_a_deployment_that_is_stopped_lets_in_little_more():
    policer = Policer("large", Rate(1, 1), Rate(1, 1), (Limit(admitted_pps=1e5), Limit(admitted_pps=1e5)))
    for _ in range(25):
        policer.step(0, is_full=True)
    assert all(limit.pps < 10 for limit in policer.limits)
