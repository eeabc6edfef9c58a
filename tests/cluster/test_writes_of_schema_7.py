"""Schema 7 inferred which rows are written. Its stores and backups open with the same rows, and a record.

`writes_of_schema_7` was written by Tasuki 0.7.0, and is never to be written again. Each test says what was
done to its deployments. The backup was made at the end, and a planned stop then left the folder.
"""

import lzma
import shutil
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from finsy.proto import p4r

from tasuki.control.persistence import opening
from tests.cluster.test_up import tasuki
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_externs import findings
from tests.p4runtime.test_keeping import met, submit, undo
from tests.support import externs
from tests.support.cluster import running_rig
from tests.support.programs.lab import Shape, route, rule
from tests.support.waiting import PATIENCE_S

WRITTEN = Path(__file__).parent / "writes_of_schema_7"
NAMES = "written", "reconciled", "kept", "discarded", "trimmed", "held", "held-argument", "restored", "sets"
PLAIN = Shape()


@pytest.fixture(scope="module", params=["folder", "backup"])
def rig(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    if request.param == "folder":
        (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
        shutil.copy(WRITTEN / "blueprint.json", folder)
    with running_rig(folder) as running:
        if request.param == "backup":
            tasuki(
                "store", "restore", WRITTEN / "running.backup", "--state", folder, "--yes"
            ).check_returncode()
        assert opening.FAULT not in [event.kind for event in running.client.events()]
        yield running


@pytest.fixture
def opened(rig):
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)

        def open_one(name: str, serving: int) -> Switch:
            rig.client.wait_until_live(name, serving)
            return Switch(rig, name, 5000 + 10 * NAMES.index(name), host, stack)

        yield open_one


def routes(switch: Switch) -> dict[int, int]:
    """Return the sum of each route's arguments, which is what a packet meets."""
    rows = switch.rig.client.entries(switch.name).table_entries
    return {row["match"]["a"]: sum(row["action_params"].values()) for row in rows if row["table"] == "routes"}


def test_modified_deleted_inserted_and_reinserted_rows_stay_written(opened):
    """Route 1 was modified, 2 deleted and 4 inserted. The first rule was deleted and inserted again."""
    switch = opened("written", 1)
    assert routes(switch) == {1: 12, 3: 33, 4: 44}
    switch.deploy(**PLAIN.keys(route(1, 11), route(2, 22), route(3, 34), rule(1, 3), rule(0, 4, mask=0)))
    assert [met(switch, key)[:2] for key in (1, 2, 3, 4)] == [(12, 4), (0, 4), (34, 4), (44, 4)]
    undo(switch, 1)
    assert routes(switch) == {1: 12, 3: 33, 4: 44}


def test_the_rows_of_a_controllers_version_are_still_the_last_files(opened):
    """Route 1 was modified after a `RECONCILE_AND_COMMIT`."""
    switch = opened("reconciled", 2)
    assert routes(switch) == {1: 12, 2: 22}
    switch.deploy(**PLAIN.keys(route(1, 11)))
    assert routes(switch) == {1: 12}


def test_rows_that_an_edit_has_kept_are_written(opened):
    """The second file had `keep_entries: true`, and only route 1, with 99."""
    switch = opened("kept", 2)
    assert routes(switch) == {1: 11, 2: 22}
    switch.deploy(**PLAIN.keys(route(1, 99), route(3, 33)))
    assert routes(switch) == {1: 11, 2: 22, 3: 33}


def test_an_undo_brings_back_discarded_rows_and_trimmed_arguments(opened):
    """One had an edit with `keep_entries: false`. In the other, an undo took an offset of 100 from a row."""
    discarded, trimmed = opened("discarded", 2), opened("trimmed", 3)
    assert (routes(discarded), routes(trimmed)) == ({1: 13}, {1: 5})
    assert undo(discarded, 1).restored_rows == 2
    undo(trimmed, 2)
    assert (routes(discarded), routes(trimmed)) == ({1: 12, 2: 22}, {1: 105})


def test_a_held_edit_has_discarded_nothing(opened):
    """Route 2 was inserted. Behind a pause came an edit with `keep_entries: false`, and then route 3."""
    switch = opened("held", 1)
    client = switch.rig.client
    assert routes(switch) == {1: 13, 3: 33}
    version = client.restore("held", 1).version
    client.resume("held")
    client.wait_until_live("held", version)
    assert routes(switch) == {1: 11, 2: 22, 3: 33}


def test_an_argument_that_only_a_held_version_has_outlasts_another_edit(opened):
    """Behind a pause, an edit added the offset, and a row was written with one of 100."""
    switch = opened("held-argument", 1)
    version = submit(
        switch, **Shape(has_offset=True).keys(route(2) | {"action_params": {"value": 1, "offset": 1}})
    ).version
    switch.rig.client.resume(switch.name)
    switch.rig.client.wait_until_live(switch.name, version)
    assert [met(switch, key).route for key in (1, 2)] == [105, 2]


def test_an_undo_takes_out_the_rows_of_a_restore(opened):
    """After a backup of routes 1 and 3, route 1 was modified, 2 inserted and 3 deleted. It was restored."""
    switch = opened("restored", 2)
    assert routes(switch) == {1: 1, 3: 1}
    undo(switch, 1)
    assert routes(switch) == {1: 9, 2: 9}


def test_a_written_value_set_outlasts_an_edit(opened):
    switch = opened("sets", 2)
    switch.deploy(**externs.KEYS)
    assert findings(switch, externs.frame(1, kind=3))[0].is_special


def test_an_undo_brings_back_a_value_set_that_an_edit_has_discarded(tmp_path):
    """In a backup of its own, a controller wrote the member 3, and an edit had `keep_entries: false`."""
    with running_rig(tmp_path) as rig:
        backup = WRITTEN / "discarded_set.backup"
        tasuki("store", "restore", backup, "--state", tmp_path, "--yes").check_returncode()
        rig.client.wait_until_live("switch", 3)
        answer = rig.client.restore("switch", 2)
        with ExitStack() as stack:
            controller = Switch(rig, "switch", 5000, None, stack).primary()
            (value_set,) = controller.read(p4r.ValueSetEntry())
    assert [each.match[0].exact.value for each in value_set.members] == [b"\3"]
    assert answer.restored_rows == 1
