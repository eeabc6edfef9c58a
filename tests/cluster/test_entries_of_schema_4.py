"""Entries that a store of schema 4 holds are merged, and brought back, like any others.

`entries_of_schema_4` was written by that release, and is never to be written again. Version 1 of `app` has
route 1, and route 2 was written. Version 2 kept both. Version 3 replaced them with another route 1, and
route 3 was written. `metered` has hosts 1 and 2. A controller gave its meter rates, which made version 2, and
host 1 was deleted.
"""

import asyncio
import json
import lzma
import shutil
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from tasuki import p4
from tasuki.entries import ItemChange, ItemKind, Space, items
from tasuki.errors import InputError
from tasuki.store import campaign, open_store
from tasuki.writes import log
from tests.control.test_leader import ASLEEP
from tests.support import externs
from tests.support.cluster import running_rig
from tests.support.p4runtime import document
from tests.support.programs.lab import Shape, route

WRITTEN = Path(__file__).parent / "entries_of_schema_4"
MASKED = Shape(route_mask=0x0F)


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", tmp_path)
    return tmp_path


def rewrite(folder: Path, changes: Callable[[dict[str, bytes], str], dict[str, bytes]]) -> None:
    """Make the ledger as Tasuki 0.3.0 would have left it. `changes` is given it, and the id of `app`."""

    async def commit() -> None:
        async with open_store(f"sqlite:{folder / 'store.db'}") as store:
            term = await campaign(store, "a", "127.0.0.1:2", timing=ASLEEP)
            stored = await term.load()
            (key,) = (key for key in stored if key.startswith("deployments/app@"))
            await term.commit(changes(stored, key.removeprefix("deployments/")))
            await term.resign()

    asyncio.run(commit())


def routes(client) -> list[dict]:
    return sorted(client.entries("app", table="routes").table_entries, key=str)


def test_an_edit_keeps_what_was_written_and_an_undo_brings_back_what_was_kept(folder):
    with running_rig(folder) as rig:
        client = rig.client
        assert client.apply("app", document(2000, **MASKED.keys(route(4, 44)))).discarded_rows == 0
        assert routes(client) == [route(3, 33), route(4, 44)]
        client.wait_until_live("app", 4)
        client.wait_until_live("app", client.restore("app", 2).version)
        assert routes(client) == [route(1, 11), route(2, 22), route(3, 33)]

        file = json.loads(client.document("metered", 1))
        file["entries"]["table_entries"] = [externs.host(1), externs.host(3)]
        assert client.apply("metered", json.dumps(file).encode()).discarded_rows == 0
        (host,) = client.entries("metered", table="ingress.hosts").table_entries
        assert list(host["match"].values()) == [[3, 48]]
        replacing = json.dumps(file | {"keep_entries": False}).encode()
        assert client.plan("metered", replacing).discarded[f"{p4.RATES_PREFIX}ingress.cell_rates"] == 1


def test_an_undo_to_a_version_whose_entries_are_stored_nowhere_is_refused(folder):
    def forget_what_it_started_from(stored: dict[str, bytes], app: str) -> dict[str, bytes]:
        versions = {
            k: msgspec.msgpack.decode(v) for k, v in stored.items() if k.startswith(f"versions/{app}")
        }
        return {key: items.encode(version | {"started_from": []}) for key, version in versions.items()}

    rewrite(folder, forget_what_it_started_from)
    with running_rig(folder) as rig:
        with pytest.raises(InputError, match="stored nowhere"):
            rig.client.restore("app", 2)
        assert routes(rig.client) == [route(1, 66), route(3, 33)]
        assert rig.client.restore("app", 1).version == 4


def test_rows_with_hidden_bits_come_to_match_and_displace_no_sound_one(folder):
    def write_hidden_bits(stored: dict[str, bytes], app: str) -> dict[str, bytes]:
        head, changes = msgspec.msgpack.decode(stored[log.head_key(app)]), []
        revision = head["revision"] + 1
        for key, port in ((0x34, 1), (0x44, 2), (0x33, 3)):
            body = items.encode_body(items.Body((), (("route", (port,)),)))
            value = items.value_of(revision << items.ORDER_BITS | port, body)
            changes.append(ItemChange(items.row_key([p4.Masked(key, 0xFF)], 0), value, is_new=True))
        record = log.record_of(revision, {Space(ItemKind.ROW, "routes"): changes})
        return {
            log.head_key(app): items.encode(head | {"revision": revision, "has_mended_keys": False}),
            log.record_key(app, 3, revision): items.encode(record),
        }

    rewrite(folder, write_hidden_bits)
    with running_rig(folder) as rig:
        assert routes(rig.client) == [route(1, 66), route(3, 33), route(4, 1)]
        rig.client.write("app", delete=[route(4)])
