"""A lab of `simple_switch_grpc` on this machine, each in its own network namespace, joined by veth pairs.

It needs no privileges, and changes nothing in the machine's own network. Its switches listen on Unix sockets.
"""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from tasuki.errors import NotFoundError, UnavailableError
from tasuki.fabric import Fabric, StockSwitch
from tasuki.stock.base import CPU_PORT

SWITCH = "simple_switch_grpc"
_SOURCES = {
    SWITCH: "https://github.com/p4lang/behavioral-model",
    "ip": "the package iproute2",
    "ethtool": "the package ethtool",
    **dict.fromkeys(("unshare", "nsenter", "setpriv", "mount"), "the package util-linux"),
}
_ROOM_TO_GROW_BYTES = 512


def missing_programs() -> list[str]:
    return [name for name in _SOURCES if not shutil.which(name)]


def with_stock_switches(fabric: Fabric, folder: Path) -> Fabric:
    """Return the same topology, for a lab whose sockets are in `folder`."""
    switches = {}
    for number, (name, switch) in enumerate(fabric.switches.items(), 1):
        linked = sorted(fabric.switches.keys() & fabric.neighbours[name])
        ports = tuple((other, port) for port, other in enumerate(linked, 1))
        switches[name] = replace(switch, stock=StockSwitch(f"unix:{folder}/{number}.sock", number, ports))
    return replace(fabric, switches=switches)


class RunningLab:
    """`switches` has the process of each switch that has been started. All end with this process."""

    def __init__(self, fabric: Fabric, folder: Path, stack: ExitStack) -> None:
        self.switches: dict[str, subprocess.Popen[bytes]] = {}
        self._stock = {name: switch.stock for name, switch in fabric.switches.items() if switch.stock}
        self._folder, self._stack = folder, stack
        user = self._hold(["unshare", "--map-root-user"])
        own_network = ["nsenter", f"--target={user}", "--user", "--preserve-credentials", "unshare", "--net"]
        self._namespaces = {name: self._hold([*own_network, "--mount"]) for name in self._stock}
        for name in self._stock:  # BMv2 looks there for the state of its ports.
            self.run_beside(name, "mount", "-t", "sysfs", "sysfs", "/sys")
        ports = {(name, other): port for name, each in self._stock.items() for other, port in each.ports}
        for (name, other), port in ports.items():
            if name < other:
                peer = "name", f"p{ports[other, name]}", "netns", str(self._namespaces[other])
                self.run_beside(name, "ip", "link", "add", "name", f"p{port}", "type", "veth", "peer", *peer)
        stack.callback(self._stop_all)
        mtu = str(fabric.mtu_bytes + _ROOM_TO_GROW_BYTES)
        for (name, _), port in ports.items():
            # With offloads, libpcap makes room for frames of 64 KB, and so for only 32 of them.
            self.run_beside(name, "ethtool", "-K", f"p{port}", "tso", "off", "gso", "off", "gro", "off")
            self.run_beside(name, "ip", "link", "set", f"p{port}", "addrgenmode", "none", "mtu", mtu, "up")

    def start(self, name: str) -> None:
        stock = self._stock[name]
        command = [SWITCH, "--no-p4", f"--device-id={stock.device_id}"]
        command += [f"--interface={port}@p{port}" for _, port in stock.ports]
        command += ["--", f"--grpc-server-addr={stock.address}", f"--cpu-port={CPU_PORT}"]
        with (self._folder / f"{name}.log").open("ab") as log:
            mortal = [*self._entering(name), "setpriv", "--pdeathsig=KILL", *command]
            self.switches[name] = subprocess.Popen(mortal, stdout=log, stderr=log, start_new_session=True)

    def stop(self, name: str) -> None:
        self.switches[name].kill()
        self.switches[name].wait()

    def _stop_all(self) -> None:
        for switch in self.switches.values():
            switch.kill()
        for switch in self.switches.values():
            switch.wait()

    def run_beside(self, name: str, *command: str) -> None:
        """Run a command in a switch's namespace, where its port n is the interface `pn`."""
        done = subprocess.run([*self._entering(name), *command], capture_output=True, text=True, check=False)
        if done.returncode:
            raise UnavailableError(f"`{' '.join(command)}` failed in the lab: {done.stderr.strip()}")

    def _entering(self, name: str) -> list[str]:
        kinds = "--user", "--net", "--mount"
        return ["nsenter", f"--target={self._namespaces[name]}", *kinds, "--preserve-credentials"]

    def _hold(self, making: list[str]) -> int:
        """Make a namespace, and return the process that keeps it for as long as this one lives."""
        command = [*making, "sh", "-c", "echo && exec cat"]
        holder = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        )
        self._stack.enter_context(holder)
        if not (holder.stdout and holder.stdout.readline()):
            raise UnavailableError("A lab needs user and network namespaces, and this user cannot make them.")
        return holder.pid


@contextmanager
def running_lab(fabric: Fabric, folder: Path) -> Iterator[RunningLab]:
    """Run the switches of a fabric that `with_stock_switches` has made. Their logs go to `folder`."""
    for name in missing_programs():
        raise NotFoundError(f"A lab of stock switches needs {name} on PATH. Get it from {_SOURCES[name]}.")
    with ExitStack() as stack:
        lab = RunningLab(fabric, folder, stack)
        for name in fabric.switches:
            lab.start(name)
        yield lab
