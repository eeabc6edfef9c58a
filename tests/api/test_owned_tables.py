"""Tables that belong to a deployment's file."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tasuki import api
from tests.api.test_entries import LAST, row
from tests.support.cluster import DEPTH, deployment, entries
from tests.support.waiting import eventually

FILE_KEY = 1000 + DEPTH - 1


def rows(app, table=LAST):
    found = app.client.entries("app", table=table).table_entries
    return {each["match"]["key"]: each["action_params"]["to"] for each in found if "match" in each}


@pytest.mark.parametrize("keep_entries", [None, True])
def test_owning_a_table_heals_its_drift_and_spares_the_others(app, keep_entries):
    app.client.write("app", delete=[row(LAST, FILE_KEY)], insert=[row(LAST, 5, 5), row("step0", 5, 5)])
    keys = {"owned_tables": [LAST], "keep_entries": keep_entries}
    plan = app.client.plan("app", app.body(**keys))
    assert (plan.discarded, list(plan.drift)) == ({LAST: 2}, ["step0"])
    assert app.edit(**keys).discarded_rows == 2
    assert (rows(app), rows(app, "step0")) == ({FILE_KEY: 7}, {1: 1001, 5: 5})
    assert app.answer_to(1) == 7
    app.edit(**keys, mark=9)
    assert app.answer_to(1) == 9
    assert list(app.client.drift("app")) == ["step0"]


def test_an_undo_brings_back_the_rows_that_owning_discarded(app):
    app.client.write("app", insert=[row(LAST, 5, 5)])
    app.edit(owned_tables=[LAST])
    app.client.wait_until_live("app", app.client.restore("app", 1).version)
    assert rows(app) == {FILE_KEY: 7, 5: 5}
    app.client.write("app", insert=[row(LAST, 6, 6)])
    app.client.wait_until_live("app", app.client.restore("app", 2).version)
    assert rows(app) == {FILE_KEY: 7}


@pytest.mark.parametrize(
    "write",
    [
        {"insert": [row("step0", 5, 5), row(LAST, 5, 5)]},
        {"insert": [row(LAST, key, 5) for key in range(2, 60)]},
        {"modify": [row(LAST, FILE_KEY, 5)]},
        {"delete": [row(LAST, FILE_KEY)]},
        {
            "modify": [
                {"table": LAST, "default_action": True, "action_name": "set", "action_params": {"to": 5}}
            ]
        },
    ],
)
def test_a_write_to_an_owned_table_is_refused_whole(app, write):
    app.edit(owned_tables=[LAST])
    before = app.client.entries("app")
    padded = json.dumps(write) + " " * (1 << 15)  # A long write is decided in runs.
    for content in (json.dumps(write), padded):
        answer = app.rig.http().post("/v1/deployments/app/entries", content=content)
        assert (answer.status_code, answer.json()["reasons"][0]["code"]) == (409, "owned_table")
    assert app.client.entries("app") == before


def test_a_table_is_free_only_once_no_version_that_owns_it_serves(app):
    app.edit(owned_tables=[LAST])
    app.client.pause("app")
    version = app.client.apply("app", app.body(size=65)).version
    with pytest.raises(api.RefusedError, match="version 2, which still serves"):
        app.client.write("app", insert=[row(LAST, 5, 5)])
    app.client.resume("app")
    app.client.wait_until_live("app", version)
    write = {"insert": [row(LAST, 5, 5)]}
    eventually(lambda: app.rig.http().post("/v1/deployments/app/entries", json=write).is_success)


def test_owning_behind_a_pause_discards_the_serving_versions_writes(app):
    app.client.pause("app")
    app.client.apply("app", app.body(mark=8))
    app.client.write("app", insert=[row(LAST, 5, 5)])
    held = app.client.apply("app", app.body(mark=9, owned_tables=[LAST]))
    assert held.discarded_rows == 1
    app.client.resume("app")
    app.client.wait_until_live("app", held.version)
    assert (rows(app), app.answer_to(1)) == ({FILE_KEY: 9}, 9)


def test_no_write_that_races_the_edit_stays_in_the_table(app):
    def write_until_refused():
        for key in itertools.cycle(range(2, 30)):
            for verb, given in (("insert", row(LAST, key, 5)), ("delete", row(LAST, key))):
                app.client.write("app", **{verb: [given]})

    app.client.write("app", insert=[row("step0", 5, 5), row(LAST, 40, 5)])
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_until_refused)
        app.edit(owned_tables=[LAST], size=65)
        assert writing.exception().reasons[0].code == "owned_table"
    assert rows(app) == {FILE_KEY: 7}


@pytest.mark.parametrize(
    ("wrong", "words"), [(["step9"], "step9"), (LAST, "owned_tables"), ([4], "owned_tables")]
)
def test_a_name_that_is_no_table_is_bad_input(app, wrong, words):
    for name, body in (
        ("app", app.body),
        ("new", lambda **keys: json.dumps(deployment(app.vni + 4, **keys))),
    ):
        answer = app.rig.http().put(f"/v1/deployments/{name}", content=body(owned_tables=wrong))
        assert answer.status_code == 422
        assert words in answer.json()["detail"]


def test_the_commands_say_what_the_file_owns(app, command, tmp_path):
    keys = json.loads(app.body(owned_tables=[LAST], keep_entries=True)) | {"entries": entries(9)}
    (file := tmp_path / "app.json").write_text(json.dumps(keys))
    planned = command(f"plan {file}")
    assert f"+ owned table {LAST}" in planned
    assert f"entries of {LAST}" in planned
    command(f"apply {file} --wait")
    assert f"The file owns {LAST}." in command("entries tables app")
    assert "only its file may change it" in command(f"entries add app {LAST} key=5 set to=5", exits=1)
