"""The input formats of fabrics and services, checked at the edge. Every error names its place."""

import difflib
import re
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import replace
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import UNSET, UnsetType

from tasuki.errors import InputError
from tasuki.fabric.service import MOST_PASSES, NO_VNI, Demand, Port, Service
from tasuki.fabric.topology import Endpoint, Fabric, Link, StockSwitch, Switch, SwitchModel
from tasuki.fabric.yaml_text import parse_yaml
from tasuki.net.addresses import host_and_port
from tasuki.values.json_text import as_utf8, parse_json

_DROP_PORT = 511
_MOST_STOCK_PORTS = 256
_MOST = 1 << 31
_PASSED_OVER = (
    "name",
    "program",
    "entries",
    "keep_entries",
    "accept_loss",
    "added_params",
    "owned_tables",
    "sources",
    "key_changes",
    "kept_names",
    "removed_counters",
    "p4info",
    "cookie",
    "tests",
    "defines",
    "include_dirs",
)

_Name = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_][A-Za-z0-9_.:-]*\Z", max_length=100)]
_Count = Annotated[int, msgspec.Meta(ge=0, lt=_MOST)]
_Positive = Annotated[int, msgspec.Meta(ge=1, lt=_MOST)]
_PortNumber = Annotated[int, msgspec.Meta(ge=0, lt=_DROP_PORT)]


class _ModelDocument(msgspec.Struct):
    stages: Annotated[int, msgspec.Meta(ge=0, le=4096)]
    tables_per_stage: _Count = 0
    sram_blocks_per_stage: _Count = 0
    tcam_blocks_per_stage: _Count = 0
    registers_per_stage: _Count = 0
    route_entries: _Positive = 16384
    reprogram_ms: _Count = 1000
    target: Literal["emulator", "bmv2"] | UnsetType = UNSET


class _SwitchDocument(msgspec.Struct):
    name: _Name
    model: str
    domain: str | None = None
    p4runtime: str | UnsetType = UNSET
    device_id: Annotated[int, msgspec.Meta(ge=0)] | UnsetType = UNSET
    ports: dict[str, Annotated[int, msgspec.Meta(ge=0, lt=_MOST_STOCK_PORTS)]] | UnsetType = UNSET


class _Link(msgspec.Struct):
    a: str
    b: str
    mbps: Annotated[float, msgspec.Meta(gt=0, le=1e12)]


class _Endpoint(msgspec.Struct):
    name: _Name
    switches: Annotated[list[str], msgspec.Meta(min_length=1)]


class _Fabric(msgspec.Struct, omit_defaults=True):
    name: str
    metadata_budget_bytes: _Positive
    mtu_bytes: Annotated[int, msgspec.Meta(ge=64, le=65535)]
    models: dict[str, _ModelDocument]
    switches: Annotated[list[_SwitchDocument], msgspec.Meta(min_length=1)]
    links: list[_Link]
    endpoints: list[_Endpoint]
    reserve_percent: Annotated[float, msgspec.Meta(ge=0, lt=100)] | None = None


class _Port(msgspec.Struct, omit_defaults=True):
    port: _PortNumber
    endpoint: str
    vni: Annotated[int, msgspec.Meta(ge=0, lt=1 << 24)]
    deliver_to: str | None = None


class _Demand(msgspec.Struct, omit_defaults=True):
    from_port: int = msgspec.field(name="from")
    to_port: int = msgspec.field(name="to")
    pps: Annotated[float, msgspec.Meta(ge=0, le=1e12)]
    packet_bytes: _Positive
    fan_out: Annotated[float, msgspec.Meta(ge=1, le=1e6)] = 1.0


class _Service(msgspec.Struct):
    ports: Annotated[list[_Port], msgspec.Meta(min_length=1)]
    demand: list[_Demand] = []
    max_hops: _Positive | None = None
    copies: _Positive = 2
    cpu_port: _PortNumber | None = None
    max_passes: Annotated[int, msgspec.Meta(ge=1, le=MOST_PASSES)] | None = None
    min_copies: _Positive | None = None
    stock: bool | None = None
    max_metadata_bytes: _Positive | None = None


_NESTED: Mapping[str, type[msgspec.Struct]] = {
    "models": _ModelDocument,
    "switches": _SwitchDocument,
    "links": _Link,
    "endpoints": _Endpoint,
    "ports": _Port,
    "demand": _Demand,
}
_Shape = TypeVar("_Shape", bound=msgspec.Struct)
_COMMENT_BEFORE_JSON = re.compile(rb"\s*(?:(?://[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)\s*)+[{\[]")


def parse_value(text: bytes, what: str) -> Any:
    """Reads JSON or YAML. `what` names it in errors."""
    text = as_utf8(text)
    if _COMMENT_BEFORE_JSON.match(text):
        raise InputError(f"{what} begins with a comment. JSON has none, and those of YAML begin with `#`.")
    return (parse_json if text.lstrip().startswith((b"{", b"[")) else parse_yaml)(text, what)


