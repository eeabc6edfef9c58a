"""Linux's own ARP, ping and TCP, through split programs on a whole cluster."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.api.test_docs import blocks
from tests.live.real_hosts import RESETS
from tests.support.hosts import ROOT, needs_linux_hosts, run_isolated

pytestmark = needs_linux_hosts
ETHERNET_BYTES = 14


def test_tcp_finds_the_path_mtu_and_loses_nothing_to_edits_and_a_drain():
    seen = run_isolated("tests.live.real_hosts")
    assert [pair for pair, answered in seen["pings"].items() if not answered] == ["outside 10.1.1.10"]
    for host, name in (("client", "balancer"), ("inside", "firewall"), ("outside", "firewall")):
        assert f"mtu {seen['tenant_mtu_bytes'][name] - ETHERNET_BYTES}" in seen["routes"][host]

    quiet, firewall_edit, balancer_edit, drain = seen["during"].values()
    assert quiet["owners"] != firewall_edit["owners"]
    assert balancer_edit["owners"] != drain["owners"]
    assert not set(balancer_edit["balancer"]) & set(drain["balancer"])
    for change in (firewall_edit, balancer_edit, drain):
        assert change["tcp"]["OutSegs"] > 0
        assert not change["tcp"].keys() & {*RESETS, "TCPOFOQueue"}
    assert not seen["drops"]
    assert all(stream["intact"] for stream in seen["streams"])
    assert seen["heard_after_silence"] == "hello"


def test_the_guide_runs_as_written():
    (isolate,) = [block for block in blocks("tutorials/real-hosts.md", "") if block.startswith("unshare")]
    shell = shlex.split(isolate)
    if not (shutil.which("jq") and shutil.which("curl")) or subprocess.run([*shell, "-c", ":"]).returncode:
        pytest.skip("needs jq, curl, and mount and pid namespaces")
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    script = "".join(blocks("tutorials/real-hosts.md", "sh"))
    printed = subprocess.check_output([*shell, "-ec", script], cwd=ROOT, env=environment, text=True)
    assert {"refused", "balanced", "intact"} <= set(printed.splitlines())
    assert "Frag needed" in printed
