"""What differs between two versions of a deployment, by meaning and not by text."""

import difflib
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, fields, replace
from typing import Any, Literal, TypeVar

import msgspec

from tasuki import api, p4
from tasuki.client.chunks import with_chunks_named
from tasuki.client.client import Client
from tasuki.errors import NotFoundError
from tasuki.fabric import Service, read_service
from tasuki.inputs import plain_entries
from tasuki.p4.faults import names_ending_in
from tasuki.p4.key_conversion import CannotFollowError, RowKey
from tasuki.p4.limits import LARGE_ROWS_BYTES, MAX_SIZE
from tasuki.p4.source_rows import PriorityMap
from tasuki.values.json_text import parse_json

Key = TypeVar("Key", bound=Hashable)
Thing = TypeVar("Thing")
Document = Mapping[str, Any]

_TABLE_PARTS = {
    "keys": "keys",
    "actions": "actions",
    "default": "default action",
    "const_default": "const default action",
    "max_size": "size",
    "const_entries": "const entries",
    "const_rows": "const rows",
    "selector": "selector",
    "direct_counter": "counter",
    "direct_meter": "meter",
    "has_idle_timeouts": "idle time-outs",
}
_PROGRAM_PARTS = ("headers", "parser", "deparser", "checksums", "stacks", "errors", "aliases")


@dataclass(frozen=True, slots=True)
class DiffLine:
    """One line of a difference: `+` is added, `-` removed and `~` changed."""

    sign: Literal["+", "-", "~"]
    subject: str
    detail: str = ""
    lines: tuple[str, ...] = ()
    """For a source file, its unified diff."""


def changes_from_live(client: Client, name: str, body: bytes) -> list[DiffLine]:
    """List what a document changes, beside the written rows that it `discards`."""
    try:
        latest = client.versions(name)[-1].number
    except NotFoundError:
        return []
    chunks = client.row_chunks(name, latest).chunks if len(body) >= LARGE_ROWS_BYTES else ()
    shorter = with_chunks_named(body, chunks)
    shared = [chunk for chunk in chunks if chunk.name.encode() in shorter]
    wanted = _without_chunks(body, shared)
    present = _without_chunks(client.document(name, latest, with_kept_settings=True), shared)
    if wanted.get("keep_entries"):
        return changes(present, wanted, keeps_entries=True)
    last_file = _without_chunks(client.document(name, latest, file=True), shared)
    return changes(present, wanted, last_file=last_file, has_all_rows=not shared)


def _without_chunks(body: bytes, chunks: Sequence[api.RowChunk]) -> Document:
    """Parse a document that the cluster has accepted, but for the rows of some chunks."""
    keys: dict[str, Any] = parse_json(with_chunks_named(body, chunks), "The deployment")
    if isinstance(entries := keys.get("entries"), dict):
        rows = [row for row in entries.get("table_entries") or () if not isinstance(row, str)]
        keys["entries"] = plain_entries({**entries, "table_entries": rows})
    return keys


def discards(plan: api.Plan) -> list[DiffLine]:
    """List the written rows that a plan would discard. The leader counts them: there may be millions."""
    counts = sorted(plan.discarded.items())
    return [DiffLine("-", f"written rows of {name}", f"{count:,} discarded") for name, count in counts]


def drift_in_words(drift: Mapping[str, api.Drift]) -> list[str]:
    """Say how each table differs from the file. The lines follow a sentence that says so."""
    lines = []
    for name, rows in drift.items():
        counts = {"missing": rows.missing, "changed": rows.changed, "not in the file": rows.added}
        lines.append(f"{name}: " + ", ".join(f"{count:,} {what}" for what, count in counts.items() if count))
    return lines


def changes_between(client: Client, name: str, old: int, new: int) -> list[DiffLine]:
    """List the differences between two versions. No row is removed by versions that all keep entries."""

    def document(number: int) -> Document:
        return _without_chunks(client.document(name, number, with_kept_settings=True), ())

    before, after = document(old), document(new)
    keeps_entries = old < new and bool(after.get("keep_entries"))
    if keeps_entries:
        kept = {version.number for version in client.versions(name)}
        keeps_entries = all(n in kept and document(n).get("keep_entries") for n in range(old + 1, new))
    return changes(before, after, keeps_entries=keeps_entries)


