"""What a guard makes of the counts that it reads while the fabric loses packets."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tasuki import api
from tasuki.control.inspection import watching


@pytest.fixture
def readings(monkeypatch):
    """Each reading comes a quarter of a second after the last, and adds the next of the given counts."""

    def script(outages: set[str], *added: dict[str, int]) -> None:
        totals, turns = dict.fromkeys(("packets", "dropped", "delivered", "lost"), 0), itertools.cycle(added)
        clock = SimpleNamespace(monotonic=lambda: totals["packets"] / 400)

        async def read(*_):
            for name, count in (next(turns) | {"packets": 100}).items():
                totals[name] += count
            return api.Verdicts(version=1, generation=1, nodes=(), **totals)

        monkeypatch.setattr(watching, "read_verdicts", read)
        monkeypatch.setattr(watching, "_outages", lambda *_: frozenset(outages))
        monkeypatch.setattr(watching, "time", clock)
        monkeypatch.setattr(watching, "_READ_EVERY_S", 0)

    return script


@pytest.mark.parametrize("outages", [set(), {"rack"}])
async def test_losses_that_are_counted_in_bursts_leave_a_baseline_whole(readings, outages):
    readings(outages, *[{"delivered": 50}] * 3, {"delivered": 50, "lost": 200})
    before = await watching.measure_predecessor(Mock(), Mock(), 2)
    assert before.watched_s >= watching.BASELINE_S


@pytest.mark.parametrize(
    ("outages", "added", "expected"),
    [
        (set(), {"delivered": 10, "lost": 90}, {"losses"}),
        (set(), {"dropped": 90, "lost": 10}, set()),
        ({"rack"}, {"lost": 100}, {"rack"}),
    ],
)
async def test_losses_are_an_outage_only_if_they_prevail_and_no_other_explains_them(
    readings, outages, added, expected
):
    readings(outages, added)
    assert (await watching.measure_predecessor(Mock(), Mock(), 2)).outages == expected
