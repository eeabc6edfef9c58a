"""What the leader stores and searches for a deployment's strings."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.p4runtime import numbering
from tasuki.control.p4runtime.switch import Controllers
from tasuki.control.persistence.conversion import Conversion
from tasuki.control.persistence.old_strings import note_string_types
from tasuki.p4runtime.arbitration import Arbitration
from tasuki.p4runtime.strings import StringFields, StringType, carried_over
from tasuki.rollout import State, version_key
from tasuki.rollout.model.deployment_records import Version
from tests.p4runtime.test_strings import KEYS, P4INFO_TEXT
from tests.support.p4runtime import document

KEY, RED = "key routes vrf", {b"red": 65535}


def upgraded_switch(*key_types: str) -> SimpleNamespace:
    """A deployment with a string of `vrf_t` as schema 5 stored it, and a kept version for each key type."""
    versions = {
        number: SimpleNamespace(number=number, set_aside_by_number={}, own_rows="")
        for number in range(len(key_types))
    }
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
    leader = SimpleNamespace(state=state, change=change, entries=entries, blobs=None)
    controllers = Controllers(Arbitration({}))
    return SimpleNamespace(
        leader=leader, found=deployment, deployment=deployment, controllers=controllers, config=config
    )


@pytest.mark.parametrize("kept", [["vrf_t"], ["vrf_t", "new_t"]])
async def test_strings_from_schema_5_follow_a_type_however_long_after_the_upgrade_it_is_renamed(kept):
    def types_with(name: str):
        return load_config("app", documents[name]).pipeline.strings.types

    documents = {
        name: document(1, **KEYS | {"p4info": P4INFO_TEXT.replace("vrf_t", name)})
        for name in ("vrf_t", "new_t")
    }
    state = State(strings={"id": {"vrf_t": RED}}).draft()
    for number, name in enumerate(kept, 1):
        state.versions[version_key("id", number)] = Version("id", number, name, "operator", 2, 0.0)
    blobs = SimpleNamespace(get_blob=AsyncMock(side_effect=documents.get))
    await note_string_types(Conversion(blobs, {}, state, SimpleNamespace(id="id", name="app"), None))
    numbers, _ = carried_over(state.strings["id"], state.string_types["id"], types_with("new_t"))
    assert numbers == {"new_t": RED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each HTTP write outdates the whole search.")
def test_a_new_string_does_not_search_every_row_again_after_an_http_write():
    switch = upgraded_switch("vrf_t")
    for text in (b"green", b"blue"):
        wanted = [(StringType("vrf_t", 16), text)]
        asyncio.run(numbering._with_new_strings(switch, wanted, {"vrf_t": RED}, {KEY: "vrf_t"}))
        switch.leader.entries.documents_written["id"] += 1
    assert switch.leader.entries.searches <= 1
