"""A config is answered in time even if no worker takes it up."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from finsy.proto import p4r

from tasuki.control.p4runtime import configs
from tasuki.errors import TooLateError
from tests.rollout.scenario import Scenario


async def test_a_config_that_waits_for_a_worker_is_turned_away_at_its_deadline():
    world = Scenario()
    world.deploy("a", "x")
    now, switch = world.situation, Mock(deployment=world.deployment("a"))
    switch.leader.configure_mock(state=now.state, situation=lambda: now, blobs=AsyncMock())
    switch.leader.workers.run = lambda *_: asyncio.Event().wait()
    switch.context.arrived_s = now.now_s - now.policy.answer_within_s
    request = p4r.SetForwardingPipelineConfigRequest(action="VERIFY_AND_COMMIT")
    with pytest.raises(TooLateError):
        await asyncio.wait_for(configs._submit(switch, request, b"", "", None), 30)
