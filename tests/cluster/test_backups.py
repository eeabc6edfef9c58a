"""Damage is found and healed, and never spreads to a backup."""

import json
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing
from dataclasses import replace

import httpx
import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster, running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.layout.machines import with_new_secrets
from tasuki.cluster.state import Role
from tasuki.control import given_versions, recovery
from tasuki.control.persistence import ledger, lineage, schema
from tasuki.errors import TasukiError
from tasuki.fabric import dump_fabric, load_fabric
from tasuki.place import Network
from tasuki.rollout import Observed, Situation, State
from tasuki.rollout.hardware import changes
from tasuki.rollout.model.records import (
    ChangeStep,
    FabricChangeRecord,
    HomeRecord,
    MachineRecord,
    Topology,
    pack,
)
from tasuki.software import THIS_SOFTWARE
from tasuki.store import Backup, read_backup
from tasuki.values.digests import digest
from tasuki.workload import clos
from tests.cluster.store_members import members_file, running_members
from tests.cluster.test_old_state import mark_of
from tests.cluster.test_up import tasuki
from tests.live.test_fabric_changes import pods
from tests.rollout.scenario import Scenario
from tests.support.cluster import FABRIC, RACKS, Rig, body, entries, running_rig
from tests.support.streams import patient_client, running_machines
from tests.support.waiting import eventually


@pytest.fixture
def rig(tmp_path):
    with running_rig(tmp_path / "state") as running:
        running.deploy("app", 100)
        yield running


def store(rig, *arguments):
    return tasuki("store", *arguments, "--state", rig.cluster.state.path)


