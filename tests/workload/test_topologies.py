"""Fabrics made by `tasuki fabric clos` and `tasuki fabric import`."""

import json

import pytest
from typer.testing import CliRunner

from tasuki.cli.root import app
from tasuki.errors import InputError
from tasuki.fabric import Link, load_fabric

LAB = """
name: lab
topology:
  defaults: {kind: nokia_srlinux}
  kinds:
    linux: {image: alpine}
  nodes:
    spine: {kind: linux, image: "frrouting/frr"}
    leaf1:
    leaf2: {kind: linux, labels: {tasuki-role: switch}}
    server: {kind: linux}
  links:
    - endpoints: ["spine:eth1", "leaf1:e1-1"]
    - endpoints: ["spine:eth2", "leaf1:e1-2"]
    - type: veth
      endpoints: [{node: spine, interface: eth3}, {node: leaf2, interface: eth1}]
    - endpoints: ["server:eth1", "leaf1:e1-3"]
    - endpoints: ["server:eth2", "leaf2:eth2"]
    - endpoints: ["server:eth3", "host:server-eth3"]
"""
GRAPHML = """<?xml version="1.0" encoding="utf-8"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key attr.name="label" attr.type="string" for="node" id="d0"/>
  <key attr.name="LinkSpeedRaw" attr.type="double" for="edge" id="d1"/>
  <graph edgedefault="undirected">
    <node id="0"><data key="d0">New York</data></node>
    <node id="1"><data key="d0">Paris</data></node>
    <node id="2"><data key="d0">Paris</data></node>
    <edge source="0" target="1"><data key="d1">2500000000.0</data></edge>
    <edge source="1" target="2"/>
    <edge source="2" target="2"/>
  </graph>
</graphml>
"""


def made(*arguments):
    result = CliRunner().invoke(app, ["fabric", *map(str, arguments)], catch_exceptions=False)
    return load_fabric(result.stdout_bytes)


def test_a_clos_has_the_size_and_the_model_asked_for():
    fabric = made("clos", "--pods", 3, "--racks", 2, "--planes", 2, "--spines", 5, "--stages", 6)
    assert (len(fabric.switches), len(fabric.endpoints)) == (28, 6)
    assert {switch.model.stages for switch in fabric.switches.values()} == {6}


def test_containerlab_hosts_become_racks_and_parallel_links_add_up(tmp_path):
    (tmp_path / "lab.clab.yml").write_text(LAB)
    fabric = made("import", tmp_path / "lab.clab.yml", "--mbps", 100)
    assert set(fabric.links) == {Link("leaf1", "spine", 200), Link("leaf2", "spine", 100)}
    assert {name: e.switches for name, e in fabric.endpoints.items()} == {"server": ("leaf1", "leaf2")}


def imported(file, text):
    """Return the fabric, and what the command has said of it."""
    file.write_text(text)
    result = CliRunner().invoke(app, ["fabric", "import", str(file)], catch_exceptions=False)
    return load_fabric(result.stdout_bytes), result.stderr


@pytest.mark.parametrize("middle", ["{kind: bridge}", "{image: example/forwarder}"])
def test_linux_nodes_that_join_others_are_switches_whatever_their_image(tmp_path, middle):
    wires = ["left west", "west east", "west middle", "east middle", "east right"]
    links = ", ".join("endpoints: ['{}:eth1', '{}:eth2']".format(*wire.split()) for wire in wires)
    lab = f"""
    topology:
      defaults: {{kind: linux, image: example/forwarder}}
      nodes: {{west: , east: , middle: {middle}, left: , right: }}
      links: [{links}]
    """
    fabric, said = imported(tmp_path / "ring.clab.yml", lab)
    assert (sorted(fabric.switches), len(fabric.links)) == (["east", "middle", "west"], 3)
    assert {name: e.switches for name, e in fabric.endpoints.items()} == {
        "left": ("west",),
        "right": ("east",),
    }
    assert "hosts: left, right." in said and "switches: west, east" in said and "tasuki-role" in said


