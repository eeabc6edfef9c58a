"""`trace`, `explain` and `graph` speak of the program that its author wrote."""

import json
import re

from tasuki import api
from tasuki.client.files import read_deployment
from tests.api.test_inspection import EXAMPLES
from tests.support.cluster import RACKS

SOURCE = (EXAMPLES / "p4/firewall.p4").read_text()


def deploy(rig, name, file):
    example = json.loads(read_deployment(EXAMPLES / file)[1])
    rig.deploy(name, rig.vni(), program=example["program"], entries=example["entries"])


def line_of(words):
    return f"firewall.p4:{SOURCE[: SOURCE.index(words)].count(chr(10)) + 1}"


def test_a_trace_names_the_lines_the_entries_and_the_statement_that_drops(rig):
    deploy(rig, "walled", "deployments/firewall.json")
    ssh = api.TraceRequest(port=2, source="10.1.2.10:42000", destination="10.1.3.10:22", tcp=True)
    found = rig.client.trace("walled", ssh)
    steps = {step.text: step for step in found.steps}
    assert found.drop == "program"
    statement = f"mark_to_drop(std) at {line_of('mark_to_drop')}"
    assert found.dropped_by == f"{statement}, in Firewall.refuse, after a miss in Firewall.verdict"
    assert "state tcp" in steps
    is_arp = steps["hdr.arp.isValid()"]
    assert (is_arp.source, is_arp.holds) == (line_of("if (hdr.arp.isValid())"), False)
    destinations = steps["Firewall.destinations"]
    assert destinations.source == line_of("table destinations")
    assert destinations.lookup.entry == {"hdr.ipv4.dst": "10.1.3.0/24"}
    assert destinations.switch in {hop.node for hop in found.hops}
    assert not {"Firewall.arp_targets", "Firewall.marking"} & steps.keys()

    runt = rig.client.trace("walled", api.TraceRequest(port=1, frame="00" * 12 + "0800"))
    assert "error PacketTooShort" in [step.text for step in runt.steps]
    assert re.fullmatch(r"mark_to_drop\(std\) at firewall.p4:\d+, from firewall.p4:\d+", runt.dropped_by)


def test_every_view_has_the_sources_tables_and_no_compilers_name(rig):
    for file in ("deployments/firewall", "extras/mirror", "extras/policer"):
        name = file.partition("/")[2]
        deploy(rig, name, f"{file}.json")
        explained, graph = rig.client.explain(name), rig.client.graph(name)
        traced = rig.client.trace(name, api.TraceRequest(port=1, destination="10.0.0.2:80"))
        drawn = {table.name for table in graph.tables if table.is_declared}
        assert drawn == set(explained.tables) == {table.name for table in rig.client.tables(name)}
        assert drawn == {table for segment in explained.segments for table in segment.tables}
        for shown in (explained, graph, traced):
            assert not re.findall(r"\b(?:tasuki[._$]|tbl_)\w+", shown.model_dump_json())


def test_a_trace_follows_a_clone_and_says_why_the_packet_itself_is_dropped(rig):
    example = json.loads(read_deployment(EXAMPLES / "extras/mirror.json")[1])
    vni = rig.vni()
    ports = [{"port": port, "endpoint": RACKS[port - 1], "vni": vni + port} for port in (1, 2, 3)]
    rig.deploy("mirror", vni, program=example["program"], entries=example["entries"], ports=ports)
    found = rig.client.trace("mirror", api.TraceRequest(port=1, destination="10.0.0.2:80"))
    *_, followed, dropped = (step.text for step in found.steps if step.kind == "replication")
    assert (found.out_port, followed) == (3, "clone session 1: following the copy for port 3")
    assert dropped.endswith("in Router.drop, after a miss in Router.next_hops")
