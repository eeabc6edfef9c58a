"""What earlier releases left out of a catalog is added, and their receipts still answer a repeat."""

from dataclasses import replace
from functools import partial

import msgspec
import pytest

from tasuki.control.persistence import ledger, opening, schema
from tasuki.entries import Catalog
from tasuki.p4.limits import LARGE_ROWS_BYTES
from tasuki.values.digests import digest
from tests.control.test_submitting import PATH, PLAIN, app  # noqa: F401
from tests.p4runtime.test_source_rows import source
from tests.support.p4runtime import document
from tests.support.programs.lab import route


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


async def test_a_catalog_of_schema_5_learns_which_rows_are_the_programs_own(app):  # noqa: F811
    await app.put(source(1, 2))
    term, state = app.leader.term, app.leader.state.draft()
    (release,) = state.releases.values()
    whole = await term.get_blob(release.build.catalog)
    old = Catalog.decode(whole)
    tables = {name: msgspec.structs.replace(each, source_rows={}) for name, each in old.schema.tables.items()}
    assert tables != old.schema.tables
    (name,) = await term.put_blobs([replace(old, schema=replace(old.schema, tables=tables)).encode()])
    state.releases[release.serial] = replace(release, build=replace(release.build, catalog=name))
    stored = schema.applied(await term.load(), ledger.changes(app.leader.state, state) | {"schema": b"5"})

    stored = schema.applied(stored, await opening.changes_to_open(term, stored, now_s=0))
    converted = ledger.load_state(stored).releases[release.serial].build.catalog
    assert Catalog.decode(await term.get_blob(converted)) == Catalog.decode(whole)


async def test_a_receipt_with_the_digest_of_a_whole_large_body_answers_its_repeat(app):  # noqa: F811
    def as_before_chunks(situation):
        state = situation.state.draft()
        [(key, receipt)] = state.receipts.items()
        state.receipts[key] = replace(receipt, document=digest(body))
        return state

    keys = msgspec.json.decode(document(100, **PLAIN.keys(route(1, 11))))
    body = msgspec.json.encode(keys).replace(
        b'"table_entries":[', b'"table_entries":[' + b" " * LARGE_ROWS_BYTES
    )
    put = partial(app.http.put, PATH, headers={"Idempotency-Key": "key"})
    first = await put(content=body)
    assert first.is_success and all(each.row_texts for each in app.leader.state.versions.values())
    await app.leader.change(as_before_chunks)
    assert (await put(content=body)).json() == first.json()
    assert (await put(content=body + b" ")).status_code == 422
