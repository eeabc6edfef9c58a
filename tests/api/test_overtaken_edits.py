"""An edit that is overtaken before it serves has changed nothing, even if it removed a table."""

import json

import pytest

from tests.api.test_entries import LAST, row
from tests.api.test_history import written

SPARE = "spare"


def with_a_spare_table(app, **keys) -> bytes:
    document = json.loads(app.body(**keys))
    pipeline = document["program"]["pipelines"][0]
    first = next(table for table in pipeline["tables"] if table["name"] == "step0")
    following = dict.fromkeys(first["next_tables"], "step0")
    pipeline["tables"].append(
        first | {"name": SPARE, "id": 99, "next_tables": following, "base_default_next": "step0"}
    )
    pipeline["init_table"] = SPARE
    return json.dumps(document).encode()


def spare_rows(client) -> dict[int, int]:
    found = (each for each in client.entries("app").table_entries if each["table"] == SPARE)
    return {each["match"]["key"]: each["action_params"]["to"] for each in found if "match" in each}


@pytest.mark.parametrize("keeps_entries", [True, False])
def test_a_written_row_outlasts_an_overtaken_edit_that_removed_its_table(app, keeps_entries):
    client = app.client
    client.wait_until_live("app", client.apply("app", with_a_spare_table(app)).version)
    client.pause("app")
    client.apply("app", with_a_spare_table(app, size=65, keep_entries=keeps_entries))
    client.write("app", insert=[row(SPARE, 1, 9)])
    client.apply("app", app.body(keep_entries=True, accept_loss=True))
    client.stop_cluster()  # No version flips in a stopped cluster.
    client.resume("app")
    client.apply("app", with_a_spare_table(app))
    assert spare_rows(client) == {1: 9}


def test_a_written_row_that_equals_an_old_files_outlasts_held_undos_and_an_edit_that_keeps_it(app):
    client, document = app.client, json.loads(app.body())
    document["entries"]["table_entries"].append(row(LAST, 102, 1))
    with_the_row = client.apply("app", json.dumps(document).encode()).version
    client.wait_until_live("app", with_the_row)
    keeping = app.edit(keep_entries=True).version
    client.pause("app")
    undone = client.restore("app", keeping).version
    client.restore("app", with_the_row)
    client.apply("app", app.body(keep_entries=True))
    assert written(client) == {102: 1}
    client.restore("app", undone)
    assert written(client) == {102: 1}


def test_an_edit_that_is_overtaken_with_no_pause_has_discarded_no_write(app):
    client, document = app.client, json.loads(app.body())
    client.write("app", insert=[row(LAST, 102, 9)])
    document["entries"]["table_entries"].append(row(LAST, 102, 1))
    client.stop_cluster()  # No version flips in a stopped cluster.
    assert client.apply("app", json.dumps(document).encode()).discarded_rows == 1
    client.apply("app", app.body())
    assert written(client) == {102: 9}
