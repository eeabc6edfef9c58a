"""A build of Tasuki 0.3.0 or earlier gets a catalog that says which rows have direct counters."""

from dataclasses import replace

import msgspec
import pytest

from tasuki.control.persistence import ledger, opening, schema
from tasuki.entries import Catalog
from tests.control.test_submitting import app  # noqa: F401


@pytest.mark.parametrize("has_a_catalog", [False, True])
async def test_a_catalog_is_completed_once(app, has_a_catalog):  # noqa: F811
    await app.put({})
    term, state = app.leader.term, app.leader.state.draft()
    (release,), ((key, version),) = state.releases.values(), state.versions.items()
    whole = await term.get_blob(release.build.catalog)
    old = msgspec.msgpack.decode(whole)
    assert old["schema"].pop("direct_counters")
    (name,) = await term.put_blobs([msgspec.msgpack.encode(old)]) if has_a_catalog else [""]
    state.releases[release.serial] = replace(release, build=replace(release.build, catalog=name))
    state.versions[key] = replace(version, file="")
    stored = schema.applied(await term.load(), ledger.changes(app.leader.state, state))
    stored[schema.VERSION_KEY] = b"5"

    stored = schema.applied(stored, await opening.changes_to_open(term, stored, now_s=0))
    converted = ledger.load_state(stored).releases[release.serial].build.catalog
    assert Catalog.decode(await term.get_blob(converted)) == Catalog.decode(whole)
    assert await opening.changes_to_open(term, stored, now_s=0) == {}
