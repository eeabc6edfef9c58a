"""When a part that does not answer is shown as down."""

import asyncio
from types import SimpleNamespace

import pytest

from tasuki.control import health


@pytest.mark.parametrize(("look_s", "looks"), [(health.ANSWER_WITHIN_S, 1), (0.01, 2), (10, 2)])
async def test_a_health_check_that_times_out_is_a_failure_unless_the_leader_itself_stalled(
    monkeypatch, look_s, looks
):
    clock_s, taken = [0.0], []

    async def look(_client):
        if watch._failed_peers:
            await asyncio.Event().wait()  # It is about to be noted.
        taken.append(clock_s[0])
        clock_s[0] += look_s
        return {"store-1": "store"}

    async def note(failed):
        if failed:
            raise asyncio.CancelledError

    monkeypatch.setattr(health, "time", SimpleNamespace(monotonic=lambda: clock_s[0]))
    monkeypatch.setattr(health, "LOOK_EVERY_S", 0)
    watch = health.HealthChecks(None, None, SimpleNamespace(directory=SimpleNamespace(tls=None)))
    watch._look_at_peers, watch._look_at_the_fleet, watch._note = look, dict, note
    with pytest.raises(asyncio.CancelledError):
        await watch.run()
    assert len(taken) == looks
