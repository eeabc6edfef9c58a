"""Reads from a lab's file where its BMv2 switches listen, and which of their ports each cable joins."""

import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import StockSwitch
from tasuki.p4.faults import ErrorContext
from tasuki.stock.base import CPU_PORT
from tasuki.workload.containerlab import LabNode, read_lab

_TUTORIALS_FIRST_PORT, _BMV2_PORT = 50051, 9559
_LOCAL = "127.0.0.1"

End = tuple[str, int]
"""A switch and its port."""


@dataclass(frozen=True, slots=True)
class Server:
    """`cpu_port` is None where the file gives none."""

    address: str
    device_id: int
    cpu_port: object = None


@dataclass(frozen=True, slots=True)
class StockLab:
    """`cables` has only those between two switches."""

    servers: Mapping[str, Server]
    cables: tuple[tuple[End, End], ...]
    guesses: tuple[str, ...] = ()

    @property
    def notes(self) -> list[str]:
        notes = list(self.guesses)
        if unready := [name for name, each in self.servers.items() if str(each.cpu_port) != str(CPU_PORT)]:
            notes.append(
                f"These need their CPU port at {CPU_PORT}, and the file does not put it there: "
                f"{', '.join(unready)}."
            )
        if spare := len(self.cables) - len({frozenset((a, b)) for (a, _), (b, _) in self.cables}):
            notes.append(f"Two stock switches use only their first cable. Cables left out: {spare}.")
        return notes

    def switches(self, names: Mapping[str, str]) -> dict[str, StockSwitch]:
        """Return the switches by their `names` in the fabric."""
        ports = {node: dict[str, int]() for node in self.servers}
        for (a, port_a), (b, port_b) in self.cables:
            ports[a].setdefault(names[b], port_a)
            ports[b].setdefault(names[a], port_b)
        return {
            names[node]: StockSwitch(each.address, each.device_id, tuple(sorted(ports[node].items())))
            for node, each in self.servers.items()
        }


def read_stock_lab(document: Mapping[str, Any], switches: Collection[str]) -> StockLab:
    """Read a file whose topology has been read already, and has these `switches`."""
    match document:
        case {"topology": {"nodes": _}}:
            return _from_containerlab(document, switches)
        case {"topology": _}:
            raise InputError(
                "p4-utils chooses addresses as it starts. Import the topology.json that it then saves"
            )
        case {"hosts": _}:
            return _from_tutorials(document, switches)
    return _from_saved_network(document, switches)


def _joins(a: str, b: str, switches: Collection[str]) -> bool:
    return a != b and a in switches and b in switches


# The P4 tutorials


def _from_tutorials(network: Mapping[str, Any], switches: Collection[str]) -> StockLab:
    """Mininet makes switches in the order s1, s2, s10, and the tutorials number them as they are made."""
    options = network["switches"] if isinstance(network["switches"], dict) else {}
    servers = {}
    for number, name in enumerate(sorted(switches, key=_natural_order)):
        cpu_port = options[name].get("cpu_port") if isinstance(options.get(name), dict) else None
        servers[name] = Server(f"{_LOCAL}:{_TUTORIALS_FIRST_PORT + number}", number, cpu_port)
    cables = []
    for number, link in enumerate(network["links"]):
        (a, port_a), (b, port_b) = (_tutorials_end(str(end), switches) for end in link[:2])
        if _joins(a, b, switches):
            if not (port_a and port_b):
                raise InputError(f"links[{number}] must name both its ports, as {a}-p2 does")
            cables.append(((a, int(port_a)), (b, int(port_b))))
    guess = (
        f"Switches are taken to listen from {_LOCAL}:{_TUTORIALS_FIRST_PORT} up, as `make run` starts them."
    )
    return StockLab(servers, tuple(cables), (guess,))


def _tutorials_end(end: str, switches: Collection[str]) -> tuple[str, str]:
    name, _, port = (end, "", "") if end in switches else end.rpartition("-p")
    return name, port


def _natural_order(name: str) -> list[tuple[str, int]]:
    return [(text, int(digits or 0)) for text, digits in re.findall(r"(\D*)(\d*)", name)]


# p4-utils


class _SavedSwitch(msgspec.Struct):
    grpc_port: int
    device_id: int
    grpc_ip: str | None = None


class _SavedCable(msgspec.Struct):
    node1: str
    port1: int
    node2: str
    port2: int


