"""Writes to a split program, over HTTP, as its packets and its tenant see them."""

import json
from contextlib import contextmanager

import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.errors import InputError, NotFoundError
from tests.api.test_inspection import settle
from tests.support.cluster import DEPTH, body, deployment, entries
from tests.support.programs import samples

LAST = f"step{DEPTH - 1}"


def row(table, key, to=None):
    action = {} if to is None else {"action_name": "set", "action_params": {"to": to}}
    return {"table": table, "match": {"key": key}} | action


def chain(a, value):
    """Rows in every table, and so in every segment, that turn a frame's `a` into `value`."""
    return [row("step0", a, value), *(row(f"step{i}", value, value) for i in range(1, DEPTH))]


@contextmanager
def refused(code, words=""):
    with pytest.raises(api.RefusedError) as caught:
        yield
    assert caught.value.reasons[0].code == code
    assert words in caught.value.reasons[0].message


def test_the_very_next_packet_meets_a_write_and_no_switch_is_touched(app):
    settle(app.rig, "app")
    client, before = app.client, app.client.routes("app").generation
    assert client.write("app", insert=chain(2, 50)) == api.Written(version=1, revision=1)
    assert app.answer_to(2) == 50
    for value in range(60, 80):
        client.write("app", modify=[row(LAST, 50, value)])
        assert app.answer_to(2) == value
    client.write("app", delete=[row(LAST, 50)], modify=[{"table": LAST, "default_action": True} | action(9)])
    assert (app.answer_to(2), app.answer_to(1)) == (9, 7)
    client.write("app", delete=[{"table": LAST, "default_action": True}, row(LAST, 1000 + DEPTH - 1)])
    assert (app.answer_to(2), app.answer_to(1)) == (0, 0)
    assert client.routes("app").generation == before
    traced = client.trace("app", api.TraceRequest(port=1, frame=samples.frame(a=2).hex()))
    lookups = [step.lookup for step in traced.steps if step.lookup and step.lookup.key]
    assert [each.hit for each in lookups] == [True] * (DEPTH - 1) + [False]


def action(to):
    return {"action_name": "set", "action_params": {"to": to}}


def test_entries_are_read_back_with_every_write(app):
    app.client.write("app", insert=[row("step1", 5, 6)])
    found = app.client.entries("app")
    assert (found.version, found.revision) == (1, 1)
    assert sorted(found.table_entries, key=str) == sorted(
        [*entries(7)["table_entries"], row("step1", 5, 6)], key=str
    )
    assert app.client.entries("app", table="step0").table_entries == [row("step0", 1, 1001)]
    with pytest.raises(NotFoundError, match="did you mean 'step"):
        app.client.entries("app", table="stpe0")


def test_a_write_that_fails_anywhere_changes_nothing(app):
    client, before = app.client, app.client.entries("app")
    with refused("entry_exists", "insert 1"):
        client.write("app", insert=[row("step3", 5, 5), row("step0", 1, 5)])
    with refused("entry_missing", "modify 0"):
        client.write("app", delete=[row("step0", 1)], modify=[row("step1", 9, 9)])
    with refused("table_full", "insert 63"):
        client.write("app", insert=[row("step2", key, 1) for key in range(300)])
    with pytest.raises(InputError, match="insert 1: key 'key': 256 does not fit in 8 bits"):
        client.write("app", insert=[row("step1", 5, 5), row("step0", 256, 5)])
    assert client.entries("app") == before


def test_a_key_makes_a_write_safe_to_repeat(app):
    first = app.client.write("app", insert=chain(2, 50), idempotency_key="k/1")
    app.client.write("app", delete=[row("step0", 2)])
    assert app.client.write("app", insert=chain(2, 50), idempotency_key="k/1") == first
    assert app.answer_to(2) == 0
    with pytest.raises(InputError, match="different request"):
        app.client.write("app", insert=chain(3, 51), idempotency_key="k/1")


