"""With no write in between, an undo shows the rows that its version had, whatever was undone meanwhile."""

import json

import pytest

from tests.api.test_history import LAST, row, written

RESUME = 0


@pytest.mark.parametrize(
    "steps",
    [
        (1, 1, 3),
        (1, 2, 3),
        (1, 2, 1),
        (1, 2, 2, 3),
        (1, 2, 3, 4, 5),
        (1, 2, RESUME, 1),
        (1, 2, RESUME, 3),
        (1, 1, RESUME, 3),
        (1, 3, 2, 4),
        (2, 1, 2, 3, 4),
        (1, 2, 1, 2, 3, 5),
    ],
    ids=str,
)
def test_undos_that_pass_over_a_held_undo_keep_what_it_brought_back(app, steps):
    client, rows, latest = app.client, {1: {101: 9}, 2: {}}, 2
    client.write("app", insert=[row(LAST, 101, 9)])
    client.wait_until_live("app", client.apply("app", app.body(mark=8, keep_entries=False)).version)
    client.pause("app")
    for number in steps:
        if number == RESUME:
            client.resume("app")
            client.wait_until_live("app", latest)
            continue
        latest = client.restore("app", number).version
        rows[latest] = rows[number]
        assert written(client) == rows[latest], f"version {latest}, an undo to {number}"


def test_an_undo_to_a_held_undo_that_was_passed_over_brings_back_no_row_that_was_deleted_since(app):
    client = app.client
    client.write("app", insert=[row(LAST, 101, 9), row(LAST, 102, 9), row(LAST, 103, 9)])
    client.wait_until_live("app", client.apply("app", app.body(mark=8, keep_entries=False)).version)
    client.pause("app")
    held = client.restore("app", 1).version
    client.write("app", delete=[row(LAST, 101)])
    client.restore("app", 2)
    client.write("app", insert=[row(LAST, 102, 7)])
    client.restore("app", held)
    assert written(client) == {102: 7, 103: 9}


def test_a_deletion_that_a_held_undo_brought_back_returns_with_an_undo_to_it(app):
    def apply(rows: dict[int, int], **keys) -> int:
        document = json.loads(app.body(**keys))
        document["entries"]["table_entries"] += [row(LAST, key, to) for key, to in rows.items()]
        return client.apply("app", json.dumps(document).encode()).version

    client = app.client
    client.pause("app")
    with_it = apply({102: 11})
    client.write("app", delete=[row(LAST, 102)])
    kept, last = apply({}, keep_entries=True), apply({}, keep_entries=True, size=64)
    client.resume("app")
    client.wait_until_live("app", last)
    client.pause("app")
    held = client.restore("app", kept).version
    client.restore("app", with_it)
    client.restore("app", held)
    assert written(client) == {}
