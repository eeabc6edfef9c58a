"""Parses a submitted deployment, and checks the addresses to which its packets are to be delivered.

Parsing JSON holds the interpreter's lock, and can take twenty times the document's size. So the leader
never calls `read_request` itself: a worker does, under its memory limit, and sends back a bounded result.
"""

import contextlib
import ipaddress
import re
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated

import msgspec

from tasuki import p4
from tasuki.control.compiling.file_rows import load_chunked_entries
from tasuki.entries.large_files import StoredDocument, TextChunk, take_chunks_out, to_store, with_texts
from tasuki.errors import InputError
from tasuki.fabric import Port, Service, read_service
from tasuki.inputs import COMPILER_KEYS, plain_request
from tasuki.inputs.accepted_loss import take_accept_loss_out
from tasuki.net.addresses import host_and_port
from tasuki.p4.bmv2.unnamed import KeptNames, with_kept_names
from tasuki.p4.faults import ErrorContext, Value, decode
from tasuki.p4.limits import MAX_NAME_LENGTH
from tasuki.p4.rekeying import KeyChange, KeyChanges, with_key_changes
from tasuki.p4.types.description import Types
from tasuki.p4runtime.declared_types import types_of
from tasuki.p4runtime.p4info import as_described, has_string_types, require_some_content
from tasuki.values.digests import digest
from tasuki.values.json_text import as_utf8, whole_if_possible
from tasuki.wire.directory import Directory

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")

_NO_ENTRIES = b'{"table_entries": []}'
_decode_keys = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_decode_value = msgspec.json.Decoder(float_hook=whole_if_possible).decode

_IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address


class _Array(msgspec.Struct):
    name: Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)] = ""
    bitwidth: int = 0
    is_direct: bool = False


class _Arrays(msgspec.Struct):
    counter_arrays: list[_Array] = []
    meter_arrays: list[_Array] = []
    register_arrays: list[_Array] = []


class _Several(msgspec.Struct, forbid_unknown_fields=True):
    deployments: Annotated[list[msgspec.Raw], msgspec.Meta(min_length=1, max_length=1000)]


class _NamedRequest(msgspec.Struct):
    name: Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)]


@dataclass(frozen=True, slots=True)
class ParsedRequest:
    """`program`, `entries` and `tests` are still JSON. `digest` is that of the whole body.

    The program has been told by the P4Info which of its `entries` are not const, and has its `kept_names`.
    """

    name: str
    service: Service
    program: bytes
    entries: bytes
    digest: str
    keep_entries: bool | None = None
    p4info: str | None = None
    cookie: int | None = None
    added_params: Mapping[str, Mapping[str, Value]] = field(default_factory=dict)
    key_changes: KeyChanges = field(default_factory=dict)
    tests: bytes | None = None
    chunks: tuple[TextChunk, ...] | None = None
    """The rows of a large file, which `entries` then lacks."""
    row_texts: Mapping[str, bytes] = field(default_factory=dict)
    """The blob with the chunks' texts, by its digest. It is empty until the leader fills it in."""
    has_direct_arrays: bool = True
    register_bits: Mapping[str, int] = field(default_factory=dict)
    kept_names: KeptNames = field(default_factory=dict)
    removed_counters: Mapping[str, str] = field(default_factory=dict)
    """The last table of each direct counter that an edit has removed. Its counts are kept for its return."""
    has_strings: bool = False
    owned_tables: tuple[str, ...] = ()
    types_outline: str | None = None
    encoded_types: bytes = b""
    """These two are worked out only for a document that a user has just sent."""
    accepts_loss: bool = False
    """Whether it was sent with `accept_loss`. No stored document has that key."""

    @property
    def has_row_state(self) -> bool:
        """Whether rows may have counts or buckets, which a change of keys must hand on."""
        return self.has_direct_arrays or bool(self.key_changes or self.removed_counters)

    def load_program(self, *, without: Container[str] = (), is_new: bool = False) -> p4.Program:
        program = p4.load_program(self.program, self.entries, without=without, is_new=is_new)
        return with_key_changes(program, self.key_changes)

    def source(self) -> str:
        """Return a digest of all that its program is loaded from."""
        key_changes = msgspec.json.encode(self.key_changes) if self.key_changes else b""
        return digest(self.program + p4.read_settings(self.entries).encode() + key_changes)

    def types(self) -> Types:
        if self.encoded_types:
            return msgspec.msgpack.decode(self.encoded_types, type=Types)
        return types_of(self.program, self.p4info)

    def with_row_texts(self, texts: bytes) -> "ParsedRequest":
        return replace(self, row_texts=dict.fromkeys(self.row_texts, texts))

    def without_chunks(self) -> "ParsedRequest":
        return replace(self, chunks=(), row_texts={}) if self.chunks else self

    def load_entries(self, program: p4.Program) -> p4.Entries:
        if self.chunks is not None:
            chunks = with_texts(self.chunks, b"".join(self.row_texts.values()))
            return load_chunked_entries(self.entries, chunks, program)
        return p4.load_entries(self.entries, program)