def changes(
    old: Document,
    new: Document,
    *,
    keeps_entries: bool = False,
    last_file: Document | None = None,
    has_all_rows: bool = True,
) -> list[DiffLine]:
    """List the differences in program, entries and ports between two documents, with both given inline.

    If the new one `keeps_entries`, only its new tables take its rows, and its settings add to the old ones.
    Otherwise its rows are compared with those of the `last_file`, if a controller has made versions since.
    Unless `has_all_rows`, some rows that both documents have were left out.
    """
    files = last_file or old, new
    programs = [p4.load_program(_taking_rows(each, files), each.get("entries")) for each in files]
    before, after = (p4.load_entries(each.get("entries"), p) for each, p in zip(files, programs, strict=True))
    settings = [p4.read_settings(each.get("entries")) for each in (old, new)]
    if last_file and new.get("keep_entries") is None:
        kept = settings[0].kept_by_a_merge(p4.read_settings(last_file.get("entries")), settings[1])
        settings[1] = settings[1].overridden_by(kept)
    if keeps_entries:
        tables = programs[1].tables().keys()
        owned = {name for each in new.get("owned_tables") or () for name in names_ending_in(each, tables)}
        before = before.restrict(owned & before.tables.keys(), before.presets.keys() & after.presets)
        after = after.restrict((tables - programs[0].tables().keys()) | owned, after.presets)
        had = p4.load_externs(msgspec.json.encode(old["program"])).value_sets
        new_sets = {name: members for name, members in settings[1].value_sets.items() if name not in had}
        settings[1] = settings[0].overridden_by(replace(settings[1], value_sets=new_sets))
    return [
        *_of_programs(*(p4.load_program(each["program"]) for each in (old, new))),
        *_of_externs(*(p4.load_externs(msgspec.json.encode(each["program"])) for each in (old, new))),
        *_of_profiles(*(p4.load_profiles(msgspec.json.encode(each["program"])) for each in (old, new))),
        *([] if old.get("cookie") == new.get("cookie") else [DiffLine("~", "cookie")]),
        *([] if old.get("p4info") == new.get("p4info") else [DiffLine("~", "P4Info")]),
        *_of_owned_tables(*(set(each.get("owned_tables") or ()) for each in (old, new))),
        *_of_entries(before, after, programs, has_all_rows=has_all_rows),
        *_of_settings(*settings),
        *_of_services(read_service(old), read_service(new)),
        *_of_sources(old.get("sources") or {}, new.get("sources") or {}),
    ]


def _of_sources(old: Mapping[str, str], new: Mapping[str, str]) -> Iterator[DiffLine]:
    """A version that was sent as JSON has no sources, and then there is nothing to compare."""
    for name in sorted(old.keys() | new.keys()) if old and new else ():
        before, after = (each.get(name, "").splitlines() for each in (old, new))
        if lines := tuple(difflib.unified_diff(before, after, lineterm="", n=2))[2:]:
            yield DiffLine(
                "+" if name not in old else "~" if name in new else "-", f"source {name}", lines=lines
            )


def _of_owned_tables(old: set[str], new: set[str]) -> list[DiffLine]:
    return [DiffLine("+" if name in new else "-", f"owned table {name}") for name in sorted(old ^ new)]


def _taking_rows(document: Document, compared: Iterable[Document]) -> Any:
    """Return a program whose `entries` are not const wherever a file gives rows, if it has a P4Info.

    Only the leader can read the P4Info, and it refuses rows for a table that is const after all.
    """
    program = document["program"]
    named = {
        row["table"] for each in compared for row in (each.get("entries") or {}).get("table_entries", ())
    }
    endings = tuple(f".{name}" for name in named)
    tables = (table for pipeline in program["pipelines"] for table in pipeline.get("tables", ()))
    seeded = [t["name"] for t in tables if t.get("entries") and f".{t['name']}".endswith(endings)]
    if not (seeded and document.get("p4info")):
        return program
    return p4.with_initial_entries(program, dict.fromkeys(seeded, p4.InitialEntries(MAX_SIZE)))


