"""A real cluster splits one tenant's program again, and moves it, so that another's fits."""

import json
from dataclasses import replace

from tasuki import p4
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.workload import RMT, clos
from tests.support.programs import samples

LARGE = replace(RMT, name="large", stages=2, reprogram_ms=20)
SMALL = replace(LARGE, name="small", stages=1, sram_blocks_per_stage=40)


def fabric():
    """Four switches are large and have most of the room, so programs are split for that model."""
    plain = clos(pods=1, racks=1, planes=2, spines=2, model=SMALL)
    large = {name: replace(switch, model=LARGE) for name, switch in plain.switches.items() if "spine" in name}
    return replace(plain, switches={**plain.switches, **large})


def body(vni, sizes):
    """A table of each size. None waits for another, so a cut between them carries nothing."""
    tables = []
    for number, size in enumerate(sizes):
        following = f"t{number + 1}" if number + 1 < len(sizes) else None
        keys = (p4.Key("key", samples.OUT, "exact"),)
        tables.append(p4.Table(f"t{number}", keys, (p4.Action("skip"),), p4.Call("skip"), following, size))
    parser = p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))})
    program = replace(samples.program(tables), parser=parser, arrays={})
    ports = [{"port": 0, "endpoint": "pod0-rack0", "vni": vni}]
    return json.dumps({"program": json.loads(p4.dump_program(program)), "ports": ports}).encode()


def test_an_earlier_tenant_gives_up_the_large_switches_and_keeps_its_version_and_its_mtu(tmp_path):
    with running_cluster(fabric(), tmp_path), Client.from_state(tmp_path) as client:

        def deploy(name, request):
            return client.wait_until_live(name, client.apply(name, request).version)

        before = deploy("early", body(10, [70_000, 70_000]))
        deploy("large", body(20, [250_000]))
        late = body(30, [250_000])
        assert [(move.name, move.split_again) for move in client.plan("late", late).moves] == [
            ("early", True)
        ]
        assert client.deployment("early").hosts == before.hosts

        assert set(deploy("late", late).hosts) == set(before.hosts)
        after = client.deployment("early")
        assert (after.live_version, after.metadata_bytes) == (before.version, before.metadata_bytes)