def read_request(name: str, body: bytes) -> ParsedRequest:
    """Takes a deployment's document apart. Whether the fabric has its endpoints is not checked here."""
    if not NAME.fullmatch(name):
        raise InputError(
            f"{name!r} is no name for a deployment: use up to 63 letters, digits, '.', '_' and '-'."
        )
    try:
        keys = _decode_keys(body)
        program = bytes(keys.pop("program", b""))
        entries, rows = take_chunks_out(keys.pop("entries", b"null"))
        p4info, cookie = keys.pop("p4info", b"null"), keys.pop("cookie", b"null")
        changes = bytes(keys.pop("key_changes", b"{}"))
        tests = bytes(keys.pop("tests", b"null"))
        rest = {key: _decode_value(raw) for key, raw in keys.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"The deployment is not a JSON object: {error}.") from None
    if rest.get("name") not in (None, name, name.partition(".")[2] or name):  # A tenant's prefix is optional.
        raise InputError(f"The deployment is named {rest['name']!r}, and was sent as {name!r}.")
    entries = _NO_ENTRIES if entries == b"null" else entries
    for key, inline in (("program", program), ("entries", entries)):
        if not inline.startswith(b"{"):
            raise InputError(f"The deployment's `{key}` must be given inline, as an object.")
    if not tests.startswith((b"[", b"{", b"null")):
        raise InputError("The deployment's `tests` must be given inline, as a list.")
    for key in rest.keys() & COMPILER_KEYS:
        raise InputError(
            f"`{key}` is for a file that names P4 source. A program that is sent is compiled already."
        )
    keep_entries = rest.get("keep_entries")
    if not isinstance(keep_entries, bool | None):
        raise InputError("The deployment's `keep_entries` must be true or false.")
    with ErrorContext("added_params"):
        added_params = decode(
            msgspec.json.encode(rest.get("added_params") or {}), dict[str, dict[str, Value]]
        )
    with ErrorContext("sources"):
        decode(msgspec.json.encode(rest.get("sources") or {}), dict[str, str])
    with ErrorContext("owned_tables"):
        owned_tables = decode(msgspec.json.encode(rest.get("owned_tables") or ()), tuple[str, ...])
    with ErrorContext("key_changes"):
        key_changes = decode(changes, dict[str, tuple[KeyChange, ...]])
    text, number = _read_config(p4info, cookie)
    with ErrorContext("kept_names"):
        kept_names = decode(msgspec.json.encode(rest.get("kept_names", {})), dict[str, str])
    with ErrorContext("removed_counters"):
        removed_counters = decode(msgspec.json.encode(rest.get("removed_counters", {})), dict[str, str])
    program = with_kept_names(as_described(program, text), kept_names)
    has_direct_arrays, register_bits = _arrays_in(program)
    service = read_service(rest)
    return ParsedRequest(
        name,
        service,
        program,
        entries,
        digest(body),
        keep_entries,
        text,
        number,
        added_params,
        key_changes,
        None if tests == b"null" else tests,
        tuple(rows.chunks) if rows else None,
        {rows.texts: b""} if rows else {},
        has_direct_arrays=has_direct_arrays,
        register_bits=register_bits,
        kept_names=kept_names,
        removed_counters=removed_counters,
        has_strings=has_string_types(text),
        owned_tables=owned_tables,
    )


