"""What the leader stores and searches for a deployment's strings."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from tasuki.control.p4runtime import numbering
from tasuki.control.p4runtime.switch import Controllers
from tasuki.p4runtime.arbitration import Arbiter
from tasuki.p4runtime.strings import StringFields, StringType, carried_over
from tasuki.rollout import State

KEY, RED = "key routes vrf", {b"red": 65535}


def upgraded_switch(*key_types: str) -> SimpleNamespace:
    """A deployment with a string of `vrf_t` as schema 5 stored it, and a kept version for each key type."""
    versions = {number: SimpleNamespace(number=number, set_aside=None) for number in range(len(key_types))}
    state = State(strings={"id": {"vrf_t": RED}}, versions=SimpleNamespace(of=lambda _: versions))
    entries = SimpleNamespace(documents_written=Counter(), searches=0)

    async def config(number):
        return SimpleNamespace(pipeline=SimpleNamespace(strings=StringFields(types={KEY: key_types[number]})))

    async def change(decide):
        decide(SimpleNamespace(draft=lambda: leader))

    async def read_each(*_):
        entries.searches += 1
        return []

    entries.read_each, deployment = read_each, SimpleNamespace(id="id", version=max(versions))
    state.deployments = {"id": deployment}
    leader = SimpleNamespace(state=state, change=change, entries=entries)
    controllers = Controllers(Arbiter({}))
    return SimpleNamespace(
        leader=leader, found=deployment, deployment=deployment, controllers=controllers, config=config
    )


FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="No kept version has the old name.")


@pytest.mark.parametrize("kept", [["vrf_t"], ["vrf_t", "new_t"], pytest.param(["new_t"], marks=FORGOTTEN)])
def test_strings_from_schema_5_follow_a_renamed_type(kept):
    switch = upgraded_switch(*kept)
    asyncio.run(numbering.store_missing_types(switch))
    state = switch.leader.state
    numbers, _ = carried_over(state.strings["id"], state.string_types["id"], {KEY: "new_t"})
    assert numbers == {"new_t": RED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each HTTP write outdates the whole search.")
def test_a_new_string_does_not_search_every_row_again_after_an_http_write():
    switch = upgraded_switch("vrf_t")
    for text in (b"green", b"blue"):
        wanted = [(StringType("vrf_t", 16), text)]
        asyncio.run(numbering._with_new_strings(switch, wanted, {"vrf_t": RED}, {KEY: "vrf_t"}))
        switch.leader.entries.documents_written["id"] += 1
    assert switch.leader.entries.searches <= 1