def flip_one_byte(rig, blob):
    with closing(sqlite3.connect(rig.cluster.state.sqlite_file, timeout=30)) as database, database:
        key = f"blobs/{blob}/0"
        value = bytearray(database.execute("SELECT value FROM pairs WHERE key = ?", (key,)).fetchone()[0])
        value[len(value) // 2] ^= 1
        database.execute("UPDATE pairs SET value = ? WHERE key = ?", (value, key))


def test_a_damaged_store_replaces_no_good_backup_and_is_repaired_from_one(rig, tmp_path):
    good, salvaged = tmp_path / "good", tmp_path / "salvaged"
    assert store(rig, "backup", good).returncode == 0
    saved = good.read_bytes()
    rig.deploy("later", 200)
    flip_one_byte(rig, digest(body(100)))

    for arguments in (["verify"], ["backup", good], ["backup", good, "--salvage"]):
        failed = store(rig, *arguments)
        assert (failed.returncode, "version 1 of app is damaged" in failed.stderr) == (1, True)
    assert good.read_bytes() == saved

    epoch = rig.client.cluster().epoch
    assert store(rig, "backup", salvaged, "--salvage").returncode == 0
    assert "nothing was restored" in store(rig, "restore", salvaged, "--yes").stderr
    assert rig.client.cluster().epoch == epoch

    assert store(rig, "verify", "--repair-from", good).returncode == 0
    assert [each.name for each in rig.client.deployments()] == ["app", "later"]
    assert rig.client.restore("app", 1).version == 2


def test_a_store_that_was_lost_replaces_no_good_backup(tmp_path):
    file = tmp_path / "file"
    with running_rig(tmp_path / "state") as rig:
        assert store(rig, "backup", file).returncode == 0
        rig.deploy("app", 100)
        assert store(rig, "backup", file).returncode == 0
    saved = file.read_bytes()
    with running_rig(tmp_path / "empty") as rig:
        refused = store(rig, "backup", file)
        assert ("was not replaced" in refused.stderr, file.read_bytes()) == (True, saved)
        assert store(rig, "restore", file, "--yes").returncode == 0
        rig.clear()
        assert store(rig, "backup", file).returncode == 0


def test_a_new_store_that_has_counted_further_replaces_no_good_backup(rig, tmp_path):
    store(rig, "backup", tmp_path / "file").check_returncode()
    earlier, another = read_backup(tmp_path / "file"), Scenario()
    another.deploy("a", "x")
    new = another.leader.state.draft()
    new.serial = recovery.state_of(earlier).serial + 1
    values = schema.migration({}) | ledger.changes(State(), new)
    assert recovery.is_behind(replace(earlier, values=values), earlier)


@pytest.mark.parametrize("fate", ["lost", "rolled back", "restored"])
def test_a_store_whose_history_has_diverged_never_replaces_a_backup(tmp_path, fate):
    state, monday, tuesday = tmp_path / "state", tmp_path / "monday", tmp_path / "tuesday"
    with running_rig(state) as rig:
        rig.deploy("app", 100)
    assert store(rig, "backup", monday).returncode == 0
    shutil.copytree(state, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
    shutil.copy(monday, tuesday)
    with running_rig(state) as rig:
        rig.deploy("precious", 200)
    assert store(rig, "backup", tuesday).returncode == 0
    saved = tuesday.read_bytes()

    if fate == "restored":
        assert store(rig, "restore", monday, "--yes").returncode == 0
    with running_rig({"lost": tmp_path / "new", "rolled back": tmp_path / "copy"}.get(fate, state)) as rig:
        for number in range(3, 7):
            rig.deploy(f"other{number}", 100 * number)
            rig.client.delete(f"other{number}")
        refused = store(rig, "backup", tuesday)
        assert ("was not replaced" in refused.stderr, tuesday.read_bytes() == saved) == (True, True)
        assert (store(rig, "backup", monday).returncode == 0) == (fate != "lost")


def test_a_store_continues_its_own_backups_from_many_leaders_ago_and_none_from_before_lineages(rig, tmp_path):
    def led(copy, *, terms):
        for _ in range(terms):
            change = lineage.new_stretch(copy.values, after_commit=copy.last_commit)
            copy = replace(copy, values=copy.values | change, last_commit=copy.last_commit + 1)
        return copy

    assert store(rig, "backup", tmp_path / "file").returncode == 0
    saved = read_backup(tmp_path / "file")
    unnamed = replace(saved, values={key: value for key, value in saved.values.items() if key != "lineage"})
    for terms in (1, 256, 257, 300):
        assert not recovery.is_behind(led(saved, terms=terms), saved)
        assert recovery.is_behind(led(unnamed, terms=terms), unnamed)  # Its serial hides written rows.
        assert recovery.is_behind(led(unnamed, terms=terms), saved)
    assert recovery.is_behind(saved, unnamed)


def test_a_store_that_went_back_many_leaders_ago_is_still_behind_a_later_backup():
    def led(copy, *, terms):
        for _ in range(terms):
            copy = replace(copy, values=copy.values | lineage.new_stretch(copy.values, after_commit=0))
        return copy

    cluster = Scenario()
    cluster.deploy("a", "x")
    monday = led(Backup(1, schema.migration({}) | ledger.changes(State(), cluster.leader.state), []), terms=1)
    assert recovery.is_behind(led(monday, terms=300), replace(monday, last_commit=9))


def test_a_backup_replaces_no_other_kind_of_file_and_is_written_through_a_link(rig, tmp_path):
    precious, link, target = tmp_path / "kestrel.cluster", tmp_path / "latest", tmp_path / "monday"
    precious.write_text("secrets")
    for file in (precious, tmp_path):
        refused = store(rig, "backup", file)
        assert (refused.returncode, "is not a backup" in refused.stderr) == (1, True)
    assert precious.read_text() == "secrets"
    target.touch()
    link.symlink_to(target)
    store(rig, "backup", link).check_returncode()
    assert link.is_symlink() and recovery.state_of(read_backup(target)).named("app")


def test_a_blank_store_is_behind_a_backup_however_far_it_has_counted(rig, tmp_path):
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    earlier, blank = read_backup(tmp_path / "file"), State()
    blank.serial = recovery.state_of(earlier).serial + 1
    values = schema.migration({}) | ledger.changes(State(), blank)
    assert recovery.is_behind(replace(earlier, values=values), earlier)


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
@pytest.mark.timeout(300)
def test_a_machine_that_is_replaced_after_a_restore_into_a_lost_store_learns_the_present_fabric(tmp_path):
    with running_machines(pods(2), tmp_path) as (machines, client):
        client.apply_fabric(dump_fabric(pods(3)))
        eventually(lambda: client.fabric_change().state == "done")
        shares = {name: machine.processes().keys() for name, machine in machines.items()}
        assert tasuki("store", "backup", tmp_path / "backup", "--state", tmp_path / "a").returncode == 0
    added = pods(3).neighbours.keys() - pods(2).neighbours.keys()
    replaced = next(name for name in shares if shares[name] & added)
    for name in shares:
        shutil.rmtree(tmp_path / name / "disks")
    shutil.rmtree(tmp_path / replaced)

    with ExitStack() as stack:
        machines = {
            name: stack.enter_context(running_machine(tmp_path / "file", name, tmp_path / name))
            for name in shares
        }
        kept = machines[min(shares.keys() - {replaced})]
        stack.enter_context(patient_client(kept)).cluster()
        assert (
            tasuki("store", "restore", tmp_path / "backup", "--yes", "--state", kept.state.path).returncode
            == 0
        )
        eventually(lambda: machines[replaced].processes().keys() == shares[replaced])


def test_applying_the_same_deployment_again_heals_the_store(rig):
    flip_one_byte(rig, digest(body(100)))
    assert store(rig, "verify").returncode == 1
    rig.deploy("app", 100)
    assert store(rig, "verify").returncode == 0


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ("lacks a host", "which this fabric lacks"),
        ("smaller budget", "the budget is 2"),
        ("fewer stages", "stage"),
    ],
)
def test_a_backup_that_does_not_fit_the_fabric_is_refused_with_reasons(rig, tmp_path, change, complaint):
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    fabric = json.loads(dump_fabric(FABRIC))
    if change == "lacks a host":
        fabric = without(fabric, rig.client.deployment("app").hosts[0])
    elif change == "smaller budget":
        fabric["metadata_budget_bytes"] = 2
    else:
        for model in fabric["models"].values():
            model["stages"] = 1
    with (
        running_cluster(load_fabric(fabric), tmp_path / "other"),
        Client.from_state(tmp_path / "other") as client,
    ):
        refused = tasuki("store", "restore", tmp_path / "file", "--state", tmp_path / "other", "--yes")
        assert (refused.returncode, "app, version 1" in refused.stderr) == (3, True)
        assert complaint in refused.stderr
        assert (client.cluster().epoch, client.deployments()) == (1, [])


