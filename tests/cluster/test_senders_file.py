"""The supervisor tells its running endpoints from which addresses the cluster's machines send."""

from dataclasses import replace

import msgspec

from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.blueprint import MachineSpec
from tasuki.cluster.state import StateFolder
from tasuki.wire.directory import DefaultSenders

ALONE = drafting.blank({"a": MachineSpec("198.18.0.1")}, "etcd")


def senders_of(blueprint, folder):
    blueprint.install(state := StateFolder(folder), "a")
    directory = blueprint.directory(state)
    assert (
        msgspec.json.decode(directory.senders_file.read_bytes(), type=DefaultSenders)
        == directory.default_senders
    )
    return set(directory.default_senders.machines)


def test_a_machine_may_send_from_its_addition_until_its_removal(tmp_path):
    grown = replace(ALONE, machines={**ALONE.machines, "b": MachineSpec("198.18.0.2")})
    assert senders_of(grown, tmp_path) - senders_of(ALONE, tmp_path) == {"198.18.0.2/32"}


def test_the_machine_may_send_from_its_vxlan_host(tmp_path):
    assert "198.18.0.9/32" in senders_of(replace(ALONE, vxlan_host="198.18.0.9"), tmp_path)
