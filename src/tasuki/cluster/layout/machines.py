"""The cluster file for several machines, with a certificate authority of its own."""

import datetime
import ipaddress
import socket
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import replace

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tasuki.cluster.layout import drafting, rotation
from tasuki.cluster.layout.blueprint import Blueprint, MachineSpec
from tasuki.errors import InputError
from tasuki.fabric import Fabric
from tasuki.wire.directory import LOOPBACK_ONLY

PORT_LIMIT = 16384
"""Well below the ports that any common system hands to outgoing connections."""

_VALID_FOR = datetime.timedelta(days=3650)
_CLOCK_SKEW = datetime.timedelta(days=1)


def draft_cluster(
    fabric: Fabric,
    hosts: Mapping[str, str],
    *,
    control_hosts: Mapping[str, str],
    first_port: int,
    store: str = "etcd",
    orchestrators: int = 3,
    deliver_to_networks: Sequence[str] = LOOPBACK_ONLY,
) -> Blueprint:
    """Nodes run on `hosts`. The control plane runs on `control_hosts`, or else beside the nodes."""
    if not hosts or hosts.keys() & control_hosts.keys():
        raise InputError("Name at least one machine for the switches, and no machine twice.")
    authority = Authority()
    machines = {name: authority.certify(name, host) for name, host in {**control_hosts, **hosts}.items()}
    taken: Counter[str] = Counter()

    def take_port(machine: str) -> int:
        host = machines[machine].host
        taken[host] += 1
        if first_port + taken[host] > PORT_LIMIT:
            raise InputError(f"{machine} needs ports past {PORT_LIMIT}: add a machine, or start lower.")
        return first_port + taken[host] - 1

    blueprint = drafting.blank(
        machines, store, authority=authority.pem, deliver_to_networks=deliver_to_networks
    )
    control = list(control_hosts or hosts)
    blueprint = drafting.with_control(blueprint, fabric, control, take_port, orchestrators=orchestrators)
    return drafting.with_nodes(blueprint, fabric, list(hosts), take_port)


def with_new_secrets(blueprint: Blueprint) -> Blueprint:
    """Return the same cluster, with another operator's token and secret, and any certificates made anew."""
    machines, authority_pem = blueprint.machines, ""
    if blueprint.authority or blueprint.store_authority:
        authority = Authority()
        machines = {name: authority.certify_again(name, machine) for name, machine in machines.items()}
        authority_pem = authority.pem
    fresh = drafting.blank(machines, blueprint.store, authority=authority_pem).secrets()
    if blueprint.store_authority:
        fresh = replace(fresh, authority="", store_authority=authority_pem)
    return rotation.successor(blueprint, fresh)


class Authority:
    """Its key is never saved, so that nobody can certify another machine later."""

    def __init__(self) -> None:
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._name = _name("Tasuki cluster authority")
        signs_certificates = x509.KeyUsage(True, False, False, False, False, True, True, False, False)
        self.pem = self._sign(
            self._builder(self._name, self._key)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(signs_certificates, critical=True)
        )

    def certify(self, name: str, host: str) -> MachineSpec:
        """One certificate serves all of a machine's processes, as servers and as clients."""
        try:
            address = socket.gethostbyname(host)
        except OSError as error:
            raise InputError(f"The host {host!r} of machine {name} cannot be resolved: {error}.") from error
        known_as: list[x509.GeneralName] = [x509.IPAddress(ipaddress.ip_address(address))]
        if host != address:
            known_as.append(x509.DNSName(host))
        return self._certified(name, address, known_as)

    def certify_again(self, name: str, machine: MachineSpec) -> MachineSpec:
        """Give a machine a new key and certificate, for the names that it had."""
        earlier = x509.load_pem_x509_certificate(machine.certificate.encode())
        known_as = earlier.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return self._certified(name, machine.host, list(known_as))

    def _certified(self, name: str, address: str, known_as: list[x509.GeneralName]) -> MachineSpec:
        key = ec.generate_private_key(ec.SECP256R1())
        uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        certificate = self._sign(
            self._builder(_name(name), key)
            .add_extension(x509.SubjectAlternativeName(known_as), critical=False)
            .add_extension(uses, critical=False)
            .add_extension(issuer, critical=False)
        )
        key_pem = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return MachineSpec(address, certificate, key_pem.decode())

    def _builder(self, subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
        now = datetime.datetime.now(datetime.UTC)
        builder = x509.CertificateBuilder(
            self._name,
            subject,
            key.public_key(),
            x509.random_serial_number(),
            now - _CLOCK_SKEW,
            now + _VALID_FOR,
        )
        return builder.add_extension(
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False
        )

    def _sign(self, builder: x509.CertificateBuilder) -> str:
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def certified_machine(certificate: bytes) -> str:
    """Return the name of the machine whose certificate this is."""
    [name] = x509.load_pem_x509_certificate(certificate).subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    return str(name.value)


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