def test_an_edit_keeps_written_rows_or_says_how_many_it_discards(app):
    app.client.write("app", insert=chain(2, 50))
    assert app.edit(size=128, mark=8, keep_entries=True).discarded_rows == 0
    assert (app.answer_to(2), app.answer_to(1)) == (50, 7)
    app.client.write("app", insert=chain(3, 51))
    app.client.wait_until_live("app", app.client.restore("app", 1).version)
    assert app.edit(mark=9).discarded_rows == 1  # The row that version 2 had kept against its file.
    assert (app.answer_to(3), app.answer_to(1)) == (51, 9)
    written = 2 * len(chain(2, 50))
    assert app.client.plan("app", app.body(keep_entries=False)).discarded_rows == written
    assert app.edit(keep_entries=False).discarded_rows == written
    assert (app.answer_to(2), app.answer_to(1)) == (0, 7)
    app.client.wait_until_live("app", app.client.restore("app", 4).version)
    assert (app.answer_to(2), app.answer_to(3), app.answer_to(1)) == (50, 51, 9)


def test_an_edit_that_cannot_keep_some_entries_names_them_until_they_are_deleted(app):
    narrower = deployment(app.vni, deliver_to=app.deliver_to, keep_entries=True, entries=None)
    for each in narrower["program"]["actions"]:
        for parameter in each["runtime_data"]:
            parameter["bitwidth"] = 8
    app.client.write("app", insert=chain(2, 50))
    with refused("entry_does_not_fit", "{\"key\":1} of table 'step0'"):
        app.client.apply("app", json.dumps(narrower).encode())
    app.client.write("app", delete=entries(7)["table_entries"])
    app.client.wait_until_live("app", app.client.apply("app", json.dumps(narrower).encode()).version)
    assert (app.answer_to(2), app.answer_to(1)) == (50, 0)


def test_a_write_during_a_pause_goes_to_both_versions_and_must_fit_both(app):
    app.client.pause("app")
    app.client.apply("app", app.body(size=128, mark=8))
    assert app.client.write("app", insert=chain(2, 50)).version == 2
    assert (app.answer_to(2), app.answer_to(1)) == (50, 7)
    with refused("table_full", "version 1, which still serves"):
        app.client.write("app", insert=[row("step2", key, 1) for key in range(100, 200)])
    app.client.resume("app")
    app.client.wait_until_live("app", 2)
    assert (app.answer_to(2), app.answer_to(1)) == (50, 8)


def test_copies_that_take_over_in_a_drain_have_every_write(app):
    app.client.write("app", insert=chain(2, 50))
    for value, switch in enumerate(app.client.deployment("app").hosts[:3], 60):
        app.client.drain("m", api.MaintenanceRequest(switches=[switch]))
        app.client.wait_until_drained("m")
        app.client.write("app", modify=[row(LAST, 50, value)])
        app.client.undrain("m")
        assert app.answer_to(2) == value


def test_a_tenant_writes_only_to_its_own_deployments(app):
    tenant = Client(app.rig.cluster.api, app.rig.add_tenant("acme", vni := app.rig.vni()))
    with pytest.raises(NotFoundError):
        tenant.write("app", insert=chain(2, 50))
    tenant.apply("app", body(vni))
    tenant.write("app", insert=chain(2, 50))
    assert (tenant.entries("app").revision, app.client.entries("app").revision) == (1, 0)


def test_new_entries_that_would_not_fit_beside_the_written_ones_get_new_segments(app):
    def reprogrammed():
        return sum(switch.reprogram_count for switch in app.client.switches())

    before = reprogrammed()
    app.client.write("app", insert=[row("step1", key, 1) for key in range(100, 130)])
    app.edit(mark=8, keep_entries=False)
    assert reprogrammed() == before
    app.client.write("app", insert=[row("step1", key, 1) for key in range(100, 160)])
    app.edit(entries={"table_entries": [row("step1", key, 2) for key in range(10)]}, keep_entries=False)
    assert reprogrammed() > before
