"""No tenant can fill the store, and what is left is kept for the operator and for deletions."""

import random
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from tasuki.control.persistence.store_room import require_room, require_room_for_version
from tasuki.errors import QuotaError, UnavailableError
from tasuki.rollout import Version, version_key
from tasuki.store import Usage, campaign, open_store
from tasuki.values.digests import digest
from tests.rollout.scenario import Scenario

MIB = 1 << 20


@pytest.fixture
async def term(tmp_path):
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
        led = await campaign(store, "a", "")
        yield led
        await led.resign()


def blobs_of(size: int) -> dict[str, bytes]:
    blob = random.Random(size).randbytes(size)
    return {digest(blob): blob}


async def test_a_tenants_versions_may_take_an_eighth_of_the_store(term):
    world = Scenario()
    world.deploy("a", "x")
    state = world.leader.state.draft()
    state.deployments["a"] = replace(state.deployments["a"], tenant="acme")
    [document] = await term.put_blobs(blobs_of(MIB).values())
    state.versions[version_key("a", 1)] = Version("a", 1, document, "acme", 0, 0.0)

    term.usage = Usage(MIB, 8 * MIB)
    with pytest.raises(QuotaError, match="a tenant may have 1 MiB"):
        require_room_for_version(term, state, "acme", blobs_of(MIB // 2))
    for author, size in (("acme", 100), ("acme", MIB), ("other", MIB // 2), (None, MIB // 2)):
        require_room_for_version(term, state, author, blobs_of(size))


async def test_the_operator_may_fill_the_store_further_than_tenants_but_not_completely(term):
    term.usage = Usage(60 * MIB, 100 * MIB)
    require_room(term, None)
    with pytest.raises(QuotaError):
        require_room(term, "acme")
    with pytest.raises(QuotaError):
        require_room(term, None, 20 * MIB)


async def test_cells_for_a_backup_need_room_for_their_checkpoint_too(term):
    term.usage = Usage(0, 32 * MIB)
    require_room(term, None, 12 * MIB, in_the_ledger=True)
    with pytest.raises(QuotaError):
        require_room(term, None, 18 * MIB, in_the_ledger=True)


async def test_what_was_written_since_the_last_measurement_counts_although_it_is_deleted(term, monkeypatch):
    """Until a compaction, etcd keeps it as history."""
    monkeypatch.setattr(term._store, "usage", AsyncMock(side_effect=UnavailableError))
    await term.put_blobs(blobs_of(MIB).values())
    for _ in range(2):
        await term.sweep_blobs(set)
    assert term.used_bytes < MIB < term.peak_bytes
