"""What runs where, on which ports, and with which secrets. Written out, it is the cluster file."""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from ipaddress import ip_network
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlencode

import msgspec

from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import InputError
from tasuki.system.private_files import replace_file
from tasuki.wire.directory import LOOPBACK_ONLY, Address, DefaultSenders, Directory, NodeAddresses, Tls
from tasuki.wire.keyring import Keyring, Keys

LOCAL_MACHINE = "local"
PLAIN_PEER_PORT = "plain_peer"
"""A store member has one only while `etcd.upgrade` is under way."""

PORTS_OF = {
    Role.STORE: ("client", "peer", "witness"),
    Role.ORCHESTRATOR: ("api",),
    Role.CONTROLLER: ("control",),
    Role.SWITCH: ("p4runtime", "link"),
    Role.ENDPOINT: ("p4runtime", "link", "vxlan"),
}


@dataclass(frozen=True, slots=True)
class MachineSpec:
    """`host` is an IP address. The certificate and key are PEM, and empty without TLS."""

    host: str
    certificate: str = ""
    key: str = ""


@dataclass(frozen=True, slots=True)
class Process:
    """`number` counts within the role's kind, and is a node's P4Runtime device id."""

    role: Role
    number: int
    machine: str
    ports: Mapping[str, int]


@dataclass(frozen=True, slots=True)
class Seat:
    """A store member's stay on one machine. etcd knows it by its peer's URL, which is never used twice."""

    name: str
    machine: str
    host: str
    ports: Mapping[str, int] = field(hash=False)

    def address(self, port: str) -> Address:
        return Address(self.host, self.ports[port])

    def url(self, port: str) -> str:
        return f"{'http' if port == PLAIN_PEER_PORT else 'https'}://{self.address(port)}"


@dataclass(frozen=True, slots=True)
class Secrets:
    """All that a rotation replaces. `machines` have their certificates, and `number` counts rotations."""

    number: int
    operator_token: str
    secret: bytes
    authority: str
    machines: Mapping[str, MachineSpec]
    store_authority: str = ""

    @property
    def label(self) -> str:
        """Names these secrets, and gives nothing away."""
        return f"{self.number}-{hashlib.sha256(b'label' + self.secret).hexdigest()[:8]}"


