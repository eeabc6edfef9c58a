"""A capture shows a frame as having left only if its rack saw it, so the racks must look first."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from tasuki import api
from tasuki.control.inspection import own_packets


async def test_racks_have_begun_to_sample_before_any_switch_is_asked(monkeypatch):
    release, leader, steps = Mock(switches=frozenset({"spine"})), Mock(workers=AsyncMock()), []
    release.chain.segments, release.chain.service.ports = [None], [SimpleNamespace(port=2, endpoint="rack")]
    monkeypatch.setattr(own_packets, "serving", lambda *_: (SimpleNamespace(number=1, invited=()), release))

    async def sample(node, *_, **__):
        steps.append(("asked", node))
        await asyncio.sleep(0)
        steps.append(("sampling", node))
        return b"[]"

    leader.fleet.sample = sample
    await own_packets.capture_own(leader, Mock(), api.OwnCaptureRequest(duration_s=0.01), None)
    assert steps.index(("sampling", "rack")) < steps.index(("asked", "spine"))
