"""Linux hosts: network namespaces whose vxlan devices talk to endpoints. See docs/tutorials/real-hosts.md.

All of this changes interfaces, so it belongs in a network namespace of its own. See `ISOLATED`.
"""

import contextlib
import json
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
ISOLATED = ("unshare", "--map-root-user", "--net")
FABRIC_IP = "198.18.0.1"
UP_OPTIONS = ("--vxlan-host", FABRIC_IP, "--deliver-to", "198.18.0.0/24")
_VXLAN_PORT = 4789

_PROBE = """ip link add one type veth peer name two; ip link add three type vxlan id 1 dstport 1
            ethtool -K one tx off; bridge -V; nsenter -V; ping -V"""
needs_linux_hosts = pytest.mark.skipif(
    subprocess.run(f"{' '.join(ISOLATED)} sh -ec '{_PROBE}'", shell=True, capture_output=True).returncode
    != 0,
    reason="needs user and network namespaces, veth, vxlan, iproute2, ethtool and ping",
)


@dataclass(frozen=True)
class Host:
    """`pid` is the process that holds its namespace open."""

    pid: int

    def command(self, *words):
        return ("nsenter", "--target", str(self.pid), "--net", *words)

    def python(self, *arguments):
        return self.command(sys.executable, *arguments)

    def shell(self, script):
        """Runs without any preloaded sanitizer, which finds faults in `ip` itself."""
        return _output(self.command("env", "-u", "LD_PRELOAD", "sh", "-ec", script))

    def tcp_counters(self):
        """By the kernel's names, as `nstat` shows them less its prefix."""
        files = (Path(f"/proc/{self.pid}/net/{name}").read_text() for name in ("snmp", "netstat"))
        rows = [line.split()[1:] for text in files for line in text.splitlines() if line.startswith("Tcp")]
        return Counter(dict(zip(rows[0] + rows[2], map(int, rows[1] + rows[3]), strict=True)))


def run_isolated(module, *arguments):
    """Runs a module in a network namespace of its own, and gives the JSON that it prints."""
    return json.loads(_output([*ISOLATED, sys.executable, "-m", module, *arguments]))


def prepare_machine():
    if _output(["ip", "link", "show", "up"]):
        raise SystemExit(f"This changes interfaces. Run it under `{' '.join(ISOLATED)}`.")
    _output(["sh", "-ec", f"ip link set lo up; ip address add {FABRIC_IP} dev lo"])


def deliver_to(number):
    return f"{_underlay_ip(number)}:{_VXLAN_PORT}"


def mac(number):
    return f"02:00:00:00:{number:02x}:10"


@contextlib.contextmanager
def linux_host(number, *, vni, vxlan, address):
    """A host at `deliver_to(number)`, whose device `tenant` has `address` and sends to the endpoint `vxlan`.

    A veth would leave checksums to a card that is not there, so the kernel is told to compute them.
    It would also queue each packet on the processor that sent it, and so reorder a host's packets before they
    reach the fabric. With `gro` it has one queue, as a cable does.
    """
    ip, (endpoint_ip, endpoint_port) = _underlay_ip(number), vxlan.split(":")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], **pipes) as holder:
        holder.stdout.readline()
        cable = f"""ip link add host{number} mtu 1600 up type veth peer name eth0 mtu 1600 netns {holder.pid}
                    ip route add {ip} dev host{number}; ethtool -K host{number} gro on"""
        _output(["sh", "-ec", cable])
        host = Host(holder.pid)
        host.shell(f"""
            ip address add {ip}/24 dev eth0; ip link set eth0 up; ethtool -K eth0 tx off
            ip link add tenant address {mac(number)} type vxlan id {vni} dstport {_VXLAN_PORT} nolearning
            bridge fdb add 00:00:00:00:00:00 dev tenant dst {endpoint_ip} port {endpoint_port}
            ethtool -K tenant tx off; ip link set tenant mtu 1500 addrgenmode none
            ip address add {address} dev tenant; ip link set tenant up""")
        yield host


def _underlay_ip(number):
    return f"198.18.0.{10 + number}"


def _output(command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=ROOT).stdout