def _from_saved_network(network: Mapping[str, Any], switches: Collection[str]) -> StockLab:
    servers = {}
    for node in network["nodes"]:
        if node["id"] in switches:
            if not node.get("grpc_port"):
                raise InputError(f"{node['id']} has no `grpc_port`, so it is not a P4Runtime switch")
            saved = msgspec.convert(node, _SavedSwitch, strict=False)
            host = _LOCAL if saved.grpc_ip in (None, "0.0.0.0") else saved.grpc_ip
            servers[node["id"]] = Server(f"{host}:{saved.grpc_port}", saved.device_id)
    cables = (
        msgspec.convert(link, _SavedCable, strict=False)
        for link in (*network.get("links", ()), *network.get("edges", ()))
        if _joins(link["source"], link["target"], switches)
    )
    ends = (((each.node1, each.port1), (each.node2, each.port2)) for each in cables)
    return StockLab(servers, tuple((a, b) for a, b in ends if _joins(a[0], b[0], switches)))


# containerlab


def _from_containerlab(document: Mapping[str, Any], switches: Collection[str]) -> StockLab:
    lab, servers, unseen = read_lab(document["topology"]), {}, []
    commands = {name: _command(lab.nodes[name]) for name in switches}
    for name, command in commands.items():
        with ErrorContext("node", name):
            if not lab.nodes[name].may_be_linux:
                raise InputError("it is not of kind `linux`, and a stock fabric has only BMv2 switches")
            servers[name] = Server(
                _address(lab.nodes[name], _container(document, name), command),
                int(_number("--device-id", r"(\d+)", command) or 0),
                _option(r"--cpu-port[ =]+(\d+)", command),
            )
        if not command:
            unseen.append(name)
    cables = tuple(
        ((a, _port(a, on_a, commands[a])), (b, _port(b, on_b, commands[b])))
        for (a, b), (on_a, on_b) in zip(lab.links, lab.interfaces, strict=True)
        if _joins(a, b, switches)
    )
    guess = (
        f"The file does not start simple_switch_grpc on {', '.join(unseen)}. Each is taken to listen at port "
        f"{_BMV2_PORT} as device 0, with ethN as its port N. If that is wrong, correct the fabric."
    )
    return StockLab(servers, cables, (guess,) if unseen else ())


def _command(node: LabNode) -> str:
    """Return what follows `simple_switch_grpc` in the node's commands, with no quotes or line breaks."""
    for command in (f"{node.entrypoint or ''} {node.cmd or ''}", *map(str, node.exec or ())):
        if (start := command.find("simple_switch_grpc")) >= 0:
            return " ".join(re.sub(r"""["'\\]""", " ", command[start:]).split())
    return ""


def _option(pattern: str, command: str) -> str | None:
    return next(iter(re.findall(pattern, command)), None)


def _number(option: str, form: str, command: str) -> str | None:
    """Return the number in an option's value, or None if the command does not have the option."""
    if (value := _option(rf" {option}(?:[ =]+|$)([^\s;&|<>)]*)", command)) is None:
        return None
    if found := re.fullmatch(form, value):
        return found[1]
    raise InputError(f"`{option} {value}` has no plain number. Write it out, since no variable is expanded")


def _address(node: LabNode, container: str, command: str) -> str:
    """A published port works on every host, and a container's own address only on Linux."""
    port = _number("--grpc-server-addr", r"\S*:(\d+)", command) or str(_BMV2_PORT)
    published: Iterable[list[str]] = (str(each).removesuffix("/tcp").split(":") for each in node.ports or ())
    for *outside, inside in published:
        if outside and inside == port:
            host = ":".join(outside[:-1])
            return f"{_LOCAL if host in ('', '0.0.0.0') else host}:{outside[-1]}"
    return f"{node.mgmt_ipv4 or node.older_mgmt_ipv4 or container}:{port}"


def _container(document: Mapping[str, Any], node: str) -> str:
    """Return the name that containerlab puts in /etc/hosts."""
    prefix, lab = document.get("prefix", "clab"), document.get("name")
    return f"{lab}-{node}" if prefix == "__lab-name" else f"{prefix}-{lab}-{node}" if prefix else node


def _port(switch: str, interface: str, command: str) -> int:
    given = rf" (?:-i|--interface)[ =]*(\d+)@{re.escape(interface)}(?![\w.-])"
    if port := _option(given, command) if command else _option(r"^eth(\d+)$", interface):
        return int(port)
    raise InputError(f"no `-i PORT@{interface}` says which port of {switch} that interface is")
