"""What a running cluster has stored."""

import asyncio

from tasuki import store
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.store_access import reach_store
from tasuki.control.persistence import ledger
from tasuki.rollout import State
from tests.support.cluster import Rig


def stored_state(rig: Rig) -> State:
    folder = rig.cluster.state

    async def read() -> State:
        async with reach_store(Blueprint.read(folder.blueprint_file), folder) as opened:
            return ledger.load_state(await store.read_ledger(opened))

    return asyncio.run(read())