def without(fabric, switch):
    endpoints = [e | {"switches": [s for s in e["switches"] if s != switch]} for e in fabric["endpoints"]]
    return fabric | {
        "switches": [each for each in fabric["switches"] if each["name"] != switch],
        "links": [link for link in fabric["links"] if switch not in (link["a"], link["b"])],
        "endpoints": endpoints,
    }


def test_a_backup_is_restored_onto_a_fabric_that_lacks_only_an_idle_switch(rig, tmp_path):
    rig.client.drain("spare", api.MaintenanceRequest(switches=["pod0-leaf5"]))
    eventually(lambda: rig.client.maintenance("spare").state == "ready")
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    smaller = load_fabric(without(json.loads(dump_fabric(FABRIC)), "pod0-leaf5"))
    with (
        running_cluster(smaller, tmp_path / "other") as cluster,
        Client.from_state(tmp_path / "other") as client,
    ):
        other = Rig(cluster, client)
        assert store(other, "restore", tmp_path / "file", "--yes").returncode == 0
        assert mark_of(other, "app", 100) == 7


def test_a_restore_takes_a_running_cluster_back_to_the_backup(rig, tmp_path):
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    rig.deploy("app", 100, mark=8, size=32)
    rig.deploy("later", 200)
    assert store(rig, "restore", tmp_path / "file", "--yes").returncode == 0
    assert mark_of(rig, "app", 100) == 7
    assert [each.name for each in rig.client.deployments()] == ["app"]
    rig.deploy("later", 200)


def test_a_running_clusters_backup_holds_registers_and_unchanged_deployments_keep_their_own(rig, tmp_path):
    def remember(mark: int) -> None:
        for name, vni in (("app", 100), ("edited", 200), ("deleted", 300)):
            rig.client.write(name, modify=entries(mark)["table_entries"][-1:])
            eventually(lambda name=name, vni=vni: mark_of(rig, name, vni) == mark)

    rig.deploy("edited", 200)
    rig.deploy("deleted", 300)
    remember(8)
    assert store(rig, "backup", tmp_path / "file").stderr == ""
    remember(9)
    rig.deploy("edited", 200, size=32)
    rig.client.delete("deleted")
    for _ in range(2):
        store(rig, "restore", tmp_path / "file", "--yes").check_returncode()
        eventually(lambda: [each.serving for each in rig.client.deployments()] == [True] * 3)
        cells = {name: rig.client.registers(name)[0].cells for name in ("app", "edited", "deleted")}
        assert cells == {"app": {3: 9}, "edited": {3: 8}, "deleted": {3: 8}}