def _compare(
    old: Mapping[Key, Thing],
    new: Mapping[Key, Thing],
    kind: str,
    differences: Callable[[Thing, Thing], list[str]],
) -> Iterator[DiffLine]:
    for key in {**old, **new}:
        if key not in old:
            yield DiffLine("+", f"{kind} {key}")
        elif key not in new:
            yield DiffLine("-", f"{kind} {key}")
        elif found := differences(old[key], new[key]):
            yield DiffLine("~", f"{kind} {key}", ", ".join(found))


def _values_of(*names: str) -> Callable[[Any, Any], list[str]]:
    """Make a comparison that shows the old and the new value of each of these attributes that differs."""

    def differences(old: Any, new: Any) -> list[str]:
        pairs = ((name, getattr(old, name), getattr(new, name)) for name in names)
        return [f"{name} {before} → {after}" for name, before, after in pairs if before != after]

    return differences


def _of_programs(old: p4.Program, new: p4.Program) -> Iterator[DiffLine]:
    def differences(before: p4.Table, after: p4.Table) -> list[str]:
        widths = {key.name: old.bits(key.field) for key in before.keys}
        return _table_differences(before, after) + [
            f"key {key.name} {widths[key.name]} → {new.bits(key.field)} bits"
            for key in after.keys
            if key.name in widths and widths[key.name] != new.bits(key.field)
        ]

    tables = list(_compare(_named_tables(old), _named_tables(new), "table", differences))
    yield from tables
    yield from _compare(old.arrays, new.arrays, "array", _values_of("kind", "size", "bits"))
    for part in _PROGRAM_PARTS:
        if getattr(old, part) != getattr(new, part):
            yield DiffLine("~", part)
    for part in ("ingress", "egress"):
        if _outline(getattr(old, part)) != _outline(getattr(new, part)):
            yield DiffLine("~", part, "its control flow, or statements outside tables")


def _of_externs(old: p4.ProgramExterns, new: p4.ProgramExterns) -> Iterator[DiffLine]:
    """Compare what a program that is loaded with no entries has lost: units, sizes and digests' fields."""
    for name in sorted(old.meters.keys() & new.meters.keys()):
        if found := _values_of("type")(old.meters[name], new.meters[name]):
            yield DiffLine("~", f"meter {name}", ", ".join(found))
    for name in sorted(old.digests.keys() & new.digests.keys()):
        if old.digests[name].elements != new.digests[name].elements:
            yield DiffLine("~", f"digest {name}", "other fields")
    for name in sorted(old.value_sets.keys() & new.value_sets.keys()):
        if found := _values_of("max_size")(old.value_sets[name], new.value_sets[name]):
            yield DiffLine("~", f"value set {name}", ", ".join(found))


def _of_profiles(old: Iterable[p4.ActionProfile], new: Iterable[p4.ActionProfile]) -> Iterator[DiffLine]:
    before, after = ({profile.name: profile for profile in each} for each in (old, new))
    return _compare(before, after, "action profile", _values_of("max_size", "tables"))


def _named_tables(program: p4.Program) -> dict[str, p4.Table]:
    """Return the tables with a key. p4c makes up the names of keyless tables, and renumbers them freely."""
    return {name: table for name, table in program.tables().items() if table.keys}


def _table_differences(old: p4.Table, new: p4.Table) -> list[str]:
    return [words for part, words in _TABLE_PARTS.items() if getattr(old, part) != getattr(new, part)]


def _outline(pipeline: p4.ControlFlow) -> list[object]:
    """Describe a pipeline without the names that p4c made up, and without the insides of named tables."""
    position: dict[str | None, int] = {name: index for index, name in enumerate(pipeline.nodes)}
    outline: list[object] = [position.get(pipeline.start)]
    for node in pipeline.nodes.values():
        if isinstance(node, p4.Conditional):
            outline.append((node.condition, position.get(node.true_next), position.get(node.false_next)))
        elif node.keys:
            outline.append((node.name, _exits(node, position)))
        else:
            outline.append((_nameless(node), _exits(node, position)))
    return outline


def _exits(table: p4.Table, position: Mapping[str | None, int]) -> object:
    """Say which outcome of a table leads to which position."""
    match table.next:
        case p4.ByHit(hit, miss):
            return {"hit": position.get(hit), "miss": position.get(miss)}
        case p4.ByAction(targets, no_action):
            places = [position.get(target) for _, target in targets]
            if len(set(places)) == 1 and (table.default or position.get(no_action) == places[0]):
                return places[0]
            names = [action if table.keys else "" for action, _ in targets]
            return list(zip(names, places, strict=True)), position.get(no_action)
        case following:
            return position.get(following)


