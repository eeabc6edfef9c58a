"""Cluster files that add and remove machines, and what a machine makes of them."""

import shutil
import subprocess
from dataclasses import replace

import pytest

from tasuki.cluster.layout import membership, rotation
from tasuki.cluster.layout.machines import draft_cluster, with_new_secrets
from tasuki.errors import ConflictError, InputError
from tests.cluster.test_up import tasuki
from tests.support.cluster import FABRIC


@pytest.fixture(scope="module")
def first():
    control = {f"c{number}": f"127.0.0.{number + 10}" for number in range(3)}
    return draft_cluster(FABRIC, {"a": "127.0.0.2"}, control_hosts=control, first_port=7400)


@pytest.fixture(scope="module")
def added(first):
    return membership.with_machine(first, "d", "127.0.0.3")


def test_an_added_machine_changes_no_secret_and_no_other_certificate(first, added):
    assert added.keys() == first.keys()
    assert added.machines.items() > first.machines.items()
    assert added.all_probe_ports().keys() == {"a", "d"}


def test_a_removed_machines_control_plane_goes_to_one_without_a_store_member(added):
    removed = membership.without_machine(added, "c2")
    assert removed.control_on("d") == added.control_on("c2")
    assert removed.former_peers == (added.store_member_url("store-2", "peer"),)


def test_a_store_member_that_moves_back_gets_a_new_address(added):
    there = membership.with_control_moved(added, ["store-2"], "d")
    back = membership.with_control_moved(there, ["store-2"], "c2")
    assert back.store_member_url("store-2", "peer") not in back.former_peers


def test_a_machine_with_nodes_is_not_removed_and_two_members_do_not_move_at_once(added):
    with pytest.raises(ConflictError, match="tasuki machines drain a"):
        membership.without_machine(added, "a")
    with pytest.raises(InputError, match="one at a time"):
        membership.with_control_moved(added, ["store-1", "store-2"], "d")


def test_a_machine_starts_with_the_later_layout_and_its_own_nodes(first, added):
    def with_a_node_retired(blueprint):
        return replace(blueprint, processes=dict(list(blueprint.processes.items())[:-1]))

    for file, folder in ((first, added), (added, first)):
        started = membership.resumed(file, with_a_node_retired(folder))
        assert (started.layout, started.machines) == (added.layout, added.machines)
        assert started.processes == with_a_node_retired(added).processes


def test_a_file_that_was_made_beside_the_one_in_use_is_refused(first, added):
    rival = membership.with_machine(first, "e", "127.0.0.4")
    with pytest.raises(ConflictError, match="not made from"):
        membership.with_later_layout(added, rival)
    with pytest.raises(ConflictError, match="latest cluster file"):
        rotation.begin(added, with_new_secrets(first))
    assert (
        rotation.begin(added, with_new_secrets(added)).also_accepted.machines.keys() == added.machines.keys()
    )


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_systemd_finds_no_fault_in_the_unit(first, tmp_path):
    first.write(file := tmp_path / "100% $ecret.cluster")
    unit = tmp_path / "tasuki.service"
    options = ["--cluster", file, "--machine", "a", "--state", "/run/x", "--user", "root"]
    unit.write_text(tasuki("cluster", "unit", *options).stdout)
    assert '100%% $$ecret.cluster" "--machine" "a"' in unit.read_text()
    done = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
