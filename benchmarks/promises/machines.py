"""A cluster of several machines, each a network namespace, and real cuts between them.

The check must itself run in a network of its own, as under `unshare --map-root-user --net`. That holds the
bridge and the tenants' hosts, whose packets and requests are never cut. It needs `ip`, `nft` and `nsenter`.
"""

import signal
import socket
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

from .cluster import PATIENCE_S, Processes, command

NETWORK, HOSTS = "198.19.0.0/24", "198.19.0.254"
CONTROL_MACHINES, NODE_MACHINES = ("c0", "c1", "c2"), ("a", "b", "c")


class Machines(Processes):
    """Some machines for the control plane, and some that share the fabric's domains."""

    def __init__(
        self,
        fabric: Path,
        folder: Path,
        *,
        control: tuple[str, ...] = CONTROL_MACHINES,
        nodes: tuple[str, ...] = NODE_MACHINES,
        options: Sequence[str] = (),
    ) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError("run this in a network of its own: unshare --map-root-user --net")
        names = control + nodes
        super().__init__(fabric, folder / names[0])
        self._file = folder / "machines.cluster"
        self.addresses = {name: f"198.19.0.{number}" for number, name in enumerate(names, 1)}
        self._holders: dict[str, subprocess.Popen] = {}
        folder.mkdir()
        self._cable()
        arguments = ["cluster", "init", fabric, "--out", self._file, "--deliver-to", NETWORK, *options]
        for name, address in self.addresses.items():
            arguments += [
                "--control-machine" if name in control else "--machine",
                f"{name}={address}",
            ]
        subprocess.check_call([command(), *arguments], stdout=subprocess.DEVNULL)

    @property
    def states(self) -> list[Path]:
        return [self.state.with_name(name) for name in self.addresses]

    def command_on(self, state: Path) -> list[object]:
        return [*self.inside(state.name), command()]

    def machine_of(self, name: str) -> str:
        return next(process["state"].name for process in self.listed() if process["name"] == name)

    def nodes_on(self, machine: str) -> list[str]:
        return [process["name"] for process in self.listed() if process["state"].name == machine]

    def cut(self, machine: str, others: Collection[str], *, resets: bool) -> None:
        """Let nothing pass between a machine and the others. With `resets`, a firewall answers TCP."""
        outwards = [(machine, other) for other in set(others) - {machine}]
        self.prepare_cut(outwards + [way[::-1] for way in outwards], resets=resets)()

    def prepare_cut(self, ways: Collection[tuple[str, str]], *, resets: bool) -> Callable[[], None]:
        """Return what drops all traffic from each source to its target, within a few milliseconds."""
        scripts = defaultdict(str)
        for source, target in ways:
            rule = f"add rule ip cuts arriving ip saddr {self.addresses[source]}"
            scripts[target] += f"{rule} meta l4proto tcp reject with tcp reset\n" * resets + f"{rule} drop\n"
        waiting = {
            target: subprocess.Popen([*self.inside(target), "nft", "-f", "-"], stdin=subprocess.PIPE)
            for target in scripts
        }

        def cut() -> None:
            for target, nft in waiting.items():
                with nft.stdin:
                    nft.stdin.write(scripts[target].encode())
            if sum(abs(nft.wait()) for nft in waiting.values()):
                raise ChildProcessError("nft did not make a cut")

        return cut

    def cap(self, machine: str, *, mbps: int, queue_ms: int) -> None:
        """Have the bridge drop what a machine is sent beyond a rate, once the queue for its cable is full."""
        bucket = f"qdisc replace dev to-{machine} root tbf rate {mbps}mbit burst 16k latency {queue_ms}ms"
        subprocess.check_call(["tc", *bucket.split()])

    def lose(self, source: str, target: str, percent: int) -> None:
        """Drop a random share of what one machine sends to another."""
        rule = f"ip saddr {self.addresses[source]} numgen random mod 100 < {percent} drop"
        self._nft(target, f"add rule ip cuts arriving {rule}")

    def heal(self) -> None:
        for machine in self.addresses:
            self._nft(machine, "flush chain ip cuts arriving")

    def kill(self, machine: str) -> None:
        """Kill all that a machine runs."""
        supervisor, names = self._supervisors[list(self.addresses).index(machine)], self.nodes_on(machine)
        supervisor.kill()
        self.signal(names, signal.SIGKILL)
        supervisor.wait()

    def destroy(self, machine: str) -> None:
        """Kill all that a machine runs, and empty its disk."""
        self.kill(machine)
        folder = self.state.with_name(machine)
        folder.rename(folder.with_name(f"{machine}-until-{time.time():.0f}"))

    def replace(self, machine: str) -> None:
        """Start a machine again that was killed, or an empty one in the place of one that was destroyed."""
        index, deadline = list(self.addresses).index(machine), time.time() + PATIENCE_S
        with (self.state.parent / "up.log").open("a") as log:
            self._supervisors[index] = subprocess.Popen(self._up_commands()[index], stdout=log, stderr=log)
        while not self.nodes_on(machine):
            if time.time() > deadline:
                raise TimeoutError(f"machine {machine} did not come up")
            time.sleep(0.1)

    def _up_commands(self) -> list[list[object]]:
        up = ["up", "--cluster", self._file, "--no-restart"]
        return [[*self.command_on(s), *up, "--machine", s.name, "--state", s] for s in self.states]

    def _cable(self) -> None:
        """A `cat` holds each namespace, and ends with this process."""
        _ip(
            [],
            "link set lo up",
            "link add hub type bridge",
            f"addr add {HOSTS}/24 dev hub",
            "link set hub up",
        )
        for name, address in self.addresses.items():
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
            self._holders[name] = holder = subprocess.Popen(["unshare", "--net", "cat"], **pipes)
            holder.stdin.write(b"\n")
            holder.stdout.readline()  # The echo shows that the namespace exists.
            cable = f"link add to-{name} type veth peer name eth0 netns {holder.pid}"
            _ip([], cable, f"link set to-{name} master hub up")
            _ip(self.inside(name), "link set lo up", f"addr add {address}/24 dev eth0", "link set eth0 up")
            chain = "add chain ip cuts arriving { type filter hook input priority 0; }"
            self._nft(name, "add table ip cuts", chain)

    def inside(self, machine: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._holders[machine].pid}/ns/net"]

    def _nft(self, machine: str, *lines: str) -> None:
        script = "\n".join(lines) + "\n"
        subprocess.run([*self.inside(machine), "nft", "-f", "-"], input=script, text=True, check=True)


def _ip(inside: list[str], *lines: str) -> None:
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)
