"""`tasuki fabric import --stock` finds each switch's address and ports in a lab's file."""

import json

import pytest
from typer.testing import CliRunner

from tasuki.cli.root import app
from tasuki.errors import InputError
from tasuki.fabric import Link, StockSwitch, load_fabric

LAB = """
name: ring
topology:
  defaults: {kind: linux}
  kinds:
    linux: {image: p4lang/behavioral-model}
  groups:
    core:
      exec:
        - ip link set eth1 up
        - sh -c 'simple_switch_grpc --no-p4 -i7@eth10 -i 8@eth1 -- --cpu-port=510 &'
  nodes:
    published:
      ports: ["9090:9090", "50001:50051/tcp"]
      cmd: >
        bash -c "sleep 2 && simple_switch_grpc --device-id 3 --no-p4
        -i 1@eth1 --interface=2@eth2 -i 3@eth3 -i 4@eth4
        -- --grpc-server-addr 0.0.0.0:50051 --cpu-port 510"
    fixed: {group: core, mgmt-ipv4: 172.20.20.11}
    scripted: {cmd: /start.sh}
    server: {image: alpine}
  links:
    - endpoints: ["published:eth1", "fixed:eth10"]
    - endpoints: [{node: scripted, interface: eth5}, {node: published, interface: eth2}]
    - endpoints: ["published:eth3", "scripted:eth6"]
    - endpoints: ["fixed:eth1", "scripted:eth1"]
    - endpoints: ["server:eth1", "published:eth4"]
"""
TUTORIAL = {
    "hosts": {"h1": {"ip": "10.0.1.1/24"}},
    "switches": {"s10": {"cpu_port": 510}, "s2": {"cpu_port": "510"}, "s1": {"runtime_json": "s1.json"}},
    "links": [["h1", "s1-p1"], ["s1-p2", "s2-p4"], ["s10-p1", "s2-p3", "0", 5]],
}
SAVED = {
    "nodes": [
        {"id": "h1", "isHost": True},
        {"id": "s1", "device_id": 1, "grpc_port": 9559, "grpc_ip": "0.0.0.0"},
        {"id": "s2", "device_id": 2, "grpc_port": 9560},
    ],
    "links": [
        {"source": "h1", "target": "s1", "node1": "h1", "port1": 0, "node2": "s1", "port2": 1},
        {"source": "s1", "target": "s2", "node1": "s2", "port1": 5, "node2": "s1", "port2": 2},
    ],
}


@pytest.fixture
def imported(tmp_path):
    def run(lab, *options, name="lab.yml"):
        (tmp_path / name).write_text(lab if isinstance(lab, str) else json.dumps(lab))
        arguments = ["fabric", "import", str(tmp_path / name), *options]
        result = CliRunner().invoke(app, arguments, catch_exceptions=False)
        return load_fabric(result.stdout_bytes), result.stderr

    return run


def stock_of(fabric):
    return {name: switch.stock for name, switch in fabric.switches.items()}


def test_containerlab_switches_are_read_from_their_commands_or_guessed_aloud(imported):
    fabric, said = imported(LAB, "--stock", "--mbps", "100")
    assert stock_of(fabric) == {
        "published": StockSwitch("127.0.0.1:50001", 3, (("fixed", 1), ("scripted", 2))),
        "fixed": StockSwitch("172.20.20.11:9559", 0, (("published", 7), ("scripted", 8))),
        "scripted": StockSwitch("clab-ring-scripted:9559", 0, (("fixed", 1), ("published", 5))),
    }
    assert Link("published", "scripted", 100) in fabric.links and "Cables left out: 1." in said
    assert "simple_switch_grpc on scripted." in said and "does not put it there: scripted." in said


@pytest.mark.parametrize(("prefix", "host"), [('""', ""), ("__lab-name", "ring-"), ("my", "my-ring-")])
def test_a_containers_name_follows_the_labs_prefix(imported, prefix, host):
    fabric, _ = imported(f"prefix: {prefix}{LAB}", "--stock")
    assert stock_of(fabric)["scripted"].address == f"{host}scripted:9559"


def test_the_tutorials_switches_are_numbered_in_mininets_order(imported):
    fabric, said = imported(TUTORIAL, "--stock")
    assert stock_of(fabric) == {
        "s1": StockSwitch("127.0.0.1:50051", 0, (("s2", 2),)),
        "s2": StockSwitch("127.0.0.1:50052", 1, (("s1", 4), ("s10", 3))),
        "s10": StockSwitch("127.0.0.1:50053", 2, (("s2", 1),)),
    }
    assert "does not put it there: s1." in said


def test_a_saved_p4_utils_link_may_have_its_ports_in_the_other_order(imported):
    assert stock_of(imported(SAVED, "--stock")[0]) == {
        "s1": StockSwitch("127.0.0.1:9559", 1, (("s2", 2),)),
        "s2": StockSwitch("127.0.0.1:9560", 2, (("s1", 5),)),
    }


@pytest.mark.parametrize(
    ("lab", "complaint"),
    [
        (LAB.replace("-i7@eth10", ""), "-i PORT@eth10.* port of fixed"),
        (LAB.replace("{cmd: /start.sh}", "{kind: nokia_srlinux}"), "scripted.*only BMv2"),
        (LAB.replace("-i 1@eth1", "-i 300@eth1"), "ports.*<= 255"),
        (
            LAB.replace("--device-id", "--device-id $ID --x"),
            r"published.*`--device-id \$ID` has no plain number",
        ),
        (LAB.replace("-server-addr", "-server-addr 0.0.0.0:$PORT --x"), r":\$PORT` has no plain number"),
        (TUTORIAL | {"links": [["s1", "s2-p1"]]}, r"links.0. must name both its ports"),
        ({"topology": TUTORIAL}, "topology.json that it then saves"),
        (SAVED | {"nodes": [*SAVED["nodes"], {"id": "s3"}]}, "s3 has no `grpc_port`"),
    ],
    ids=["interface", "kind", "high port", "variable id", "variable port", "no port", "p4app", "thrift"],
)
def test_a_lab_that_lacks_something_is_refused_only_for_stock_switches(imported, lab, complaint):
    with pytest.raises(InputError, match=complaint):
        imported(lab, "--stock")
    assert not imported(lab)[0].is_stock


def test_a_graph_has_no_stock_switches(imported):
    with pytest.raises(InputError, match="not a lab's file"):
        imported("", "--stock", name="zoo.graphml")