def test_every_link_and_host_that_is_left_out_is_named(tmp_path):
    links = [["h1", "s1"], ["h1", "h2"], ["s1-p2", "s1-p3"]]
    topology = {"hosts": ["h1", "h2", "h3"], "switches": ["s1"], "links": links}
    fabric, said = imported(tmp_path / "topology.json", json.dumps(topology))
    assert list(fabric.endpoints) == ["h1"]
    assert said.splitlines() == [
        "Links between two hosts are left out: h1 to h2.",
        "Links from a node to itself are left out: s1.",
        "Hosts with no link to a switch are left out: h2, h3.",
    ]
    assert "Links that leave the lab are left out: 1." in imported(tmp_path / "lab.clab.yml", LAB)[1]


def test_a_labs_keys_may_have_no_value(tmp_path):
    lab = "topology: {defaults: , kinds: {srl: }, groups: , nodes: {leaf: {kind: srl, labels: }}, links: }"
    fabric, said = imported(tmp_path / "lab.clab.yml", lab)
    assert (list(fabric.switches), said) == (["leaf"], "")


def test_graphml_keeps_speeds_and_tells_equal_labels_apart(tmp_path):
    (tmp_path / "zoo.graphml").write_text(GRAPHML)
    fabric = made("import", tmp_path / "zoo.graphml")
    assert set(fabric.links) == {Link("New-York", "Paris:1", 2500), Link("Paris:1", "Paris:2", 1000)}
    assert len(fabric.endpoints) == 3


@pytest.mark.parametrize(
    "topology",
    [
        {
            "hosts": {"h1": {"ip": "10.0.1.1/24"}, "h2": {}},
            "switches": {"s1": {"runtime_json": "s1-runtime.json"}, "s2": {}, "s3": {}},
            "links": [["h1", "s1-p1"], ["s3-p1", "h2"], ["s1-p2", "s2-p1", "0", 0.5], ["s2-p2", "s3-p2", 5]],
        },
        {
            "hosts": ["h1", "h2"],
            "switches": {"s1": {}, "s2": {}, "s3": {}},
            "links": [["h1", "s1"], ["s3", "h2"], ["s1", "s2", "0", 0.5], ["s2", "s3"]],
        },
        {
            "p4_src": "router.p4",
            "topology": {
                "default": {"bw": 0.5},
                "hosts": {"h1": {}, "h2": {}},
                "switches": {"s1": {"cli_input": "s1.txt"}, "s3": {}},
                "routers": {"s2": {}},
                "links": [
                    ["h1", "s1"],
                    ["s3", "h2"],
                    ["s1", "s2"],
                    ["s2", "s3", {"bw": 100, "delay": "1ms"}],
                ],
            },
        },
        {
            "nodes": [{"id": "h1", "isHost": True}, {"id": "h2", "isHost": True}]
            + [{"id": name, "isSwitch": True} for name in ("s1", "s2", "s3", "sw-cpu")],
            "links": [
                {"source": a, "target": b, "bw": 0.5 if b == "s2" else None}
                for a, b in (("h1", "s1"), ("h2", "s3"), ("s1", "s2"), ("s2", "s3"), ("s1", "sw-cpu"))
            ],
        },
    ],
    ids=["tutorials", "older tutorials", "p4-utils", "saved by p4-utils"],
)
def test_a_mininet_topology_keeps_its_hosts_links_and_speeds(tmp_path, topology):
    (tmp_path / "topology.json").write_text(json.dumps(topology))
    fabric = made("import", tmp_path / "topology.json", "--mbps", 100)
    assert set(fabric.links) == {Link("s1", "s2", 0.5), Link("s2", "s3", 100)}
    assert {name: e.switches for name, e in fabric.endpoints.items()} == {"h1": ("s1",), "h2": ("s3",)}
    with pytest.raises(InputError, match="tasuki fabric import"):
        load_fabric(topology)


