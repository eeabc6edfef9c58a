"""The client knows which document the cluster would store, so it can tell that a file has not changed."""

import json

import pytest

from tasuki import api
from tasuki.client.chunks import as_stored, with_chunks_named
from tasuki.control.compiling.request import read_sent_request
from tasuki.entries.large_files import chunks_in, with_in_place_of_chunks
from tasuki.errors import InputError
from tasuki.inputs import plain_entries

ROW = {"table": "hosts", "action_name": "forward", "action_params": {"port": 1}}
DOCUMENT = {"program": {}, "ports": [{"port": 1, "endpoint": "rack0", "vni": 1}]}


@pytest.mark.parametrize("count", [3, 30_000], ids=["small", "large"])
@pytest.mark.parametrize(
    ("in_entries", "in_document"),
    [
        ({}, {}),
        ({"_comment": "generated"}, {}),
        ({"clone_session_entries": None}, {"accept_loss": True}),
        ({"version": 2, "revision": 9}, {}),
        ({}, {"accept_loss": True}),
        ({}, {"key_changes": {}}),
    ],
    ids=str,
)
def test_the_client_derives_what_the_cluster_stores(count, in_entries, in_document):
    rows = [ROW | {"match": {"destination": number}} for number in range(count)]
    body = json.dumps(DOCUMENT | {"entries": in_entries | {"table_entries": rows}} | in_document).encode()
    stored = read_sent_request("app", body)[1] or body
    chunks = [api.RowChunk(name=c.name, size_bytes=c.size_bytes, head=c.head) for c in chunks_in(stored)]
    assert bool(chunks) == (count > 3)
    named = b"".join(with_in_place_of_chunks(stored, (b'"%b"' % each.name.encode() for each in chunks)))
    assert as_stored(with_chunks_named(body, chunks), is_in_chunks=bool(chunks)) == named


def test_a_listing_is_an_entries_file_but_a_stray_version_is_no_note():
    listing = api.Entries(version=2, revision=9, counts={"hosts": 1}, table_entries=[ROW]).model_dump()
    assert plain_entries(listing) == {"table_entries": [ROW]}
    with pytest.raises(InputError, match="no key 'version'"):
        plain_entries({"version": 2, "table_entries": [ROW]})