def _arrays_in(program: bytes) -> tuple[bool, dict[str, int]]:
    """Say whether a program has direct counters or meters, and give each register's width."""
    try:
        arrays = msgspec.json.decode(program, type=_Arrays)
    except (ValueError, RecursionError):  # The compiler says what is wrong with the document.
        return True, {}
    has_direct_arrays = any(each.is_direct for each in (*arrays.counter_arrays, *arrays.meter_arrays))
    return has_direct_arrays, {each.name: each.bitwidth for each in arrays.register_arrays}


def read_sent_request(
    name: str, sent: bytes | Path, earlier: StoredDocument | None = None
) -> tuple[ParsedRequest, bytes | None]:
    """Read a document that a user has just sent. Also return the body to store, unless that is the same.

    A long document comes in a file. Its rows may name the chunks of an `earlier` stored document.
    """
    body = as_utf8(sent.read_bytes()) if isinstance(sent, Path) else sent
    plain, texts = to_store(body, plain_request, earlier)
    plain, accepts_loss = take_accept_loss_out(plain)
    request = replace(read_request(name, plain), accepts_loss=accepts_loss)
    require_some_content(request.p4info)
    with contextlib.suppress(InputError):  # The compiler says what is wrong with the document.
        types = request.types()
        request = replace(request, types_outline=types.outline(), encoded_types=msgspec.msgpack.encode(types))
    if texts and not (earlier and texts is earlier.texts):
        request = request.with_row_texts(texts)
    return request, None if plain is sent else plain


def read_several(body: bytes) -> tuple[list[str], list[bytes]]:
    """Return the names and the documents in a request for several plans."""
    try:
        bodies = msgspec.json.decode(body, type=_Several).deployments
        return [msgspec.json.decode(each, type=_NamedRequest).name for each in bodies], list(
            map(bytes, bodies)
        )
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(
            f"The body must list `deployments`, each with its name: {str(error)[:300]}."
        ) from None


def _read_config(p4info: bytes | msgspec.Raw, cookie: bytes | msgspec.Raw) -> tuple[str | None, int | None]:
    try:
        text = msgspec.json.decode(p4info, type=str | None)
        number = msgspec.json.decode(cookie, type=int | None)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise InputError("The deployment's `p4info` must be text, and its `cookie` a number.") from None
    if number is not None and not 0 <= number < 1 << 64:
        raise InputError("The deployment's `cookie` has 64 bits.")
    return text, number


def check_deliveries(service: Service, allowed_networks: Sequence[str], directory: Directory) -> None:
    """Raises InputError unless each `deliver_to` is in an allowed network, and outside the fabric itself.

    What is delivered to an endpoint's own VXLAN address enters again, and would circle for ever.
    """
    networks = [ipaddress.ip_network(network) for network in allowed_networks]
    for port in service.ports:
        if port.deliver_to is None:
            continue
        host, number = host_and_port(port.deliver_to)
        address = _ip_address(host)
        if address is None or not any(address in network for network in networks):
            allowed = ", ".join(allowed_networks) or "no network"
            raise InputError(f"{_delivery(port)}, which is outside what is allowed: {allowed}.")
        for own_host in directory.hosts_by_port.get(number, ()):
            listener = ipaddress.ip_address(own_host)
            # A socket bound to the unspecified address listens on all addresses, and a packet sent to it
            # reaches loopback.
            if address == listener or listener.is_unspecified or address.is_unspecified:
                raise InputError(f"{_delivery(port)}, which is one of the fabric's own ports.")


def _delivery(port: Port) -> str:
    return f"Port {port.port} delivers to {port.deliver_to}"


def _ip_address(host: str) -> _IpAddress | None:
    """The address that the kernel would send to, or None if `host` is not written as one."""
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return None
    if isinstance(address, ipaddress.IPv6Address) and address.ipv4_mapped:
        return address.ipv4_mapped
    return address
