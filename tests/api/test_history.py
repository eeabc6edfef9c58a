"""Versions that are kept, their source, and deployments that come back."""

import asyncio
import itertools
import json
import os
import pty
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.control.leading.parcels import Parcel, parcel_of
from tasuki.errors import ConflictError, ForbiddenError, InputError, NotFoundError
from tasuki.inputs.sources import read_sources
from tasuki.p4c import has_p4c
from tasuki.place import Network
from tasuki.rollout import Situation, State
from tasuki.rollout.intent import trash
from tasuki.rollout.model.deletion_records import Deleted, Remains
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS, Deployment, Version
from tasuki.rollout.view.observed import Observed
from tasuki.store import read_backup
from tests.api.test_entries import LAST, chain, row
from tests.support.cluster import FABRIC, body, deployment, running_rig
from tests.support.waiting import eventually

EXAMPLES = Path(__file__).parents[2] / "examples"


def numbers(client, name="app"):
    return [each.number for each in client.versions(name)]


def rows(client, name="app"):
    return client.entries(name).table_entries


def written(client) -> dict[int, int]:
    found = (each for each in rows(client) if each["table"] == LAST and "match" in each)
    pairs = ((each["match"]["key"], each["action_params"]["to"]) for each in found)
    return {key: to for key, to in pairs if 100 < key < 200}


def test_a_deployment_keeps_as_many_versions_as_it_is_told(app, command):
    command("rollout history app --keep 12")
    for mark in range(12):
        app.client.apply("app", app.body(mark=10 + mark))
    assert (numbers(app.client), app.client.deployment("app").kept_versions) == (list(range(2, 14)), 12)
    app.client.wait_until_live("app", app.client.restore("app", 2).version)
    assert app.answer_to(1) == 10
    app.client.keep_versions("app", 10)
    assert len(numbers(app.client)) == 10
    for wrong in (9, 201, "12"):
        with pytest.raises(InputError, match="kept_versions"):
            app.client.keep_versions("app", wrong)


def test_comments_push_no_version_out_and_an_undo_reaches_across_them(app, command):
    app.client.write("app", insert=chain(5, 55))
    app.edit(mark=8, keep_entries=False)
    for number in range(KEPT_VERSIONS + 2):
        app.edit(mark=8, sources={"app.p4": f"// {number}"})
    assert numbers(app.client) == [1, 2, *range(5, 15)]
    assert "source" not in command("rollout diff app 2 5")
    app.client.wait_until_live("app", app.client.restore("app", 1).version)
    assert (app.answer_to(1), app.answer_to(5)) == (7, 55)


@pytest.mark.skipif(not has_p4c(), reason="needs p4c")
def test_plan_and_diff_show_the_lines_of_source_that_changed(rig, command, tmp_path):
    source = Path(shutil.copy(EXAMPLES / "controller/learning.p4", tmp_path / "mine.p4"))
    (header := tmp_path / "notes.p4").write_text("// Monday\n")
    source.write_text('#include "notes.p4"\n' + source.read_text())
    keys = {"program": "mine.p4", "ports": deployment(rig.vni())["ports"]}
    (file := tmp_path / "mine.json").write_text(json.dumps(keys))
    command(f"apply {file} --wait")
    header.write_text("// Tuesday\n")
    source.write_text("// Every line moves down.\n" + source.read_text())
    assert "+// Tuesday" in command(f"plan {file}")
    command(f"apply {file} --wait")
    shown = [line.strip() for line in command("rollout diff mine").splitlines()]
    assert {"~ source mine.p4", "+// Every line moves down.", "-// Monday"} <= set(shown)
    assert [each.is_cosmetic for each in rig.client.versions("mine")] == [False, True]


def test_sources_follow_includes_once_and_leave_out_what_is_missing(tmp_path):
    (tmp_path / "include").mkdir()
    (tmp_path / "a.p4").write_text('#include <core.p4>\n#include <b.p4>\n#include "gone.p4"\n')
    (tmp_path / "include/b.p4").write_text('#include "../a.p4"\n')
    assert list(read_sources(tmp_path / "a.p4", [tmp_path / "include"])) == ["a.p4", "include/b.p4"]


def test_sources_that_are_no_text_are_bad_input(rig):
    with pytest.raises(InputError, match="sources"):
        rig.client.apply("odd", body(rig.vni(), sources={"a.p4": 4}))


