"""What the API says of a deployment, held against what its packets really do."""

import asyncio
import json
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import finsy
import pytest

from tasuki import api, p4
from tasuki.client import pcap
from tasuki.client.files import read_deployment
from tasuki.net import frames
from tasuki.system.program_clock import PROGRAM_CLOCK
from tests.support.cluster import DEPTH, FABRIC, RACKS, body, program
from tests.support.programs import samples
from tests.support.waiting import eventually

EXAMPLES = Path(__file__).parents[2] / "examples"
FRAME = samples.frame(a=1, rest=bytes(45))


def captured(rig, vni, node, neighbour):
    wanted = api.CaptureRequest(node=node, neighbour=neighbour, duration_s=60, most_packets=4)
    with ThreadPoolExecutor() as pool:
        capture = pool.submit(rig.client.capture, wanted)
        eventually(lambda: rig.send(vni, FRAME) or capture.done())
    return capture.result()


def settle(rig, name):
    """Until its routes have come home, and so stay as they are."""
    eventually(lambda: not (rig.client.deployment(name).waiting_for or rig.client.routes(name).detoured))


def trace(rig, name, frame=FRAME):
    return rig.client.trace(name, api.TraceRequest(port=1, frame=frame.hex()))


def test_a_trace_that_edits_overtake_is_of_the_version_that_then_serves(rig):
    """Traces and edits queue for the same turn, so an edit ahead may go live while a trace waits."""
    vni, packet = rig.vni(), {"port": 1, "frame": FRAME.hex()}
    rig.deploy("edited", vni)
    answers = []
    with rig.http() as http, ThreadPoolExecutor(8) as pool:

        def keep_tracing():
            while not all(edit.done() for edit in edits):
                answers.append(http.post("/v1/deployments/edited/trace", json=packet))

        def keep_editing(marks):
            for mark in marks:
                document = body(vni, mark=mark, size=64 + mark)
                http.put("/v1/deployments/edited", content=document).raise_for_status()

        edits = [pool.submit(keep_editing, range(first, 16, 4)) for first in range(4)]
        for each in [*edits, *(pool.submit(keep_tracing) for _ in range(4))]:
            each.result()
    assert {answer.json().get("detail") for answer in answers} == {None}


def test_a_trace_follows_the_copy_that_is_delivered(rig):
    flooding = samples.running(p4.Assign(p4.Field(p4.STANDARD_METADATA, "mcast_grp"), p4.Const(1)))
    replicas = [{"egress_port": port, "instance": 1} for port in (9, 2)]
    groups = {"multicast_group_entries": [{"multicast_group_id": 1, "replicas": replicas}]}
    rig.deploy("flood", rig.vni(), program=json.loads(p4.dump_program(flooding)), entries=groups)
    found = trace(rig, "flood")
    assert (found.out_port, found.drop) == (2, None)