def test_a_backup_has_the_writes_and_a_restore_takes_the_switches_back_to_them(rig, tmp_path):
    def write_mark(mark):
        rig.client.write("app", modify=entries(mark)["table_entries"][-1:])

    write_mark(8)
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    write_mark(9)
    write_mark(10)
    assert store(rig, "restore", tmp_path / "file", "--yes").returncode == 0
    assert (mark_of(rig, "app", 100), rig.client.entries("app").revision) == (8, 4)
    write_mark(11)
    eventually(lambda: mark_of(rig, "app", 100) == 11)
    assert store(rig, "verify").returncode == 0


@pytest.mark.parametrize("kind", ["split", "bank"])
def test_applying_a_deployment_again_heals_a_blob_that_the_compiler_would_read(tmp_path, kind):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    [release] = recovery.state_of(read_backup(tmp_path / "file")).releases.values()
    flip_one_byte(rig, release.build.split if kind == "split" else release.build.banks[0])
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        assert mark_of(rig, "app", 100) == 7
        eventually(lambda: store(rig, "verify").returncode == 0)


def test_a_restore_is_refused_if_a_change_under_way_retires_a_rack_that_it_needs(rig, tmp_path):
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    copy, replaced = read_backup(tmp_path / "file"), State()
    wanted = replace(FABRIC, endpoints={name: FABRIC.endpoints[name] for name in RACKS[1:]})
    replaced.set_topology(
        Topology(pack(FABRIC), change=FabricChangeRecord(pack(wanted), ChangeStep.MOVING, "", ""))
    )
    with pytest.raises(api.RefusedError, match=RACKS[0]):
        recovery.ledger_after_restore(copy, FABRIC, ledger.changes(State(), replaced))


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
def test_a_stopped_cluster_on_etcd_is_backed_up_restored_and_started_with_a_damaged_disk(tmp_path):
    with running_rig(tmp_path, "etcd") as rig:
        rig.deploy("app", 100)
    assert store(rig, "backup", tmp_path / "file").returncode == 0
    assert store(rig, "restore", tmp_path / "file", "--yes").returncode == 0
    (rig.cluster.state.disk("store-1") / "member" / "snap" / "db").write_bytes(b"garbage" * 9999)
    with running_rig(tmp_path, "etcd") as rig:
        assert mark_of(rig, "app", 100) == 7
        assert "restored" in [event.kind for event in rig.client.events()]


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
@pytest.mark.timeout(300)
def test_a_cluster_that_died_between_a_new_certificate_and_its_key_is_verified(tmp_path):
    with running_cluster(clos(pods=1, racks=1, planes=1, spines=1), tmp_path, store="etcd") as cluster:
        blueprint = Blueprint.read(cluster.state.blueprint_file)
    [machine] = with_new_secrets(blueprint).machines.values()
    blueprint.store_tls(cluster.state).certificate.write_text(machine.certificate)
    assert tasuki("store", "verify", "--state", tmp_path).returncode == 0


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
@pytest.mark.timeout(300)
def test_a_stopped_cluster_on_several_machines_is_backed_up(tmp_path):
    with running_machines(pods(2), tmp_path):  # Two members are enough for it to come up.
        eventually(lambda: all(any((tmp_path / name).glob("disks/*/**/*.wal")) for name in "abc"))
    for name in "bc":  # As a member leaves it, when it moves to another machine.
        (tmp_path / name / "disks" / "store-0").mkdir()
    here = ("--state", tmp_path / "a")
    with ExitStack() as stack:
        servers = []
        for name in "abc":
            command = [sys.executable, "-m", "tasuki", "store", "serve", "--state", tmp_path / name]
            servers.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(servers[-1].terminate)
        assert all(server.stdout.readline().startswith(b"Started") for server in servers)
        eventually(lambda: tasuki("store", "verify", *here).returncode == 0)
        assert tasuki("store", "backup", tmp_path / "backup", *here).returncode == 0
        assert tasuki("store", "restore", tmp_path / "backup", "--yes", *here).returncode == 0
        assert tasuki("store", "backup", tmp_path / "after", *here).returncode == 0
    assert [server.returncode for server in servers] == [0, 0, 0]
    # No orchestrator has led in between.
    assert read_backup(tmp_path / "after").epoch == read_backup(tmp_path / "backup").epoch + 1
    with ExitStack() as stack:
        machines = [stack.enter_context(running_machine(tmp_path / "file", m, tmp_path / m)) for m in "abc"]
        assert "restored" in [each.kind for each in stack.enter_context(patient_client(machines[0])).events()]