def parse_document(text: bytes, what: str) -> Mapping[str, Any]:
    """Reads a JSON or YAML object. `what` names it in errors."""
    document = parse_value(text, what)
    if document is None:
        raise InputError(f"{what} is empty.")
    if not isinstance(document, dict):
        raise InputError(f"{what} must be an object with keys.")
    return document


def is_foreign_topology(keys: Mapping[str, Any]) -> bool:
    """Says whether a document is a topology of the P4 tutorials, p4-utils or containerlab."""
    return "models" not in keys and not keys.keys().isdisjoint(("hosts", "topology", "nodes"))


def load_fabric(document: bytes | Mapping[str, Any]) -> Fabric:
    keys = parse_document(document, "The fabric") if isinstance(document, bytes) else document
    if is_foreign_topology(keys):
        raise InputError(
            "The fabric is another tool's topology. Make a fabric of it with `tasuki fabric import FILE`."
        )
    read = _convert(keys, _Fabric, "fabric")
    models = {
        name: SwitchModel(name, *msgspec.structs.astuple(model)[:-1]) for name, model in read.models.items()
    }
    _reject_repeats([s.name for s in read.switches] + [e.name for e in read.endpoints], "fabric: the name")
    switches = {}
    for index, switch in enumerate(read.switches):
        _require_known(switch.model, models, f"fabric.switches[{index}]: there is no model")
        stock = _stock_switch(switch, read.models[switch.model], f"fabric.switches[{index}]")
        switches[switch.name] = Switch(switch.name, models[switch.model], switch.domain or switch.name, stock)
    for index, link in enumerate(read.links):
        for end in (link.a, link.b):
            _require_known(end, switches, f"fabric.links[{index}]: there is no switch")
        if link.a == link.b:
            raise InputError(f"fabric.links[{index}]: joins {link.a!r} to itself.")
    _reject_repeats((tuple(sorted((k.a, k.b))) for k in read.links), "fabric.links: the link")
    for index, endpoint in enumerate(read.endpoints):
        _reject_repeats(endpoint.switches, f"fabric.endpoints[{index}]: the switch")
        for name in endpoint.switches:
            _require_known(name, switches, f"fabric.endpoints[{index}]: there is no switch")
    links = tuple(Link(link.a, link.b, link.mbps) for link in read.links)
    endpoints = {e.name: Endpoint(e.name, tuple(e.switches)) for e in read.endpoints}
    fabric = Fabric(read.name, read.metadata_budget_bytes, read.mtu_bytes, switches, links, endpoints)
    if fabric.is_stock:
        _check_stock_switches(fabric)
    return replace(fabric, reserve_percent=read.reserve_percent)


def _stock_switch(switch: _SwitchDocument, model: _ModelDocument, place: str) -> StockSwitch | None:
    if model.target != "bmv2":
        if (switch.p4runtime, switch.device_id, switch.ports) != (UNSET, UNSET, UNSET):
            raise InputError(f"{place}: only with `target: bmv2` has a switch p4runtime, device_id or ports.")
        return None
    if switch.p4runtime is UNSET:
        raise InputError(f"{place}: a stock switch needs the HOST:PORT of its `p4runtime` server.")
    if not switch.p4runtime.startswith("unix:/"):
        host_and_port(switch.p4runtime, f"{place}.p4runtime:")
    ports = switch.ports or {}
    _reject_repeats(ports.values(), f"{place}.ports: port")
    return StockSwitch(switch.p4runtime, switch.device_id or 0, tuple(sorted(ports.items())))


def _check_stock_switches(fabric: Fabric) -> None:
    for index, switch in enumerate(fabric.switches.values()):
        place = f"fabric.switches[{index}]"
        if switch.stock is None:
            raise InputError(f"{place}: is emulated, and a fabric cannot have stock switches as well.")
        linked = sorted(fabric.switches.keys() & fabric.neighbours[switch.name])
        if [name for name, _ in switch.stock.ports] != linked:
            raise InputError(f"{place}.ports: must have the port to each of these, and no more: {linked}.")
    addresses = (switch.stock.address for switch in fabric.switches.values() if switch.stock)
    _reject_repeats(addresses, "fabric.switches: the address")


def dump_fabric(fabric: Fabric) -> bytes:
    """The JSON that `load_fabric` reads back to an equal fabric."""
    models = {switch.model.name: switch.model for switch in fabric.switches.values()}
    written = {
        name: msgspec.convert(model, _ModelDocument, from_attributes=True) for name, model in models.items()
    }
    for model in written.values() if fabric.is_stock else ():
        model.target = "bmv2"
    return msgspec.json.encode(
        _Fabric(
            fabric.name,
            fabric.metadata_budget_bytes,
            fabric.mtu_bytes,
            written,
            list(map(_written_switch, fabric.switches.values())),
            [_Link(link.a, link.b, link.mbps) for link in fabric.links],
            [_Endpoint(e.name, list(e.switches)) for e in fabric.endpoints.values()],
            fabric.reserve_percent,
        )
    )


def _written_switch(switch: Switch) -> _SwitchDocument:
    common, stock = (switch.name, switch.model.name, switch.domain), switch.stock
    return (
        _SwitchDocument(*common, stock.address, stock.device_id, dict(stock.ports))
        if stock
        else _SwitchDocument(*common)
    )