def test_a_trace_has_the_switches_clock_by_which_meters_refill(rig):
    clock = p4.Field(p4.STANDARD_METADATA, "ingress_global_timestamp")
    stamping = samples.running(p4.Assign(samples.OUT, clock), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    rig.deploy("stamp", rig.vni(), program=json.loads(p4.dump_program(stamping)), entries=None)
    before_us, found = PROGRAM_CLOCK.now_us(), trace(rig, "stamp")
    assert before_us <= int.from_bytes(bytes.fromhex(found.frame)[5:13]) <= PROGRAM_CLOCK.now_us()


def test_a_trace_gives_the_same_port_and_frame_as_the_real_packet(rig):
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        host.bind(("127.0.0.1", 0))
        host.settimeout(60)
        rig.deploy("traced", vni := rig.vni(), deliver_to="{}:{}".format(*host.getsockname()))
        rig.send(vni, FRAME)
        delivered = host.recv(2000)[8:]
    found = trace(rig, "traced")
    assert (found.out_port, found.frame) == (2, delivered.hex())
    assert (found.hops[0].node, found.hops[-1].node) == RACKS[:2]
    hit = {step.text for step in found.steps if step.lookup and step.lookup.hit}
    assert hit == {f"step{i}" for i in range(DEPTH)}
    carried = {name: value for hop in found.hops for name, value in hop.values.items()}
    steps = {name: value for name, value in carried.items() if name.startswith("m.step")}
    assert steps
    assert (
        steps.items() <= ({f"m.step{i}": 1001 + i for i in range(DEPTH)} | {f"m.step{DEPTH - 1}": 7}).items()
    )
    assert trace(rig, "traced", samples.frame(b=1)).drop == "program"
    assert trace(rig, "traced", FRAME + bytes(FABRIC.mtu_bytes)).drop == "too_big"


def test_a_capture_shows_the_tag_and_the_values_that_a_trace_foretells(rig):
    rig.deploy("tapped", vni := rig.vni())
    settle(rig, "tapped")
    hops = trace(rig, "tapped").hops
    at = next(i for i, hop in enumerate(hops) if hop.carried and hops[i + 1].node != hop.node)
    packets = captured(rig, vni, hops[at].node, hops[at + 1].node)
    expected = f"{hops[at + 1].tag:04x}{hops[at].carried}"
    packet = next(
        each for each in packets if each.receiver == hops[at + 1].node and each.data.startswith(expected)
    )
    assert (packet.deployment, packet.version) == ("tapped", 1)
    assert len(packet.data) // 2 == 2 + packet.carried_bytes + len(FRAME)


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
def test_wireshark_finds_the_tenants_frame_behind_the_carried_values(tmp_path):
    frame = frames.build("10.0.0.1:4000", "10.0.0.2:4001", tcp=True)
    packets = [
        api.CapturedPacket(
            time_s=1.5,
            sender="a",
            receiver="b",
            data=f"0102aabbcc{frame.hex()}",
            deployment="fw",
            version=4,
            carried_bytes=3,
        ),
        api.CapturedPacket(time_s=2, sender="b", receiver="a", data=f"0007{frame.hex()}"),
    ]
    (tmp_path / "link.pcap").write_bytes(pcap.as_pcap(packets))
    names = [
        "tasuki.deployment",
        "tasuki.version",
        "tasuki.tag",
        "tasuki.carried",
        "ip.dst",
        "tcp.checksum.status",
    ]
    command = ["tshark", "-r", tmp_path / "link.pcap", "-X", f"lua_script:{pcap.DISSECTOR}", "-T", "fields"]
    command += ["-o", "tcp.check_checksum:TRUE", *(f"-e{name}" for name in names)]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    assert [line.split("\t") for line in lines] == [
        ["fw", "4", "258", "aabbcc", "10.0.0.2", "1"],
        ["", "0", "7", "", "10.0.0.2", "1"],
    ]


def test_counters_and_registers_outlive_the_switches_that_held_them(rig):
    def seen():
        return sum(cell.packets for cell in rig.client.counters("counted").arrays.get("ingress.seen", ()))

    rig.deploy("counted", vni := rig.vni())
    rig.send(vni, FRAME, count=5)
    eventually(lambda: seen() == 5)
    (register,) = rig.client.registers("counted")
    assert (register.name, register.cells) == ("ingress.latest", {3: 7})

    rig.client.drain("m", api.MaintenanceRequest(switches=[register.owner]))
    eventually(lambda: rig.client.maintenance("m").state == "ready")
    rig.cluster.stop(register.owner)
    try:
        assert seen() == 5
    finally:
        rig.cluster.start(register.owner)
    (moved,) = rig.client.registers("counted")
    assert (moved.owner != register.owner, moved.cells) == (True, {3: 7})
    rig.send(vni, FRAME, count=2)
    eventually(lambda: seen() == 7)


def test_a_plan_changes_nothing_and_tells_entries_from_tables(rig):
    deployed = rig.deploy("planned", vni := rig.vni())
    settle(rig, "planned")
    of_entries, of_tables = (
        rig.client.plan("planned", body(vni, **edit)) for edit in ({"mark": 8}, {"size": 99})
    )
    assert (of_entries.switches_to_drain, of_entries.before) == ((), of_entries.after)
    assert of_tables.switches_to_drain
    assert of_tables.expected_s > of_entries.expected_s
    assert rig.client.plan("planned", body(vni, size=1 << 26)).reasons
    assert rig.client.deployment("planned").version == deployed.version


def test_a_dry_run_of_a_drain_foretells_what_is_blocked(rig):
    deployed = rig.deploy("moved", rig.vni())
    settle(rig, "moved")
    leaves = FABRIC.endpoints[RACKS[0]].switches
    wanted = api.MaintenanceRequest(switches=list({*leaves, deployed.hosts[0]}))
    planned = rig.client.plan_drain("m", wanted)
    assert (planned.moved, len(planned.blocked), rig.client.all_maintenance()) == (("moved",), 1, [])
    assert rig.client.plan_drain("m", wanted.model_copy(update={"allow_drops": True})).stranded.keys() == {
        "moved"
    }
    rig.client.drain("m", wanted)
    eventually(lambda: len(rig.client.wait_until_drained("m").drained) == len(planned.drained))


def test_a_version_that_a_pause_holds_back_holds_up_no_drain(rig):
    host = rig.deploy("held", vni := rig.vni()).hosts[0]
    rig.client.pause("held")
    rig.client.apply("held", body(vni, mark=8))
    wanted = api.MaintenanceRequest(switches=[host])
    assert rig.client.plan_drain("m", wanted).moved == ("held",)
    rig.client.drain("m", wanted)
    assert rig.client.wait_until_drained("m").drained == (host,)
    moved = rig.client.deployment("held")
    assert (moved.live_version, host in moved.hosts) == (1, False)
    rig.client.resume("held")
    rig.client.wait_until_live("held", 2)
    eventually(lambda: host not in rig.client.deployment("held").hosts)


def test_the_explanation_accounts_for_every_byte_added(rig):
    deployed = rig.deploy("explained", rig.vni())
    shown = rig.client.explain("explained")
    assert shown.tag_bytes + max(each.carried_bytes for each in shown.segments) == deployed.metadata_bytes
    assert {host.switch for each in shown.segments for host in each.hosts} == set(deployed.hosts)
    assert shown.savings[-1].metadata_bytes_after < shown.metadata_bytes
    edges = {(edge.writer, edge.reader): edge.bits for edge in rig.client.graph("explained").edges}
    assert edges["step0", "step1"] == 16


def test_a_register_of_the_widest_cells_can_be_read(rig):
    wide, all_ones = p4.Array("ingress.latest", "register", 4, 16_384), (1 << 16_384) - 1
    source = program()
    finish = samples.step("finish", p4.WriteRegister(wide.name, p4.Const(3), p4.Const(all_ones)))
    source = replace(source, ingress=samples.program([finish]).ingress, arrays={wide.name: wide})
    rig.deploy("wide", vni := rig.vni(), program=json.loads(p4.dump_program(source)), entries=None)
    rig.send(vni, FRAME)
    eventually(lambda: rig.client.registers("wide")[0].cells == {3: all_ones})
    assert rig.http().get("/v1/deployments/wide/registers").json()[0]["cells"] == {"3": hex(all_ones)}


def test_finsy_reads_the_p4info_of_every_switch_that_runs_the_firewall(rig):
    firewall = json.loads(read_deployment(EXAMPLES / "deployments/firewall.json")[1])
    deployed = rig.deploy("walled", rig.vni(), program=firewall["program"], entries=firewall["entries"])

    async def tables_of(host):
        node = rig.client.switch(host)
        options = finsy.SwitchOptions(device_id=node.device_id, initial_election_id=1)
        async with finsy.Switch(host, node.p4runtime, options) as switch:
            return {table.name.rpartition("/")[2] for table in switch.p4info.tables}

    found = set().union(*(asyncio.run(tables_of(host)) for host in deployed.hosts))
    assert found >= {row["table"] for row in firewall["entries"]["table_entries"]}