def test_a_deletion_is_undone_with_its_rows_which_stay_written_ones(app, command):
    app.client.write("app", insert=chain(5, 55), delete=[row("step0", 1)], modify=[row("step1", 1001, 9)])
    before, drift = rows(app.client), app.client.drift("app")
    assert "tasuki undelete app" in command("delete app")
    assert "app" in command("undelete")
    assert "It brings back 8 rows" in command("undelete app --wait")
    assert (rows(app.client), app.client.drift("app"), app.answer_to(5)) == (before, drift, 55)
    app.edit(mark=8)
    assert app.answer_to(5) == 55
    assert "app" not in [each.name for each in app.client.deleted()]


def test_an_undone_deletion_has_every_write_that_was_answered(app):
    answered = []

    def write_until_deleted():
        for table, key in itertools.product(range(6), range(2, 60)):
            app.client.write("app", insert=[row(f"step{table}", key, 5)])
            answered.append(row(f"step{table}", key, 5))

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_until_deleted)
        eventually(lambda: answered)
        app.client.delete("app")
        assert isinstance(writing.exception(), NotFoundError)
    app.client.undelete("app")
    present = rows(app.client)
    assert [each for each in answered if each not in present] == []


def test_an_undo_that_a_leaders_death_cuts_short_serves_only_once_it_has_all_rows(tmp_path):
    """The file is long enough to be stored in chunks, and the written rows take many writes."""
    written, *given = ([row(f"step{table}", key, 5) for key in range(2, 16_000)] for table in range(1, 6))
    with running_rig(tmp_path / "state") as rig, ThreadPoolExecutor() as pool:
        client, leader = rig.client, rig.client.cluster().leader
        rig.deploy("app", rig.vni(), size=16_000, entries={"table_entries": [*itertools.chain(*given)]})
        assert client.row_chunks("app", 1).chunks
        client.write("app", insert=written)
        before = rows(client)
        client.delete("app")
        with Client.from_state(tmp_path / "state") as undoer:
            undoing = pool.submit(undoer.undelete, "app")
            while not (undoing.done() or client.deployments()):
                pass
            client.write("app", insert=[answered := row("step0", 99, 5)])
            rig.cluster.signal(signal.SIGKILL, leader)
            client.wait_until_live("app", undoing.result().version)
        client.write("app", delete=[answered])
        assert (rows(client), client.deleted()) == (before, [])
        assert numbers(client) == [1]


def test_a_deletion_stays_undoable_while_its_name_or_its_vni_is_taken(app, command, tmp_path):
    def has_a_log_in_the_store() -> bool:
        command(f"store backup {tmp_path / 'backup'}")
        return any(":record:" in key for key in read_backup(tmp_path / "backup").values)

    app.client.write("app", insert=[row(LAST, 101, 1)])
    app.client.delete("app")
    app.rig.deploy("squatter", app.vni)
    with pytest.raises(InputError, match="in use"):
        app.client.undelete("app")
    eventually(lambda: not has_a_log_in_the_store())
    app.client.delete("squatter")
    http, key = app.rig.http(), {"Idempotency-Key": "back"}
    answer = http.post("/v1/deleted/app/restore", headers=key).json()
    assert (answer["version"], answer["restored_rows"]) == (1, 1)
    app.edit(mark=8)
    assert http.post("/v1/deleted/app/restore", headers=key).json() == answer
    app.client.delete("app")
    assert (http.post("/v1/deleted/app/restore", headers=key).json(), app.client.deployments()) == (
        answer,
        [],
    )
    app.rig.deploy("squatter", app.rig.vni())
    with pytest.raises(ConflictError, match="Another deployment"):
        app.client.undelete("squatter")


def test_a_purged_deployment_is_gone_for_good(app, command):
    command("delete app")
    assert "for good." in command("delete app --purge")
    assert "has been deleted and kept" in command("undelete app", exits=1)
    command("delete app --purge", exits=1)


def test_deletions_are_their_tenants_alone_and_end_with_it(app):
    rig = app.rig
    app.client.delete("app")
    with Client(rig.cluster.api, rig.add_tenant("acme", vni := rig.vni())) as acme:
        acme.apply("app", body(vni))
        acme.delete("app")
        assert [each.name for each in acme.deleted()] == ["acme.app"]
    rig.client.remove_tenant("acme")
    with Client(rig.cluster.api, rig.add_tenant("acme", vni)) as successor, pytest.raises(NotFoundError):
        successor.undelete("app")


def test_on_a_terminal_delete_asks_first(app):
    def answer(typed: bytes) -> int:
        ours, theirs = pty.openpty()
        os.write(ours, typed)
        line = [sys.executable, "-m", "tasuki", "delete", "app", "--state", app.rig.cluster.state.path]
        done = subprocess.run(line, stdin=theirs, capture_output=True)
        os.close(ours), os.close(theirs)
        return done.returncode

    assert (answer(b"n\n"), len(app.client.deployments())) == (1, 1)
    assert (answer(b"y\n"), len(app.client.deployments())) == (0, 0)