def load_service(document: Mapping[str, Any], fabric: Fabric) -> Service:
    """Reads a deployment's keys, and checks them against the fabric."""
    service = read_service(document)
    check_endpoints(service, fabric)
    return service


def check_endpoints(service: Service, fabric: Fabric) -> None:
    """Raises InputError if the fabric lacks a port's endpoint, or has the other kind of switch."""
    if fault := wrong_target(service, fabric):
        raise InputError(f"deployment.stock: {fault}")
    for index, port in enumerate(service.ports):
        _require_known(port.endpoint, fabric.endpoints, f"deployment.ports[{index}]: there is no endpoint")


def wrong_target(service: Service, fabric: Fabric) -> str | None:
    """Says why a deployment may not run on this fabric's kind of switch, if it may not."""
    if service.stock == fabric.is_stock:
        return None
    if service.stock:
        return "The deployment asks for stock switches, and the fabric has none."
    return "The fabric has stock switches, where some promises are weaker. Accept that with `stock: true`."


def read_service(document: Mapping[str, Any]) -> Service:
    """Reads a deployment's service, ignoring its name and the keys about its program and entries."""
    read = _convert(document, _Service, "deployment", passed_over=_PASSED_OVER)
    _reject_repeats((port.port for port in read.ports), "deployment.ports: port")
    _reject_repeats((port.vni for port in read.ports), "deployment.ports: VNI")
    for index, port in enumerate(read.ports):
        if port.deliver_to is not None:
            host_and_port(port.deliver_to, f"deployment.ports[{index}].deliver_to:")
    numbers = {port.port for port in read.ports}
    for index, demand in enumerate(read.demand):
        for number in {demand.from_port, demand.to_port} - numbers:
            raise InputError(f"deployment.demand[{index}]: port {number} is not among the ports.")
    ports = [Port(p.port, p.endpoint, p.vni, p.deliver_to) for p in read.ports]
    if read.cpu_port in numbers:
        raise InputError(f"deployment.cpu_port: port {read.cpu_port} is among the ports, which are hosts'.")
    if read.cpu_port is not None:
        ports.append(Port(read.cpu_port, ports[0].endpoint, NO_VNI))
    if read.min_copies and read.min_copies > read.copies:
        raise InputError(
            f"deployment.min_copies: {read.min_copies} is more than copies, which is {read.copies}."
        )
    return Service(
        tuple(ports),
        tuple(Demand(d.from_port, d.to_port, d.pps, d.packet_bytes, d.fan_out) for d in read.demand),
        read.max_hops,
        read.copies,
        read.max_passes,
        min_copies=read.min_copies or 1,
        stock=bool(read.stock),
        max_metadata_bytes=read.max_metadata_bytes,
    )


def dump_service(service: Service) -> dict[str, Any]:
    """The keys that `load_service` reads back to an equal service."""
    ports = [_Port(p.port, p.endpoint, p.vni, p.deliver_to) for p in service.host_ports]
    demand = [_Demand(d.from_port, d.to_port, d.pps, d.packet_bytes, d.fan_out) for d in service.demand]
    cpu_port = service.cpu_port.port if service.cpu_port else None
    min_copies = service.min_copies if service.min_copies > 1 else None
    optional = cpu_port, service.max_passes, min_copies, service.stock or None, service.max_metadata_bytes
    keys = msgspec.to_builtins(_Service(ports, demand, service.max_hops, service.copies, *optional))
    return {key: value for key, value in keys.items() if value is not None}


def _convert(
    document: Mapping[str, Any], shape: type[_Shape], place: str, *, passed_over: tuple[str, ...] = ()
) -> _Shape:
    _reject_unknown_keys(document, (*shape.__struct_encode_fields__, *passed_over), place)
    for key in shape.__struct_encode_fields__:
        items = document.get(key)
        if key in _NESTED and isinstance(items, list | dict):
            for index, item in items.items() if isinstance(items, dict) else enumerate(items):
                if isinstance(item, dict):
                    _reject_unknown_keys(
                        item, _NESTED[key].__struct_encode_fields__, f"{place}.{key}[{index}]"
                    )
    try:
        return msgspec.convert(document, shape)
    except (msgspec.ValidationError, UnicodeError) as error:
        fault, _, path = str(error).partition(" - at `$")
        raise InputError(f"{place}{path.rstrip('`')}: {fault}.") from error


def _reject_unknown_keys(document: Mapping[str, Any], known: tuple[str, ...], place: str) -> None:
    for key in document:
        _require_known(key, known, f"{place}: there is no key")


def _require_known(name: str, known: Mapping[str, Any] | tuple[str, ...], complaint: str) -> None:
    if name not in known:
        nearest = difflib.get_close_matches(str(name)[:100], list(known), n=1)
        raise InputError(f"{complaint} {name!r}." + (f" Did you mean {nearest[0]!r}?" if nearest else ""))


def _reject_repeats(values: Iterable[Hashable], what: str) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(f"{what} {value!r} is given {count} times.")