def test_a_change_of_model_still_waits_for_its_machines_after_a_restore():
    switches = {
        name: replace(each, model=replace(each.model, stages=9)) for name, each in FABRIC.switches.items()
    }
    change = FabricChangeRecord(pack(replace(FABRIC, switches=switches)), ChangeStep.RESTARTING, "", "")
    replaced = State()
    replaced.set_topology(Topology(pack(FABRIC), change=change))
    replaced.machines["local"] = MachineRecord(THIS_SOFTWARE, outdated=dict.fromkeys(switches, "boot"))
    copy = Backup(1, schema.migration({}), [])
    state = ledger.load_state(recovery.ledger_after_restore(copy, FABRIC, ledger.changes(State(), replaced)))
    wait = changes.waiting_for(Situation(Network(state.topology.planned({})), state, Observed(), 0.0))
    assert "restarted" in str(wait)


def test_a_store_that_moves_to_another_cluster_file_leaves_its_homes_and_machines_behind():
    replaced, homes = State(), {"s": HomeRecord("new", 1, {})}
    replaced.set_topology(Topology(pack(FABRIC), homes={"s": HomeRecord("old", 9, {})}))
    replaced.machines["old"] = MachineRecord(THIS_SOFTWARE)
    copy, values = Backup(1, schema.migration({}), []), ledger.changes(State(), replaced)
    state = ledger.load_state(recovery.ledger_after_restore(copy, FABRIC, values, homes=homes, is_moved=True))
    assert (state.topology.homes, state.machines) == (homes, {})


def test_a_lost_store_is_restored_with_no_restart_of_the_control_plane(tmp_path):
    with (
        running_cluster(FABRIC, tmp_path / "state") as cluster,
        Client.from_state(cluster.state.path) as client,
    ):
        rig = Rig(cluster, client)
        rig.deploy("app", 100)
        assert store(rig, "backup", tmp_path / "file").returncode == 0
        for _ in range(2):  # Each is two changes of leader.
            assert store(rig, "restore", tmp_path / "file", "--yes").returncode == 0
            assert mark_of(rig, "app", 100) == 7
        rig.client.write("app", modify=entries(8)["table_entries"][-1:])
        for file in rig.cluster.state.path.glob("store.db*"):
            file.unlink()
        assert store(rig, "restore", tmp_path / "file", "--yes").returncode == 0
        for name in FABRIC.neighbours:
            rig.cluster.stop(name)
        for name in FABRIC.neighbours:
            rig.cluster.start(name)
        eventually(lambda: not rig.client.cluster().frozen)
        assert mark_of(rig, "app", 100) == 7


@pytest.mark.timeout(170)  # Less than a client waits for a long request.
def test_a_restore_gives_its_fabric_to_an_orchestrator_that_was_started_with_another(tmp_path):
    first, here = clos(pods=1, racks=1, planes=1, spines=1), ("--state", tmp_path / "state")
    (tmp_path / "jumbo").write_bytes(dump_fabric(replace(first, mtu_bytes=9000)))
    with (
        running_cluster(first, here[1], orchestrators=2, restart=False) as cluster,
        Client.from_state(here[1]) as client,
    ):
        leader = client.cluster().leader
        [bystander] = set(cluster.processes(Role.ORCHESTRATOR)) - {leader}
        cluster.signal(signal.SIGSTOP, bystander)
        tasuki("fabric", "apply", tmp_path / "jumbo", "--yes", *here).check_returncode()
        tasuki("store", "backup", tmp_path / "file", *here).check_returncode()
        for name in (leader, *first.neighbours):
            cluster.stop(name)
        for file in here[1].glob("store.db*"):
            file.unlink()
        tasuki("store", "restore", tmp_path / "file", "--yes", *here).check_returncode()
        cluster.signal(signal.SIGCONT, bystander)
        assert client.fabric().mtu_bytes == 9000


