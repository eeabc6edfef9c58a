"""What differs between two versions of a deployment, by meaning and not by text."""

from collections.abc import Callable, Hashable, Iterator, Mapping
from dataclasses import dataclass, fields, replace
from typing import Any, Literal, TypeVar

import msgspec

from tasuki import p4
from tasuki.client.client import Client
from tasuki.errors import NotFoundError
from tasuki.fabric import Service, read_service

Key = TypeVar("Key", bound=Hashable)
Thing = TypeVar("Thing")
Document = Mapping[str, Any]

_TABLE_PARTS = {
    "keys": "keys",
    "actions": "actions",
    "default": "default action",
    "max_size": "size",
    "const_entries": "const entries",
    "selector": "selector",
    "direct_counter": "counter",
    "direct_meter": "meter",
    "has_idle_timeouts": "idle time-outs",
}
_AMONG_THE_ROWS = ("multicast_group_entries", "clone_session_entries")
_PROGRAM_PARTS = ("headers", "parser", "deparser", "checksums")


@dataclass(frozen=True, slots=True)
class Change:
    """One line of a difference: `+` is added, `-` removed and `~` changed."""

    sign: Literal["+", "-", "~"]
    subject: str
    detail: str = ""


def changes_from_live(client: Client, name: str, body: bytes) -> list[Change]:
    """List what submitting a document would change. Entries are compared with the present ones."""
    wanted = msgspec.json.decode(body)
    try:
        latest = client.versions(name)[-1]
    except NotFoundError:
        return []
    present = msgspec.json.decode(client.document(name, latest.number))
    if wanted.get("keep_entries"):
        present["entries"] = wanted["entries"] = None
    elif latest.writes or present.get("keep_entries"):
        rows = client.entries(name).table_entries
        given = {
            key: part for key, part in (present.get("entries") or {}).items() if key not in _AMONG_THE_ROWS
        }
        present["entries"] = given | {"table_entries": rows}
    return changes(present, wanted)


def changes(old: Document, new: Document) -> list[Change]:
    """List the differences in program, entries and ports between two documents, with both given inline."""
    programs = [p4.load_program(each["program"], each.get("entries")) for each in (old, new)]
    entries = (
        p4.load_entries(old.get("entries"), programs[0]),
        p4.load_entries(new.get("entries"), programs[1]),
    )
    return [
        *_of_programs(*programs),
        *_of_entries(*entries),
        *_of_services(read_service(old), read_service(new)),
    ]


def _compare(
    old: Mapping[Key, Thing],
    new: Mapping[Key, Thing],
    kind: str,
    differences: Callable[[Thing, Thing], list[str]],
) -> Iterator[Change]:
    for key in {**old, **new}:
        if key not in old:
            yield Change("+", f"{kind} {key}")
        elif key not in new:
            yield Change("-", f"{kind} {key}")
        elif found := differences(old[key], new[key]):
            yield Change("~", f"{kind} {key}", ", ".join(found))


def _values_of(*names: str) -> Callable[[Any, Any], list[str]]:
    """Make a comparison that shows the old and the new value of each of these attributes that differs."""

    def differences(old: Any, new: Any) -> list[str]:
        pairs = ((name, getattr(old, name), getattr(new, name)) for name in names)
        return [f"{name} {before} → {after}" for name, before, after in pairs if before != after]

    return differences


def _of_programs(old: p4.Program, new: p4.Program) -> Iterator[Change]:
    tables = list(_compare(_named_tables(old), _named_tables(new), "table", _table_differences))
    yield from tables
    yield from _compare(old.arrays, new.arrays, "array", _values_of("kind", "size", "bits"))
    for part in _PROGRAM_PARTS:
        if getattr(old, part) != getattr(new, part):
            yield Change("~", part)
    for part in ("ingress", "egress"):
        if _outline(getattr(old, part)) != _outline(getattr(new, part)):
            yield Change("~", part, "its control flow, or statements outside tables")


def _named_tables(program: p4.Program) -> dict[str, p4.Table]:
    """Return the tables with a key. p4c makes up the names of the others, and renumbers them freely."""
    return {name: table for name, table in program.tables().items() if table.keys}


def _table_differences(old: p4.Table, new: p4.Table) -> list[str]:
    return [words for part, words in _TABLE_PARTS.items() if getattr(old, part) != getattr(new, part)]


def _outline(pipeline: p4.Pipeline) -> list[object]:
    """Describe a pipeline without the names that p4c made up, and without the insides of named tables."""
    position = {name: index for index, name in enumerate(pipeline.nodes)}
    outline: list[object] = []
    for node in pipeline.nodes.values():
        if isinstance(node, p4.Conditional):
            content: object = node.condition
        elif node.keys:
            content = node.name
        else:
            content = [replace(action, name="") for action in node.actions]
        outline.append((content, [position.get(successor or "") for successor in node.successors]))
    return outline


def _of_entries(old: p4.Entries, new: p4.Entries) -> Iterator[Change]:
    for table in sorted({*old.tables, *new.tables}):
        before, after = old.of(table), new.of(table)
        was = {(row.match, row.priority): (row.calls, row.idle_timeout_ns) for row in before.rows}
        now = {(row.match, row.priority): (row.calls, row.idle_timeout_ns) for row in after.rows}
        counts = {
            "added": len(now.keys() - was.keys()),
            "removed": len(was.keys() - now.keys()),
            "changed": sum(was[key] != now[key] for key in was.keys() & now.keys()),
        }
        details = [f"{count:,} {what}" for what, count in counts.items() if count]
        if before.default != after.default:
            details.append("another default action")
        if details:
            sign: Literal["-", "~"] = "-" if was and not now else "~"
            yield Change(sign, f"entries of {table}", f"{', '.join(details)}; {len(now):,} in all")
    for register in sorted({*old.presets, *new.presets}):
        if old.presets.get(register) != new.presets.get(register):
            yield Change("~", f"presets of {register}", "it starts afresh" if register in new.presets else "")


def _of_services(old: Service, new: Service) -> Iterator[Change]:
    ports = ({port.port: port for port in service.ports} for service in (old, new))
    yield from _compare(next(ports), next(ports), "port", _values_of("endpoint", "vni", "deliver_to"))
    demands = ({f"{row.from_port} → {row.to_port}": row for row in service.demand} for service in (old, new))
    yield from _compare(next(demands), next(demands), "demand", _values_of("pps", "packet_bytes"))
    settings = [field.name for field in fields(Service) if field.name not in ("ports", "demand")]
    for difference in _values_of(*settings)(old, new):
        yield Change("~", difference)