@dataclass(frozen=True, slots=True)
class Blueprint:
    """`store` is `sqlite`, `etcd` for members of our own, or the URL of a store that someone else runs.

    Without `vxlan_host`, an endpoint takes VXLAN on its machine's address. `local_store_tls` is for a
    cluster on one machine, which has no `authority`: its store's members then use TLS all the same, under
    the `store_authority`. Other secrets are `also_accepted` only during a `rotation`.
    """

    machines: Mapping[str, MachineSpec]
    store: str
    operator_token: str
    secret: bytes
    authority: str
    deliver_to_networks: tuple[str, ...]
    processes: Mapping[str, Process]
    fabric: Mapping[str, Any]
    vxlan_host: str | None = None
    exact_timing: bool = False  # For its gain and its price, see `ExactTiming` in cli/cluster.py.
    shared_rings: bool = True  # See `SharedRings` in cli/cluster.py.
    clock_origin_us: int | None = None
    """The time of day from which programs' timestamps count, unless the store says. See `clock_origin.py`."""
    local_store_tls: bool = False  # No choice: `tasuki up` sets it for every etcd on one machine.
    inherited_id: str = ""
    secrets_number: int = 1
    also_accepted: Secrets | None = None
    probe_ports: Mapping[str, int] = field(default_factory=dict)
    store_authority: str = ""
    layouts: tuple[str, ...] = ("1",)
    """The label of each layout that has led to this one, which is the last: see `membership`."""
    removed_machines: tuple[str, ...] = ()
    former_peers: tuple[str, ...] = ()
    """Where store members have listened for their peers, before they moved."""
    start: str = ""
    """As in `Keys`. The web page's sessions depend on it: see `page_sessions.py`."""
    former_seats: tuple[Seat, ...] = ()
    """The same moves in full, oldest first, but for any that Tasuki 0.5.0 made."""
    added_in: Mapping[str, str] = field(default_factory=dict)
    """The layout that added each later machine. One that shows an earlier layout had the name before it."""

    @property
    def is_alone(self) -> bool:
        """Whether the whole cluster runs on one machine, with no cluster file."""
        return list(self.machines) == [LOCAL_MACHINE] and not self.authority

    @property
    def layout(self) -> str:
        return self.layouts[-1]

    @property
    def id(self) -> str:
        """The cluster's id. It is derived from the first secret, and survives rotations."""
        return self.inherited_id or hashlib.sha256(self.secret).hexdigest()[:16]

    @property
    def claim_on_store(self) -> str:
        """What marks a store that someone else runs as this cluster's. No other cluster reaches our own."""
        return "" if self.store in ("sqlite", "etcd") else self.id

    @classmethod
    def read(cls, path: Path) -> Self:
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except msgspec.DecodeError as error:
            raise InputError(f"{path} is not a cluster file: {error}.") from error

    def write(self, path: Path) -> None:
        replace_file(path, msgspec.json.format(msgspec.json.encode(self), indent=1))

    def secrets(self) -> Secrets:
        return Secrets(
            self.secrets_number,
            self.operator_token,
            self.secret,
            self.authority,
            self.machines,
            self.store_authority,
        )

    def labels(self) -> tuple[str, ...]:
        """Name the secrets that are shown, and then any others that are accepted."""
        return tuple(each.label for each in self._accepted())

    def keys(self) -> Keys:
        accepted = self._accepted()
        tokens = tuple(each.operator_token for each in accepted)
        # After `rotation.end_old_token`, the old secrets have the new token too.
        numbers = (max(each.number for each in accepted if each.operator_token == token) for token in tokens)
        return Keys(tuple(each.secret for each in accepted), tokens, tuple(numbers), self.id, self.start)

    def authorities(self) -> str:
        """Return the certificates of the authorities that are trusted, as one PEM file."""
        return "".join(each.authority or each.store_authority for each in self._accepted())

    def _accepted(self) -> list[Secrets]:
        return [self.secrets(), self.also_accepted] if self.also_accepted else [self.secrets()]

    def names(self, role: Role) -> list[str]:
        return [name for name, process in self.processes.items() if process.role is role]

    def share(self, machine: str) -> dict[str, Process]:
        return {name: process for name, process in self.processes.items() if process.machine == machine}

    def control_on(self, machine: str) -> tuple[str, ...]:
        return tuple(name for name, process in self.share(machine).items() if not process.role.is_node)

    def address(self, name: str, port: str) -> Address:
        process = self.processes[name]
        host = self.vxlan_host if port == "vxlan" else None
        return Address(host or self.machines[process.machine].host, process.ports[port])

    def url(self, name: str, port: str) -> str:
        return f"{'https' if self.authority else 'http'}://{self.address(name, port)}"

    def api_urls(self) -> tuple[str, ...]:
        return tuple(self.url(name, "api") for name in self.names(Role.ORCHESTRATOR))

    def tls(self, state: StateFolder) -> Tls | None:
        return _tls_files(state) if self.authority else None

    def store_tls(self, state: StateFolder) -> Tls | None:
        """What the store's own members take. A certificate is all that keeps other users out of etcd."""
        return _tls_files(state) if self.authority or self.local_store_tls else None

    def store_member_url(self, name: str, port: str) -> str:
        return self.seat(name).url(port)

    def seat(self, member: str) -> Seat:
        process = self.processes[member]
        return Seat(member, process.machine, self.machines[process.machine].host, process.ports)

    def seats_of(self, member: str) -> list[Seat]:
        """List a store member's seats in all layouts so far, oldest first."""
        return [*(each for each in self.former_seats if each.name == member), self.seat(member)]

    def install(self, state: StateFolder, machine: str) -> None:
        """Put in the state folder what this machine's processes read when they start."""
        if self.authority or self.store_authority:
            install_certificate(state, self.authorities(), self.machines[machine])
        replace_file(state.keys_file, msgspec.json.encode(self.keys()))
        replace_file(state.senders_file, msgspec.json.encode(self._default_senders()))
        self.write(state.blueprint_file)

    def store_url(self, state: StateFolder) -> str:
        if self.store == "sqlite":
            return f"sqlite:{state.sqlite_file}"
        if self.store != "etcd":
            return self.store
        url = "etcd:" + ",".join(str(self.address(name, "client")) for name in self.names(Role.STORE))
        if tls := self.store_tls(state):
            url += "?" + urlencode(
                {"authority": tls.authority, "certificate": tls.certificate, "key": tls.key}
            )
        return url

    def process_probe(self, machine: str) -> Address | None:
        """The probe's UDP address.

        It has the link port number of the machine's first node, even once that node is retired.
        """
        if machine in self.probe_ports:
            return Address(self.machines[machine].host, self.probe_ports[machine])
        nodes = (name for name, process in self.share(machine).items() if process.role.is_node)
        return next((self.address(name, "link") for name in nodes), None)

    def all_probe_ports(self) -> dict[str, int]:
        """Return the port of each machine that can run nodes. It must outlast that machine's first node."""
        probes = {machine: self.process_probe(machine) for machine in self.machines}
        return {machine: probe.port for machine, probe in probes.items() if probe}

    def directory(self, state: StateFolder) -> Directory:
        process_probes = {machine: self.process_probe(machine) for machine in self.machines}
        nodes = {
            name: NodeAddresses(
                process.number,
                process_probe=process_probes[process.machine],
                machine=process.machine,
                **{port: self.address(name, port) for port in process.ports},
            )
            for name, process in self.processes.items()
            if process.role.is_node
        }
        return Directory(
            nodes=nodes,
            controllers={name: self.address(name, "control") for name in self.names(Role.CONTROLLER)},
            orchestrators={name: self.address(name, "api") for name in self.names(Role.ORCHESTRATOR)},
            keyring=Keyring(state.keys_file),
            tls=self.tls(state),
            default_senders=self._default_senders(),
            senders_file=state.senders_file,
            shared_rings=self.shared_rings,
        )

    def _default_senders(self) -> DefaultSenders:
        """Hosts send from where packets may be delivered. `tasuki traffic` sends from the machines."""
        hosts = (*(machine.host for machine in self.machines.values()), self.vxlan_host)
        machines = tuple(dict.fromkeys((*LOOPBACK_ONLY, *(f"{host}/32" for host in hosts if host))))
        others = (each for each in self.deliver_to_networks if not ip_network(each).is_loopback)
        return DefaultSenders(machines, tuple(each for each in others if each not in machines))


def install_certificate(state: StateFolder, authority: str, machine: MachineSpec) -> None:
    """Writes the PEM files that this machine's processes read."""
    tls = _tls_files(state)
    state.tls_folder.mkdir(exist_ok=True)
    replace_file(tls.authority, authority.encode())
    replace_file(tls.certificate, machine.certificate.encode())
    replace_file(tls.key, machine.key.encode())


def _tls_files(state: StateFolder) -> Tls:
    folder = state.tls_folder
    return Tls(folder / "authority.pem", folder / "certificate.pem", folder / "key.pem")
