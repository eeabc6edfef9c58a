"""Tenants' tokens through any order of changes, backups and restores."""

from dataclasses import replace
from random import Random

import pytest

from tasuki.rollout import Tenant
from tasuki.rollout.intent import tenancy
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_stops import restore


def give_token(world: Scenario, token: str) -> None:
    new = Tenant(token, None, ((9000, 9009),), 1, created_s=world.now_s)
    tenant = replace(world.leader.state.tenants.get("acme", new), token_sha256=token)
    world.change(tenancy.put_tenant, "acme", tenant, "operator")
    world.wait(0.2)


def token_of(world: Scenario) -> str:
    tenant = world.leader.state.tenants.get("acme")
    return tenant.token_sha256 if tenant else ""


@pytest.mark.parametrize("seed", range(10))
def test_no_order_of_restores_revives_an_ended_token(seed):
    world, random, ended = Scenario(small_clos()), Random(seed), set()
    backups = [world.leader.state]
    for step in range(25):
        before, action = token_of(world), random.choice(["give", "give", "remove", "restore", "restore"])
        if action == "give":
            give_token(world, f"token {step}")
            ended.add(before)
        elif action == "remove" and "acme" in world.leader.state.tenants:
            world.change(tenancy.remove_tenant, "acme", "operator")
            ended.add(before)
        elif action == "restore":
            restore(world, random.choice(backups))
        world.wait(0.2)
        assert token_of(world) not in ended - {""}
        backups.append(world.leader.state)


def test_restoring_a_later_backup_gives_back_the_token_that_an_earlier_one_took():
    world = Scenario(small_clos())
    earlier = world.leader.state
    give_token(world, "first")
    later = world.leader.state
    give_token(world, "second")
    restore(world, earlier)
    assert not token_of(world)
    restore(world, later)
    assert token_of(world) == "second"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_token_that_ended_before_such_ends_were_recorded_stays_ended(is_removed):
    world = Scenario(small_clos())
    give_token(world, "first")
    backup = replace(world.leader.state, tenant_tokens={})
    give_token(world, "second")
    if is_removed:
        world.change(tenancy.remove_tenant, "acme", "operator")
        world.wait(0.2)
    world.leader.state.tenant_tokens.clear()
    restore(world, backup)
    assert token_of(world) == ("" if is_removed else "second")
