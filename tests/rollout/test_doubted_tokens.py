"""After a lost store a tenant's token is in doubt, until the operator vouches for it."""

from dataclasses import replace

import pytest

from tasuki.rollout import State
from tasuki.rollout.intent import tenancy
from tasuki.rollout.operations.restoring import restored
from tests.rollout.scenario import Scenario
from tests.rollout.test_reverting import give_token


@pytest.mark.parametrize("is_set", [False, True])
def test_a_second_restore_brings_a_token_back_although_its_tenant_was_changed(is_set):
    world = Scenario()
    give_token(world, "first")
    backup = world.leader.state

    def after(latest: State | None, **options: bool) -> State:
        return restored(backup, world.fabric, after_serial=1000, now_s=world.now_s, latest=latest, **options)

    latest = after(None)
    assert not latest.tenants["acme"].token_sha256
    if is_set:
        situation = replace(world.situation, state=latest)
        latest = tenancy.put_tenant(situation, "acme", latest.tenants["acme"], "operator")
    assert after(latest, keeps_tokens=True).tenants["acme"].token_sha256 == "first"