def test_the_trash_is_bounded_for_each_owner_and_emptied_after_a_day():
    state, remains = State(), Remains(Deployment("", "", "", 1, None), Version("", 1, "", "", 0, 0.0))
    for at_s, name in enumerate(("other.a", "acme.a", "acme.b", "acme.c")):
        trash.put(state, name, Deleted(name[:-2], "", at_s, remains, 40), most_bytes=100)
    assert list(state.trash) == ["other.a", "acme.b", "acme.c"]
    later = Situation(Network(FABRIC), state, Observed(), trash.KEPT_FOR_S + 2.5)
    assert list(trash.visible(later, None)) == list(trash.without_expired(later).trash) == ["acme.c"]
    assert list(trash.visible(replace(later, now_s=5), "other")) == ["other.a"]


@pytest.mark.parametrize("is_edited_since", [False, True])
def test_an_undo_takes_a_backups_rows_out_again_but_for_those_written_since(
    app, command, tmp_path, is_edited_since
):
    client, backup = app.client, tmp_path / "backup"
    client.write("app", insert=[row(LAST, key, 1) for key in (101, 102, 103, 104, 105)])
    command(f"store backup {backup}")
    client.write("app", modify=[row(LAST, 101, 9), row(LAST, 104, 9)], delete=[row(LAST, 102)])
    client.write("app", insert=[row(LAST, 106, 9)])
    command(f"store restore {backup} --only app --yes")
    client.wait_until_live("app", 2)
    assert written(client) == dict.fromkeys((101, 102, 103, 104, 105), 1)
    client.write("app", modify=[row(LAST, 104, 7)], insert=[row(LAST, 107, 7)])
    if is_edited_since:
        app.edit(mark=8, size=65)

    client.wait_until_live("app", client.restore("app", 1).version)
    assert written(client) == {101: 9, 103: 1, 104: 7, 105: 1, 106: 9, 107: 7}


@pytest.mark.parametrize("is_edited_since", [False, True])
def test_an_undo_of_a_restore_brings_back_no_row_that_was_deleted_since(
    app, command, tmp_path, is_edited_since
):
    client, backup = app.client, tmp_path / "backup"
    client.write("app", insert=[row(LAST, key, 1) for key in (101, 102, 103)])
    command(f"store backup {backup}")
    client.write("app", modify=[row(LAST, 102, 9), row(LAST, 103, 9)])
    command(f"store restore {backup} --only app --yes")
    client.wait_until_live("app", 2)
    client.write("app", delete=[row(LAST, 101), row(LAST, 102)])
    if is_edited_since:
        app.edit(mark=8, size=65)

    client.wait_until_live("app", client.restore("app", 1).version)
    assert written(client) == {103: 9}


def test_an_undo_behind_a_pause_brings_back_no_deleted_row_after_an_edit_that_kept_the_entries(app):
    def apply(rows: dict[int, int], **keys) -> int:
        document = json.loads(app.body(**keys))
        document["entries"]["table_entries"] += [row(LAST, key, to) for key, to in rows.items()]
        return client.apply("app", json.dumps(document).encode()).version

    client = app.client
    client.wait_until_live("app", apply({102: 1}))
    client.pause("app")
    without_it, with_it = apply({}, keep_entries=False), apply({102: 2}, keep_entries=False)
    client.write("app", delete=[row(LAST, 102)])
    client.restore("app", without_it)
    apply({102: 7}, keep_entries=True)
    client.restore("app", with_it)
    assert written(client) == {}


@pytest.mark.parametrize("then", ["restores again", "replaces the entries"])
def test_an_undo_takes_a_backups_rows_for_no_writes_although_a_later_version_set_them_aside(
    app, command, tmp_path, then
):
    client, backup = app.client, tmp_path / "backup"
    client.write("app", insert=[row(LAST, key, 1) for key in (101, 102, 103, 104)])
    command(f"store backup {backup}")
    client.write("app", modify=[row(LAST, 101, 9)], delete=[row(LAST, 102)], insert=[row(LAST, 106, 9)])
    command(f"store restore {backup} --only app --yes")
    client.wait_until_live("app", 2)
    client.write("app", modify=[row(LAST, 104, 7)], insert=[row(LAST, 107, 7)])
    if then == "restores again":
        command(f"store restore {backup} --only app --yes")
    else:
        client.apply("app", app.body(mark=8, keep_entries=False))
    client.wait_until_live("app", 3)

    client.wait_until_live("app", client.restore("app", 1).version)
    assert written(client) == {101: 9, 103: 1, 104: 7, 106: 9, 107: 7}


