"""Linux hosts behind the examples' firewall and balancer, on a whole cluster. Prints what they saw.

unshare -rn python -m tests.live.real_hosts [OPTIONS FOR tasuki up]
"""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from tasuki import api
from tasuki.client import Client
from tasuki.client.files import read_deployment
from tasuki.cluster import running_cluster
from tests.support import hosts
from tests.support.waiting import eventually

EXAMPLES = hosts.ROOT / "examples"
# The balancer's entries expect the MAC addresses of hosts 1 to 3.
HOSTS = {
    "client": (1, 101, "10.0.1.10/24"),
    "backend2": (2, 102, "10.0.2.10/24"),
    "backend3": (3, 103, "10.0.3.10/24"),
    "inside": (4, 201, "10.1.1.10/16"),
    "outside": (5, 202, "10.1.2.10/16"),
    "server": (6, 203, "10.1.3.10/16"),
}
LISTENERS = {"backend2": 8080, "backend3": 8080, "outside": 80, "server": 80}
STREAMS = (("client", "192.0.2.80"), ("inside", "10.1.2.10"), ("outside", "10.1.3.10"))
PINGS = (
    ("client", "10.0.1.1"),
    ("client", "192.0.2.80"),
    ("client", "10.0.3.10"),
    ("inside", "10.1.2.10"),
    ("outside", "10.1.1.10"),
)
COUNTERS = ("OutSegs", "RetransSegs", "TCPLossProbes", "TCPTimeouts", "TCPDSACKOldSent", "TCPOFOQueue")
RESETS = ("OutRsts", "EstabResets")
SETTLE_S = 1


def attached(file, *, growth=1):
    """An example's name and body, delivering to our hosts, and with room for more entries in each table."""
    name, body = read_deployment(EXAMPLES / file)
    request, numbers = json.loads(body), {vni: number for number, vni, _ in HOSTS.values()}
    for port in request["ports"]:
        port["deliver_to"] = hosts.deliver_to(numbers[port["vni"]])
    for table in request["program"]["pipelines"][0]["tables"]:
        table["max_size"] *= growth
    return name, json.dumps(request).encode()


class Scene:
    def __init__(self, client, stack):
        self.client, self.hosts, self._stack = client, {}, stack
        self.apply("deployments/balancer.json")
        self.apply("deployments/firewall.json")
        ports = {port.vni: port for each in client.deployments() for port in client.routes(each.name).ports}
        for name, (number, vni, address) in HOSTS.items():
            vxlan = client.endpoint(ports[vni].endpoint).vxlan
            self.hosts[name] = stack.enter_context(
                hosts.linux_host(number, vni=vni, vxlan=vxlan, address=address)
            )
            if address.startswith("10.0."):
                self.hosts[name].shell(f"ip route add default via 10.0.{number}.1")
        for name, port in LISTENERS.items():
            self.start(name, "echo", str(port))

    def apply(self, file, *, growth=1):
        name, body = attached(file, growth=growth)
        self.client.wait_until_live(name, self.client.apply(name, body).version)

    def start(self, host, *arguments):
        """One of `tcp_ends`, once it is ready."""
        command = self.hosts[host].python(str(Path(__file__).with_name("tcp_ends.py")), *arguments)
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._stack.enter_context(process).stdout.readline()
        return process

    def open_silent_connection(self):
        """Gives what makes the outside speak first, which only the firewall's registers can let in."""
        speaker = self.start("outside", "speak", "81")
        hearer = self.start("inside", "hear", "10.1.2.10:81")

        def speak():
            speaker.communicate("hello")
            return hearer.communicate()[0]

        return speak

    def ping(self, host, address):
        return (
            subprocess.run(
                self.hosts[host].command("ping", "-c1", "-W5", address), capture_output=True
            ).returncode
            == 0
        )

    def owners(self):
        return sorted({register.owner for register in self.client.registers("firewall")})

    def running_switches(self, name):
        routes = [route for route in self.client.routes(name).routes if route.share]
        return sorted({route.path[at] for route in routes for at in route.runs})

    def drain(self, name, switches):
        self.client.drain(name, api.MaintenanceRequest(switches=switches))
        if (state := self.client.wait_until_drained(name).state) != "ready":
            raise SystemExit(f"The drain of {switches} is {state}.")

    def settled_drops(self):
        """By reason, once every packet is accounted for. Nodes report in turn, so the hosts must be idle."""
        links = (
            json.loads(host.shell("ip -json -stats link show tenant"))[0] for host in self.hosts.values()
        )
        sent = sum(link["stats64"]["tx"]["packets"] for link in links)
        eventually(
            lambda: sum(d.delivered + sum(d.drops.values()) for d in self.client.deployments()) >= sent
        )
        return sum((Counter(each.drops) for each in self.client.deployments()), Counter())

    def tcp_totals(self):
        totals = sum((host.tcp_counters() for host in self.hosts.values()), Counter())
        return Counter({name: totals[name] for name in COUNTERS + RESETS})

    def watch(self, action):
        before, began_s = self.tcp_totals(), time.monotonic()
        action()
        time.sleep(SETTLE_S)
        return {
            "seconds": round(time.monotonic() - began_s, 1),
            "tcp": self.tcp_totals() - before,
            "owners": self.owners(),
            "balancer": self.running_switches("balancer"),
        }


def play(scene):
    seen = {"pings": {f"{host} {address}": scene.ping(host, address) for host, address in PINGS}}
    silent = scene.open_silent_connection()
    streams = [scene.start(host, "stream", address) for host, address in STREAMS]
    seen["tenant_mtu_bytes"] = {each.name: each.tenant_mtu_bytes for each in scene.client.deployments()}
    seen["routes"] = {host: scene.hosts[host].shell(f"ip route get {address}") for host, address in STREAMS}
    drops_before = scene.settled_drops()
    for stream in streams:
        print(file=stream.stdin, flush=True)
    actions = {
        "nothing": lambda: time.sleep(3),
        "edit of the firewall": lambda: scene.apply("edits/0002-firewall.json"),
        "edit of the balancer": lambda: scene.apply("deployments/balancer.json", growth=2),
        "drain": lambda: scene.drain("both", sorted({*scene.owners(), *scene.running_switches("balancer")})),
    }
    seen["during"] = {name: scene.watch(action) for name, action in actions.items()}
    seen["streams"] = [json.loads(stream.communicate()[0]) for stream in streams]
    seen["heard_after_silence"] = silent()
    seen["drops"] = scene.settled_drops() - drops_before
    return seen


def main():
    hosts.prepare_machine()
    with contextlib.ExitStack() as stack:
        state = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options = (*hosts.UP_OPTIONS, *sys.argv[1:])
        stack.enter_context(running_cluster(EXAMPLES / "fabric.json", state, options=options))
        print(json.dumps(play(Scene(stack.enter_context(Client.from_state(state)), stack))))


if __name__ == "__main__":
    main()
