import multiprocessing

import pytest

from tasuki.emulator.node.batching import IngressRates


def _rates(pps: float, endpoints: int) -> IngressRates:
    rates = IngressRates()
    for device_id in range(endpoints):
        rates.post(device_id, [pps / endpoints], now=1)
    return rates


@pytest.mark.parametrize(
    ("pps", "endpoints", "cores", "interval_s"),
    [
        (0, 400, 29, 0),
        (30_000, 400, 29, 0),
        (1_000_000, 4, 29, 0.0025),
        (300_000, 400, 29, 0.02),
        (3_000_000, 400, 29, 0.04),
        (30_000, 400, 4, 0.04),
        (1_000, 4, 1, 0),
        (500_000, 4, 2, 0.01),
    ],
)
def test_the_interval_follows_from_the_rate_the_ports_and_the_cores(pps, endpoints, cores, interval_s):
    assert _rates(pps, endpoints).batch_interval_s(cores, now=1) == interval_s


def test_the_rate_of_an_endpoint_that_has_fallen_quiet_is_forgotten():
    rates = _rates(3_000_000, 400)
    assert rates.batch_interval_s(29, now=2) > 0
    assert rates.batch_interval_s(29, now=10) == 0


def test_an_endpoint_sees_the_rates_of_the_other_processes_of_its_machine():
    rates = IngressRates()
    other = multiprocessing.get_context("fork").Process(target=rates.post, args=(7, [1_000_000], 1))
    other.start()
    other.join()
    rates.post(8, [10], now=1)
    assert rates.batch_interval_s(29, now=1) > 0


@pytest.mark.parametrize(("pps", "usual_s", "behind_s"), [(3_000_000, 0.04, 0.08), (30_000, 0, 0)])
def test_a_busy_machine_doubles_its_longest_interval_while_any_endpoint_is_behind(pps, usual_s, behind_s):
    rates = _rates(pps, 400)
    other = multiprocessing.get_context("fork").Process(target=rates.note_behind, args=(0,))
    other.start()
    other.join()
    assert [rates.batch_interval_s(29, now) for now in (1, 3.5)] == [behind_s, usual_s]