def test_one_deployment_is_restored_from_a_backup_and_no_other_is_touched(app, command, tmp_path):
    client, backup = app.client, tmp_path / "backup"
    app.rig.deploy("other", other_vni := app.rig.vni())
    client.write("app", insert=chain(5, 55))
    saved = rows(client)
    command(f"store backup {backup}")
    app.rig.deploy("other", other_vni, mark=9)
    client.write("app", delete=[row(LAST, 55)], insert=chain(6, 66))
    app.edit(mark=8, size=65)
    later = rows(client)

    assert "instead of its version 2" in command(f"store restore {backup} --only app --dry-run")
    assert "It has: app, other" in command(f"store restore {backup} --only ap", exits=1)
    command(f"store restore {backup} --only app", typed="y\n")
    client.wait_until_live("app", 3)
    assert (rows(client), app.answer_to(5), client.deployment("other").version) == (saved, 55, 2)

    client.wait_until_live("app", client.restore("app", 2).version)
    assert app.answer_to(6) == 66
    assert rows(client) == later

    command("delete app --purge")
    command(f"store restore {backup} --only app --yes")
    client.wait_until_live("app", 1)
    assert (rows(client), app.answer_to(5)) == (saved, 55)


def test_a_restore_leaves_a_pause_that_was_asked_for(app, command, tmp_path):
    client, backup = app.client, tmp_path / "backup"
    client.write("app", insert=chain(5, 55))
    command(f"store backup {backup}")
    app.edit(mark=8)
    command("rollout pause app")

    for version in (3, 4):
        assert "stays paused" in command(f"store restore {backup} --only app --yes")
        status = client.deployment("app")
        assert (status.state, status.version, status.live_version) == ("paused", version, 2)

    command("rollout resume app")
    client.wait_until_live("app", 4)
    assert app.answer_to(5) == 55
    assert "stays paused" not in command(f"store restore {backup} --only app --yes")
    client.wait_until_live("app", 5)


def test_a_restore_whose_rows_do_not_fit_changes_nothing(app, command, tmp_path):
    """Its 70 rows are sent with a version that has room for fewer."""

    def parcel_in(backup: Path) -> Parcel:
        command(f"store backup {backup}")
        return asyncio.run(parcel_of(read_backup(backup), "app"))

    small, keys = parcel_in(tmp_path / "small"), range(101, 171)
    app.edit(size=128)
    app.client.write("app", insert=[row(LAST, key, 1) for key in keys])
    whole = parcel_in(backup := tmp_path / "backup")
    app.client.write("app", delete=[row(LAST, key) for key in keys])
    remains, blobs = replace(small.remains, log=whole.remains.log), {**small.blobs, **whole.blobs}
    mixed = Parcel(remains, {each: blobs[each] for each in remains.blobs})
    with pytest.raises(InputError, match="do not fit"):
        app.client.restore_from_backup("app", msgspec.json.encode(mixed))
    assert (app.client.deployment("app").state, numbers(app.client), written(app.client)) == (
        "live",
        [1, 2],
        {},
    )

    command(f"store restore {backup} --only app --yes")
    app.client.wait_until_live("app", 3)
    assert len(written(app.client)) == 70
    app.client.wait_until_live("app", app.client.restore("app", 2).version)
    assert written(app.client) == {}


def test_what_the_operator_brings_back_must_be_within_its_tenants_rights(rig, command, tmp_path):
    restoring = f"store restore {tmp_path / 'backup'} --only acme.app --yes"
    with Client(rig.cluster.api, rig.add_tenant("acme", vni := rig.vni())) as acme:
        acme.apply("app", body(vni))
        command(f"store backup {tmp_path / 'backup'}")
        acme.delete("app")
    other_vni = rig.vni()
    rig.client.change_tenant("acme", api.TenantRequest(vnis=[api.VniRange(first=other_vni, last=other_vni)]))
    with pytest.raises(ForbiddenError, match="rights of acme"):
        rig.client.undelete("acme.app")
    assert "rights of acme" in command(restoring, exits=1)
    rig.client.remove_tenant("acme")
    rig.add_tenant("beta", vni)
    assert "belongs to beta" in command(restoring, exits=1)
    assert rig.client.deployments() == []


@pytest.mark.parametrize("wrong", [{}, {"remains": {"version": 1, "document": "0"}, "blobs": {"0": ""}}])
def test_a_body_that_is_from_no_backup_is_bad_input(rig, wrong):
    assert rig.http().put("/v1/restored/app", json=wrong).status_code == 422
