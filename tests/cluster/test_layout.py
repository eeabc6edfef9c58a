from contextlib import closing
from pathlib import Path

import pytest

from tasuki.cluster import Role, StateFolder
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.cluster.layout.ports import PortClaims
from tasuki.errors import InputError
from tasuki.workload import clos

HOSTS = {"a": "127.0.0.1", "b": "127.0.0.1", "c": "127.0.0.2"}


def test_a_domain_stays_on_one_machine_and_the_control_plane_is_spread(tmp_path):
    fabric = clos(pods=6)
    draft_cluster(fabric, HOSTS, control_hosts={}, first_port=7400).write(tmp_path / "file")
    blueprint = Blueprint.read(tmp_path / "file")
    machine = {name: process.machine for name, process in blueprint.processes.items()}
    homes = {(switch.domain, machine[name]) for name, switch in fabric.switches.items()}
    assert len(homes) == len({domain for domain, _ in homes})
    assert all(machine[name] == machine[endpoint.switches[0]] for name, endpoint in fabric.endpoints.items())
    for role in (Role.STORE, Role.ORCHESTRATOR, Role.SWITCH):
        assert {machine[name] for name in blueprint.names(role)} == set(HOSTS)


def test_every_machine_gets_its_share_of_the_spines():
    fabric = clos(pods=6, racks=8, planes=4, spines=2)
    hosts = {name: f"127.0.0.{number}" for number, name in enumerate("abcd", 1)}
    processes = draft_cluster(fabric, hosts, control_hosts={}, first_port=7400).processes
    assert sorted(processes[name].machine for name in fabric.switches if "spine" in name) == list("aabbccdd")


def test_no_address_or_device_id_is_given_twice(tmp_path):
    blueprint = draft_cluster(clos(pods=6), HOSTS, control_hosts={"d": "127.0.0.2"}, first_port=7400)
    addresses = [blueprint.address(name, port) for name, p in blueprint.processes.items() for port in p.ports]
    assert len(set(addresses)) == len(addresses)
    nodes = blueprint.directory(StateFolder(tmp_path)).nodes
    assert len({node.device_id for node in nodes.values()} - {0}) == len(nodes)
    assert not any(process.role.is_node for process in blueprint.share("d").values())


def test_too_many_ports_for_one_machine_are_refused():
    with pytest.raises(InputError, match="add a machine"):
        draft_cluster(clos(), HOSTS, control_hosts={}, first_port=16380)


def test_clusters_never_share_ports_nor_use_ephemeral_ones():
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    with closing(PortClaims()) as first, closing(PortClaims()) as second:
        taken = [claims.take() for _ in range(50) for claims in (first, second)]
        assert len(set(taken)) == len(taken)
        assert low < 10240 or not any(low <= port <= high for port in taken)
        assert not second.reclaim(taken[0])