def test_a_label_gives_one_name_however_its_accents_are_encoded(tmp_path):
    composed, decomposed = (
        imported(tmp_path / "zoo.graphml", GRAPHML.replace("New York", city))[0]
        for city in ("Z\u00fcrich", "Zu\u0308rich")
    )
    assert composed.switches == decomposed.switches


def test_topohub_gives_each_city_a_rack():
    fabric = made("import", "topohub:topozoo/Abilene")
    assert (len(fabric.switches), len(fabric.links)) == (11, 14)
    assert fabric.endpoints["Denver:rack"].switches == ("Denver",)


@pytest.mark.parametrize(
    ("name", "text", "complaint"),
    [
        ("a.graphml", "<graphml><graph", "a.graphml is not GraphML"),
        ("a.graphml", "<graphml/>", "has 0 graphs"),
        ("a.graphml", "", "a.graphml is not GraphML"),
        (
            "a.graphml",
            GRAPHML.replace("</graph>", '</graph><graph edgedefault="undirected"></graph>'),
            "has 2 graphs",
        ),
        ("a.yml", "name: lab", "a.yml has no `topology` of containerlab"),
        (
            "a.json",
            '{"hosts": [], "switches": ["s1"], "links": [["s1-p1", "s2-p1"]]}',
            r"links.0.: .*switch 's2'",
        ),
        ("a.yml", "topology: {nodes: {h: {kind: linux}}}", "has no switch. .*hosts: h. .*tasuki-role"),
        ("a.yml", "topology: {nodes: {h: {labels: {tasuki-role: server}}}}", "node 'h': .*host or switch"),
        ("a.yml", "topology: {nodes: {leaf: }, links: [endpoints: [leaf:1, laef:1]]}", "no node 'laef'"),
        ("a.yml", "topology:\n  nodes:\n{{- range $n := seq 3 }}\n    leaf{{ $n }}:", "Line 3 is of a Go"),
    ],
)
def test_a_bad_file_gets_an_error_that_names_the_fault(tmp_path, name, text, complaint):
    (tmp_path / name).write_text(text)
    with pytest.raises(InputError, match=complaint):
        made("import", tmp_path / name)


@pytest.mark.parametrize("source", ["topohub:nowhere", "nowhere.yml"])
def test_an_unknown_source_gets_an_example(source):
    with pytest.raises(InputError, match="topozoo/Abilene"):
        made("import", source)


def test_a_lab_with_an_empty_name_is_named_after_its_file(tmp_path):
    fabric, _ = imported(tmp_path / "ring.yml", LAB.replace("name: lab", "name:"))
    assert fabric.name == "ring"


def test_graphml_needs_none_of_its_optional_attributes(tmp_path):
    text = """<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
      <key id="shape" for="node" yfiles.type="nodegraphics"/>
      <key id="unused" attr.name="year" attr.type="integer"/>
      <key id="name" attr.name="label"/>
      <key id="mbps" for="edge"><default>250</default></key>
      <graph>
        <edge source="a" target="b"/>
        <node id="a"><data key="name">east</data><data key="shape"><box/></data></node>
        <node id="group"><graph><node id="b"/></graph></node>
      </graph>
    </graphml>"""
    fabric, _ = imported(tmp_path / "drawn.graphml", text)
    assert (sorted(fabric.switches), fabric.capacity_mbps["east", "b"]) == (["b", "east"], 250)


def test_graphml_may_have_a_key_for_each_type_of_an_attribute(tmp_path):
    text = """<graphml>
      <key id="real" for="edge" attr.name="mbps" attr.type="double"><default>10</default></key>
      <key id="whole" for="edge" attr.name="mbps" attr.type="long"/>
      <graph>
        <node id="a"/><node id="b"/><node id="c"/>
        <edge source="a" target="b"><data key="real">2.5</data></edge>
        <edge source="b" target="c"><data key="whole">100</data></edge>
        <edge source="a" target="c"/>
      </graph>
    </graphml>"""
    fabric, _ = imported(tmp_path / "mixed.graphml", text)
    assert [fabric.capacity_mbps[tuple(ends)] for ends in ("ab", "bc", "ac")] == [2.5, 100, 10]