def _nameless(table: p4.Table) -> p4.Table:
    """Return a table that has no key with its actions numbered, and with no name and no successor."""
    numbers = {action.name: str(number) for number, action in enumerate(table.actions)}
    actions = tuple(replace(action, name=numbers[action.name]) for action in table.actions)
    default = replace(table.default, action=numbers[table.default.action]) if table.default else None
    return replace(table, name="", actions=actions, default=default, next=None)


def _of_settings(old: p4.Settings, new: p4.Settings) -> Iterator[DiffLine]:
    def differences(before: object, after: object) -> list[str]:
        return [] if before == after else ["other values"]

    yield from _compare(old.value_sets, new.value_sets, "value set", differences)
    yield from _compare(old.crcs, new.crcs, "CRC", differences)
    yield from _compare(dict.fromkeys(old.digests), dict.fromkeys(new.digests), "digest", differences)


def _under_new_keys(
    rows: dict[RowKey, Thing], new_rows: Container[RowKey], table: str, programs: Sequence[p4.Program]
) -> dict[RowKey, Thing]:
    """Give each row that follows an edit of its table's keys the key that it has among the new rows."""
    old, new = (p4.signature_of(each.tables()[table], each) for each in programs)
    if not (renumbering := PriorityMap(old, new)).is_needed and old.keys == new.keys:
        return rows
    followed: dict[RowKey, Thing] = {}
    for place, (key, row) in enumerate(rows.items()):
        try:
            spellings = renumbering.spellings(key)
        except CannotFollowError:
            spellings = []
        free = (each for each in reversed(spellings) if each in new_rows and each not in followed)
        key_of_no_row = (), place
        followed[next(free, key_of_no_row)] = row
    return followed


def _of_entries(
    old: p4.Entries, new: p4.Entries, programs: Sequence[p4.Program], *, has_all_rows: bool
) -> Iterator[DiffLine]:
    for table in sorted({*old.tables, *new.tables}):
        before, after = old.of(table), new.of(table)
        was = {(row.match, row.priority): (row.calls, row.idle_timeout_ns) for row in before.rows}
        now = {(row.match, row.priority): (row.calls, row.idle_timeout_ns) for row in after.rows}
        if was and now and all(table in each.tables() for each in programs):
            was = _under_new_keys(was, now, table, programs)
        counts = {
            "added": len(now.keys() - was.keys()),
            "removed": len(was.keys() - now.keys()),
            "changed": sum(was[key] != now[key] for key in was.keys() & now.keys()),
        }
        details = [f"{count:,} {what}" for what, count in counts.items() if count]
        if [key for key in was if key in now] != [key for key in now if key in was]:
            details.append("another order among those of equal priority")
        if before.defaults != after.defaults:
            details.append("another default action")
        if details:
            sign: Literal["-", "~"] = "-" if was and not now and has_all_rows else "~"
            total = f"; {len(now):,} in all" if has_all_rows else ""
            yield DiffLine(sign, f"entries of {table}", ", ".join(details) + total)
    for register, given in sorted(new.presets.items()):  # One that is not named keeps its presets.
        if (had := old.presets.get(register)) != given:
            count = len({index for index, _ in (had or {}).items() ^ given.items()})
            yield DiffLine("~", f"presets of {register}", f"it sets {count:,} of its cells" if count else "")


def _of_services(old: Service, new: Service) -> Iterator[DiffLine]:
    ports = ({port.port: port for port in service.ports} for service in (old, new))
    yield from _compare(next(ports), next(ports), "port", _values_of("endpoint", "vni", "deliver_to"))
    demands = ({f"{row.from_port} → {row.to_port}": row for row in service.demand} for service in (old, new))
    yield from _compare(next(demands), next(demands), "demand", _values_of("pps", "packet_bytes", "fan_out"))
    settings = [field.name for field in fields(Service) if field.name not in ("ports", "demand")]
    for difference in _values_of(*settings)(old, new):
        yield DiffLine("~", difference)