def test_a_leader_is_ready_after_a_restore_although_a_switch_is_powered_off(tmp_path):
    """A planned stop is waited for only while its leader is ready."""
    fabric, here = clos(pods=1, racks=1, planes=1, spines=1), ("--state", tmp_path / "state")
    with running_cluster(fabric, here[1], orchestrators=1) as cluster:
        cluster.stop(min(fabric.switches))
        tasuki("store", "backup", tmp_path / "file", *here).check_returncode()
        tasuki("store", "restore", tmp_path / "file", "--yes", *here).check_returncode()
        [url] = cluster.state.read_info().api
        eventually(lambda: httpx.get(f"{url}/readyz", trust_env=False).is_success)


def test_a_restore_while_the_controllers_are_out_of_reach_freezes_no_leader(tmp_path):
    fabric, here = clos(pods=1, racks=1, planes=1, spines=1), ("--state", tmp_path / "state")
    with (
        running_cluster(fabric, here[1], orchestrators=1, restart=False) as cluster,
        Client.from_state(here[1]) as client,
    ):
        leader, controllers = client.cluster().leader, cluster.processes(Role.CONTROLLER)
        tasuki("store", "backup", tmp_path / "file", *here).check_returncode()
        for _ in range(3):  # The controllers follow three later leaders.
            cluster.stop(leader)
            cluster.start(leader)
            followed = client.cluster().epoch
        for name in (leader, *fabric.neighbours):
            cluster.stop(name)
        for file in here[1].glob("store.db*"):
            file.unlink()
        cluster.signal(signal.SIGSTOP, *controllers)
        restored = tasuki("store", "restore", tmp_path / "file", "--yes", *here)
        cluster.signal(signal.SIGCONT, *controllers)
        restored.check_returncode()
        for name in (*fabric.neighbours, leader):
            cluster.start(name)
        eventually(lambda: (status := client.cluster()).frozen or status.epoch > followed)
        frozen = client.cluster().frozen
        tasuki("store", "restore", tmp_path / "file", "--yes", *here).check_returncode()
        eventually(lambda: not client.cluster().frozen)
    assert not frozen


@pytest.fixture
def foreign_etcd(tmp_path):
    with members_file(tmp_path) as file, running_members(file) as members:
        yield members.store_url()


@pytest.mark.timeout(300)
def test_an_external_etcd_serves_one_cluster_until_it_is_restored_to_another(tmp_path, foreign_etcd):
    url, second = foreign_etcd, ("--state", tmp_path / "second")
    with running_rig(tmp_path / "first", url) as rig:
        rig.deploy("app", 100)
        fabric = tmp_path / "first" / "fabric.json"
        with pytest.raises(TasukiError, match="did not start"), running_cluster(fabric, second[1], store=url):
            pass
        assert "belongs to another cluster" in (second[1] / "logs" / "orchestrator-0.log").read_text()
        assert mark_of(rig, "app", 100) == 7
    assert tasuki("store", "backup", tmp_path / "file", *second).returncode == 0
    assert tasuki("store", "restore", tmp_path / "file", "--yes", *second).returncode == 0
    with running_rig(second[1], url) as rig:
        assert mark_of(rig, "app", 100) == 7


def test_a_restore_after_a_lost_store_gives_no_version_number_again(tmp_path):
    with running_rig(tmp_path / "state") as rig:
        rig.deploy("app", 100)
        store(rig, "backup", tmp_path / "file").check_returncode()
        rig.deploy("app", 100, mark=8)
        eventually(lambda: 2 in given_versions.read(rig.cluster.state.versions_file).values())
    for file in rig.cluster.state.path.glob("store.db*"):
        file.unlink()
    store(rig, "restore", tmp_path / "file", "--yes").check_returncode()
    with running_rig(tmp_path / "state") as rig:
        assert rig.client.deployment("app").version == 1
        rig.deploy("app", 100, mark=9)
        assert rig.client.deployment("app").version == 3
