"""Where every process of a cluster listens, and the secrets by which they know each other."""

import functools
import socket
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from tasuki.wire.keyring import Keyring

LOOPBACK_ONLY = ("127.0.0.0/8",)


@dataclass(frozen=True, slots=True)
class DefaultSenders:
    """The networks that may send VXLAN on a VNI for which no tenant has `senders`.

    The cluster's own `machines` always may, loopback included. Other `hosts` may until a second tenant.
    """

    machines: tuple[str, ...] = LOOPBACK_ONLY
    hosts: tuple[str, ...] = ()


ONLY_LOOPBACK = DefaultSenders()


@dataclass(frozen=True, slots=True)
class Address:
    host: str
    port: int

    @property
    def family(self) -> socket.AddressFamily:
        return socket.AF_INET6 if ":" in self.host else socket.AF_INET

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


@dataclass(frozen=True, slots=True)
class Tls:
    """PEM files. Both ends of a connection show a certificate that the authority signed."""

    authority: Path
    certificate: Path
    key: Path


@dataclass(frozen=True, slots=True)
class NodeAddresses:
    """Only an endpoint has `vxlan`. All nodes of a machine have one `process_probe`."""

    device_id: int
    p4runtime: Address
    link: Address
    vxlan: Address | None = None
    process_probe: Address | None = None
    machine: str = ""


@dataclass(frozen=True)
class Directory:
    """Addresses outlive the processes behind them. `keyring` keys every handshake inside the cluster."""

    nodes: dict[str, NodeAddresses]
    controllers: Mapping[str, Address]
    orchestrators: Mapping[str, Address]
    keyring: Keyring
    tls: Tls | None = None
    default_senders: DefaultSenders = ONLY_LOOPBACK
    senders_file: Path | None = None
    """Where the supervisor keeps the `default_senders` current, as machines are added and removed."""
    shared_rings: bool = True
    """Whether links within a machine carry their packets in shared memory."""

    def machines(self) -> dict[str, str]:
        """Name the machine of each node."""
        return {name: addresses.machine for name, addresses in self.nodes.items()}

    def learn(self, added: Mapping[str, NodeAddresses]) -> set[str]:
        """Take in added and moved nodes, and return their names. A known device keeps its addresses."""
        news = {
            n for n, at in added.items() if n not in self.nodes or self.nodes[n].device_id != at.device_id
        }
        for name in sorted(news):
            self.nodes[name] = added[name]
            vars(self).pop("hosts_by_port", None)
        return news

    @functools.cached_property
    def hosts_by_port(self) -> Mapping[int, set[str]]:
        """For each port number, the hosts on which one of these processes listens at it."""
        addresses = [*self.controllers.values(), *self.orchestrators.values()]
        for node in self.nodes.values():
            addresses += filter(None, (node.p4runtime, node.link, node.vxlan))
        hosts = defaultdict(set)
        for address in addresses:
            hosts[address.port].add(address.host)
        return dict(hosts)
