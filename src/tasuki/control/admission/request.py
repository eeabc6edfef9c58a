"""A deployment as it is sent. Its program and entries stay unparsed until a solver process has them."""

import ipaddress
import re
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from tasuki.addresses import host_and_port
from tasuki.digests import digest
from tasuki.errors import InputError
from tasuki.fabric import Fabric, Service, load_service

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")

_NO_ENTRIES = b'{"table_entries": []}'
_decode_keys = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


@dataclass(frozen=True, slots=True)
class Request:
    name: str
    service: Service
    program: bytes
    entries: bytes
    body: bytes
    digest: str


def read_request(name: str, body: bytes, fabric: Fabric) -> Request:
    if not NAME.fullmatch(name):
        raise InputError(
            f"{name!r} is no name for a deployment: use up to 63 letters, digits, '.', '_' and '-'."
        )
    try:
        keys = _decode_keys(body)
        program, entries = bytes(keys.pop("program", b"")), bytes(keys.pop("entries", b"null"))
        rest = {key: msgspec.json.decode(raw) for key, raw in keys.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"The deployment is not a JSON object: {error}.") from None
    if rest.get("name") not in (None, name, name.partition(".")[2] or name):  # A tenant's prefix is optional.
        raise InputError(f"The deployment is named {rest['name']!r}, and was sent as {name!r}.")
    entries = _NO_ENTRIES if entries == b"null" else entries
    for key, inline in (("program", program), ("entries", entries)):
        if not inline.startswith(b"{"):
            raise InputError(f"The deployment's `{key}` must be given inline, as an object.")
    return Request(name, load_service(rest, fabric), program, entries, body, digest(body))


def check_deliveries(service: Service, allowed_networks: Sequence[str]) -> None:
    """The fabric sends to whatever `deliver_to` names, so the operator says where that may be."""
    networks = [ipaddress.ip_network(network) for network in allowed_networks]
    for port in service.ports:
        if port.deliver_to is None:
            continue
        try:
            address = ipaddress.ip_address(host_and_port(port.deliver_to)[0])
        except ValueError:
            address = None
        if address is None or not any(address in network for network in networks):
            allowed = ", ".join(allowed_networks)
            raise InputError(
                f"Port {port.port} delivers to {port.deliver_to}, and only {allowed} is allowed."
            )
