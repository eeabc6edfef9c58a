"""What the leader's sweeps leave in the store."""

import random

import pytest

from tasuki.control.persistence.blobs import Blobs
from tasuki.errors import NotFoundError
from tasuki.forwarding import LoadedSegment, Pipeline
from tasuki.rollout import AdminState, State, Version, version_key
from tasuki.rollout.model.state import NodeRecord, Nodes
from tasuki.store import campaign, open_store
from tasuki.store.backends.interface import KeyRange
from tasuki.values.digests import digest


@pytest.fixture
async def store(tmp_path):
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as opened:
        yield opened


@pytest.fixture
async def term(store):
    term = await campaign(store, "a", "")
    yield term
    await term.resign()


async def test_a_history_takes_little_more_room_than_one_request(store, term):
    blobs, state, shared = Blobs(term), State(), random.Random(0).randbytes(50_000)
    requests = {number: shared + bytes([number % 12]) for number in range(1, 26)}
    for number, request in requests.items():
        async with blobs.holding({digest(request): request}):
            state.versions[version_key("d", number)] = Version("d", number, digest(request), "", 0, 0)
            state.versions.put(version_key("d", number - 10), None)
        await blobs.sweep(lambda: state)
    assert sum(map(len, (await store.scan(KeyRange.under("blobs/"))).values())) < 55_000
    for version in state.versions.values():
        assert await Blobs(term).get(version.document) == requests[version.number]


async def test_an_ordered_pipeline_keeps_its_program_until_a_sweep_after_it_is_loaded(term):
    blobs, [program] = Blobs(term), await term.put_blobs([b"program"])
    pipeline = Pipeline(1, (LoadedSegment("s", program, None),))
    for _ in range(3):
        await blobs.sweep(
            lambda: State(nodes=Nodes(n=NodeRecord(admin_state=AdminState.REPROGRAMMING, pipeline=pipeline)))
        )
    loaded = State(nodes=Nodes(n=NodeRecord(pipeline=pipeline)))
    await blobs.sweep(lambda: loaded)
    assert await term.get_blob(program) == b"program"
    await blobs.sweep(lambda: loaded)
    with pytest.raises(NotFoundError):
        await term.get_blob(program)


async def test_a_slow_reader_finds_what_its_state_named(term):
    blobs, [document] = Blobs(term), await term.put_blobs([b"request"])
    with blobs.reading(State(versions={version_key("d", 1): Version("d", 1, document, "", 0, 0)})):
        for _ in range(4):
            await blobs.sweep(State)
        assert await blobs.get(document) == b"request"
    for _ in range(2):
        await blobs.sweep(State)
    with pytest.raises(NotFoundError):
        await blobs.get(document)


async def test_a_blob_is_not_swept_during_a_slow_read(store, term, monkeypatch):
    blobs, [name], scan = Blobs(term), await term.put_blobs([b"bank"]), store.scan

    async def slow_scan(keys, **options):
        for _ in range(4):
            await blobs.sweep(State)
        return await scan(keys, **options)

    monkeypatch.setattr(store, "scan", slow_scan)
    assert await blobs.get(name) == b"bank"
