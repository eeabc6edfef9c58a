"""What Tasuki 0.7.0 has deleted or backed up comes back.

That release wrote `deletions_of_schema_7.backup`, which is never to be written again. Only its deletions were
then dated to the year 2100, so that they do not expire. It has:

- `groups`, with all that `write_a_group` writes; `rates`, with rates for a cell and for a row; `strings`,
  with a route for "red"; and `unwritten`, with its file's route 1. All are deleted.
- `rows`, which is deleted, and `live`. Both have the `FILE`. Route 1 was modified and route 2 deleted, and
  two rules of one priority and a clone session were inserted.
"""

import socket
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.cluster.test_up import tasuki
from tests.p4runtime import test_language
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_externs import row
from tests.p4runtime.test_keeping import instances, met, rates
from tests.p4runtime.test_one_switch import adding
from tests.support import externs
from tests.support.cluster import running_rig
from tests.support.p4runtime import frame
from tests.support.programs.lab import EGRESS_CLONE, INGRESS_CLONE, Met, Shape, route
from tests.support.waiting import PATIENCE_S

BACKUP = Path(__file__).with_name("deletions_of_schema_7.backup")
FILE = Shape(clones=(INGRESS_CLONE, EGRESS_CLONE)).keys(route(1, 11), route(2, 22), route(3, 33))


@pytest.fixture(scope="module")
def restored_rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        restore(rig)
        yield rig


def restore(rig, *options: str) -> None:
    done = tasuki("store", "restore", BACKUP, "--state", rig.cluster.state.path, "--yes", *options)
    assert done.returncode == 0, done.stderr


@pytest.fixture
def undeleted(restored_rig):
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)

        def undelete(name: str, vni: int) -> Switch:
            restored_rig.client.wait_until_live(name, restored_rig.client.undelete(name).version)
            return Switch(restored_rig, name, vni, host, stack)

        yield undelete


def expect_the_written_rows(switch: Switch) -> None:
    """The file is applied again to have packets delivered here, and must keep what was written."""
    switch.deploy(**FILE)
    assert [met(switch, key) for key in (1, 2, 3)] == [Met(12, 4), Met(0, 4), Met(33, 4)]
    assert instances(switch, INGRESS_CLONE, 2) == instances(switch, EGRESS_CLONE, 2) == [0, 3]


def test_rows_and_the_sessions_of_both_pipelines_come_back(undeleted):
    switch = undeleted("rows", 5040)
    expect_the_written_rows(switch)
    switch.name, switch.vni = "live", 5050
    switch.rig.client.write("live", delete=[route(1)], insert=[route(2, 23)])
    restore(switch.rig, "--only", "live")
    expect_the_written_rows(switch)


def test_members_groups_and_default_actions_come_back(undeleted):
    switch = undeleted("groups", 5000)
    assert switch.primary().read(adding(30)) == [adding(30)]
    switch.deploy()
    assert switch.mark_of(frame(1)) == 35


def test_rates_strings_and_a_files_rows_come_back(undeleted):
    controller, rated = undeleted("rates", 5010).primary(), row(1, meter_config=externs.bursts(1, 2))
    assert controller.read(rates(2), rated) == [rates(2), rated]
    assert test_language.routes(undeleted("strings", 5020).primary()) == [test_language.route(b"red", 1)]
    rows = undeleted("unwritten", 5030).rig.client.entries("unwritten").table_entries
    assert [each["action_params"] for each in rows] == [{"value": 11}]
