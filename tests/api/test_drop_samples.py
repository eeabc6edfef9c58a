"""A tenant sees the packets that its program really drops, as they entered, and can send one itself."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from tasuki import api
from tasuki.client.files import read_deployment
from tasuki.net import frames
from tests.api.test_inspection import EXAMPLES
from tests.api.test_source_names import line_of
from tests.support.cluster import RACKS
from tests.support.programs import samples
from tests.support.waiting import eventually


def drop_of(rig, name, port, frame):
    """Send a frame again and again, until a sample has it."""

    def send():
        rig.client.send_packet(name, api.TraceRequest(port=port, frame=frame.hex()))

    def sample():
        with ThreadPoolExecutor() as pool:
            sampling = pool.submit(rig.client.sample_drops, name, api.DropSampleRequest(duration_s=0.5))
            eventually(lambda: send() or sampling.done())
        return sampling.result().drops

    [drop] = eventually(sample)
    assert (drop.port, drop.frame) == (port, frame.hex())
    return drop


def test_a_drop_is_shown_with_its_headers_and_the_line_that_dropped_it(rig):
    example = json.loads(read_deployment(EXAMPLES / "deployments/firewall.json")[1])
    rig.deploy("followed", rig.vni(), program=example["program"], entries=example["entries"])
    ssh = drop_of(rig, "followed", 2, frames.build("10.1.2.10:42000", "10.1.3.10:22", tcp=True))
    assert (ssh.reason, ssh.headers["ports"]) == ("program", {"src": 42000, "dst": 22})
    assert ssh.dropped_by.startswith(f"mark_to_drop(std) at {line_of('mark_to_drop')}")


def test_a_packet_that_ends_in_the_last_segment_is_shown_as_it_entered(rig):
    vni = rig.vni()
    rig.deploy("one-port", vni, ports=[{"port": 1, "endpoint": RACKS[0], "vni": vni}], demand=[])
    assert len(rig.client.explain("one-port").segments) > 1
    assert drop_of(rig, "one-port", 1, samples.frame(a=1)).reason == "no_such_port"


def test_a_tenant_follows_its_own_drops_and_no_others(rig):
    ours, theirs = rig.vni(), rig.vni()
    token = rig.add_tenant("watcher", ours)
    rig.deploy("watcher.app", ours)
    rig.deploy("neighbour", theirs)
    dropped = samples.frame(b=1)
    command = [
        "drops",
        "--follow",
        "app",
        "--count",
        "1",
        "--state",
        rig.cluster.state.path,
        "--token",
        token,
    ]
    with subprocess.Popen(
        [sys.executable, "-m", "tasuki", *command], stdout=subprocess.PIPE, text=True
    ) as cli:
        try:
            eventually(lambda: rig.send(theirs, dropped) or rig.send(ours, dropped) or cli.poll() is not None)
        finally:
            cli.kill()
        assert "from port 1, dropped at" in cli.stdout.read()
    for path, body in (("drop-samples", {}), ("packets", {"port": 1, "frame": dropped.hex()})):
        assert rig.http(token).post(f"/v1/deployments/neighbour/{path}", json=body).status_code == 404
