"""Tenants' tokens and events through any order of changes, backups and restores."""

import math
from dataclasses import replace
from random import Random

import pytest

from tasuki.control.views.timeline import EventFilter, events
from tasuki.errors import ConflictError
from tasuki.rollout import State, Tenant
from tasuki.rollout.intent import tenancy, tokens
from tasuki.rollout.model.records import NamedToken
from tasuki.rollout.operations.restoring import restored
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


def test_after_a_lost_store_no_token_works_until_the_operator_vouches_for_it():
    world = Scenario(small_clos())
    give_token(world, "first")
    monday = world.leader.state
    give_token(world, "second")
    tuesday = world.leader.state

    def after(backup: State, latest: State | None, **options: bool) -> State:
        return restored(backup, world.fabric, after_serial=1000, now_s=world.now_s, latest=latest, **options)

    first = after(monday, None)
    for state in (first, after(monday, first), after(tuesday, first, is_its_past=False)):
        assert not state.tenants["acme"].token_sha256
    for latest in (None, first):
        vouched_for = after(tuesday, latest, is_its_past=False, keeps_tokens=True)
        assert vouched_for.tenants["acme"].token_sha256 == "second"
    assert after(monday, tuesday, keeps_tokens=True).tenants["acme"].token_sha256 == "second"
    assert not after(first, None, keeps_tokens=True).tenants["acme"].token_sha256


def test_a_leader_whose_clock_is_behind_gives_a_token_no_more_than_its_lifetime():
    world = Scenario(small_clos())
    ahead_s = world.now_s + 3600
    world.change(
        tokens.add, "operator/ci", NamedToken("a", "b", "read", "operator", ahead_s, ahead_s + 5), ["b"]
    )
    world.change(tokens.expire)
    assert tokens.good(world.leader.state, "operator/ci", ["b"], world.now_s)
    assert not tokens.good(world.leader.state, "operator/ci", ["b"], world.now_s + 6)


def test_a_clock_that_was_behind_for_a_moment_ends_no_token():
    world = Scenario(small_clos())
    true_s = world.now_s + 86_400
    token = NamedToken("a", "b", "read", "operator", true_s, true_s + 3600)
    world.change(tokens.add, "operator/ci", token, ["b"])
    world.change(tokens.expire)
    assert tokens.good(world.leader.state, "operator/ci", ["b"], true_s + 5)


@pytest.mark.parametrize("behind_s", [100, 1800, 86_400])
@pytest.mark.parametrize("corrected_after_s", [10, 3000, math.inf])
def test_a_token_lasts_its_lifetime_whichever_clock_was_wrong(behind_s, corrected_after_s):
    situation, true_s = Scenario(small_clos()).situation, 1e9
    token = NamedToken("a", "b", "read", "operator", true_s, true_s + 3600)
    state = tokens.add(replace(situation, now_s=true_s), "operator/ci", token, ["b"])
    for age_s in range(0, 3700, 5):
        now_s = true_s + age_s - behind_s * (age_s < corrected_after_s)
        assert bool(tokens.good(state, "operator/ci", ["b"], now_s)) == (age_s < 3600)
        state = tokens.expire(replace(situation, state=state, now_s=now_s))
    assert not state.named_tokens


def test_a_tenant_with_no_token_has_no_named_token():
    world, token = Scenario(small_clos()), NamedToken("a", "", "read", "operator", 0.0)
    give_token(world, "")
    with pytest.raises(ConflictError, match="tasuki tenant rotate acme"):
        tokens.add(world.leader.situation(world.now_s), "acme/ci", token, [])
    stored_earlier = world.leader.state.draft()
    stored_earlier.named_tokens["acme/ci"] = token
    assert tokens.good(stored_earlier, "acme/ci", [], world.now_s) is None


def test_a_restored_tenant_sees_its_own_events_and_none_of_a_later_namesakes():
    def add_a_named_token(name: str) -> None:
        world.change(tokens.add, f"acme/{name}", NamedToken("a", name, "read", "acme", 0.0), [])

    world = Scenario(small_clos())
    give_token(world, "first")
    add_a_named_token("first")
    backup = world.leader.state
    world.change(tenancy.remove_tenant, "acme", "operator")
    give_token(world, "second")
    add_a_named_token("second")
    restore(world, backup)
    seen = events(world.leader.state, "acme", EventFilter(), folded=False)
    assert [each.message for each in seen] == ["Token acme/first is added, with the role read."]
