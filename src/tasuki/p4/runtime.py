"""Reads and writes entries in the P4 tutorials' runtime format."""

import ipaddress
import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Annotated, Any

import msgspec

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.entries import Call, Entries, Entry, Masked, Match, Range, TableEntries, by_precedence
from tasuki.p4.faults import Document, Place, by_name, decode, find, shown, unknown
from tasuki.p4.limits import MAX_MATCH_WORDS, MAX_SIZE, words
from tasuki.p4.program import Key, Program, Table

_Value = int | bool | str
_MAC = re.compile(r"[0-9a-fA-F]{1,2}(:[0-9a-fA-F]{1,2}){5}")


class _Member(msgspec.Struct, forbid_unknown_fields=True):
    action_name: str
    action_params: dict[str, _Value] = {}


class _Row(msgspec.Struct, forbid_unknown_fields=True):
    table: str
    match: dict[str, _Value | list[_Value]] = {}
    action_name: str | None = None
    action_params: dict[str, _Value] = {}
    actions: list[_Member] = []
    priority: Annotated[int, msgspec.Meta(ge=0, le=MAX_SIZE)] = 0
    default_action: bool = False


class _File(msgspec.Struct, forbid_unknown_fields=True):
    """The tutorials' files also say which program they are for. Here the deployment says that."""

    table_entries: list[_Row] = []
    multicast_group_entries: list[Any] = []
    clone_session_entries: list[Any] = []
    target: Any = None
    p4info: Any = None
    bmv2_json: Any = None


def load_entries(document: Document | None, program: Program) -> Entries:
    """Checks every name and width. None stands for a deployment that gives no entries."""
    with Place("entries"):
        file = _File() if document is None else decode(document, _File)
        if file.multicast_group_entries or file.clone_session_entries:
            raise UnsupportedError("multicast groups and clone sessions are not supported")
        tables = program.tables()
        grouped: dict[str, list[tuple[int, _Row]]] = defaultdict(list)
        for number, row in enumerate(file.table_entries):
            if row.table not in tables:
                raise InputError(f"entry {number}: {unknown('table', row.table, tables)}")
            grouped[row.table].append((number, row))
        size = sum(
            len(rows) * words(program.bits(key.field))
            for name, rows in grouped.items()
            for key in tables[name].keys
        )
        if size > MAX_MATCH_WORDS:
            raise InputError(f"the entries have more than {MAX_MATCH_WORDS} words of keys")
        loaded = {}
        for name, rows in sorted(grouped.items()):
            with Place("table", name):
                loaded[name] = _TableReader(tables[name], program).read(rows)
        return Entries(loaded)


def dump_entries(entries: Entries, program: Program) -> bytes:
    """Equal entries give equal bytes. Those of tables that `program` does not have are left out."""
    tables = program.tables()
    rows: list[dict[str, Any]] = []
    for name, held in sorted(entries.restrict(tables).tables.items()):
        table = tables[name]
        names = {action.name: [p.name for p in action.parameters] for action in table.actions}
        if held.default:
            rows.append({"table": name, "default_action": True, **_written_call(held.default, names)})
        for entry in held.rows:
            match = {key.name: _written_match(m, key) for key, m in zip(table.keys, entry.match, strict=True)}
            calls = [_written_call(call, names) for call in entry.calls]
            row = {"table": name, "match": match, **(calls[0] if len(calls) == 1 else {"actions": calls})}
            rows.append(row | {"priority": entry.priority} if table.has_priorities else row)
    return msgspec.json.encode({"table_entries": rows})


def fit_together(program: Program, a: Entries, b: Entries) -> bool:
    """Whether each of the program's tables can hold both as its two banks, which share equal rows."""
    return all(
        len({*a.of(name).rows, *b.of(name).rows}) <= table.max_size
        for name, table in program.tables().items()
    )


class _TableReader:
    def __init__(self, table: Table, program: Program) -> None:
        self._table = table
        self._actions = {action.name: action for action in table.actions}
        self._keys = [(key, program.bits(key.field)) for key in table.keys]
        self._key_names = {key.name for key in table.keys}

    def read(self, rows: Iterable[tuple[int, _Row]]) -> TableEntries:
        table, default = self._table, None
        priorities = table.has_priorities
        entries: dict[tuple[tuple[Match, ...], int], Entry] = {}
        for number, row in rows:
            with Place("entry", number):
                if row.default_action:
                    default = self._default(row)
                    continue
                entry = Entry(self._match(row), self._calls(row), row.priority if priorities else 0)
                # With priorities the earlier of two equals wins, so the later one is merely idle.
                if entries.setdefault((entry.match, entry.priority), entry) is not entry and not priorities:
                    raise InputError("an earlier entry has the same match")
        if len(entries) > table.max_size:
            raise InputError(f"it has {len(entries)} entries, and its max_size is {table.max_size}")
        return TableEntries(by_precedence(entries.values(), priorities=priorities), default)

    def _default(self, row: _Row) -> Call:
        call, *others = self._calls(row)
        if others or row.match:
            raise InputError("a default action is one action, and has no match")
        if self._table.const_default and call != self._table.default:
            raise InputError("the table's default action is const")
        return call

    def _match(self, row: _Row) -> tuple[Match, ...]:
        if self._table.const_entries:
            raise InputError("the table has const entries")
        if not self._keys:
            raise InputError("the table has no key, so only its default action can be set")
        if len(self._key_names) < len(self._keys):
            by_name(self._table.keys, "key")
        for name in row.match:
            if name not in self._key_names:
                raise unknown("key", name, sorted(self._key_names))
        match = []
        for key, bits in self._keys:
            with Place("key", key.name):
                match.append(_read_match(row.match.get(key.name), key, bits))
        return tuple(match)

    def _calls(self, row: _Row) -> tuple[Call, ...]:
        if (row.action_name is None) != bool(row.actions):
            raise InputError("it needs either action_name or actions")
        if len(row.actions) > 1 and not self._table.selector:
            raise InputError("it has several actions, and the table has no selector")
        return tuple(map(self._call, row.actions or [_Member(row.action_name or "", row.action_params)]))

    def _call(self, member: _Member) -> Call:
        action = find(self._actions, member.action_name, "action")
        given, names = member.action_params, [p.name for p in action.parameters]
        with Place("action", action.name):
            if len(given) != len(names) or not all(name in given for name in names):
                for name in given.keys() - names:
                    raise unknown("parameter", name, names)
                raise InputError(f"parameter {next(n for n in names if n not in given)!r} is missing")
            arguments = []
            for parameter in action.parameters:
                with Place("parameter", parameter.name):
                    arguments.append(_number(given[parameter.name], parameter.bits))
        return Call(action.name, tuple(arguments))


def _read_match(given: _Value | list[_Value] | None, key: Key, bits: int) -> Match:
    """Like simple_switch, ignores the bits of a value that the key's own mask hides."""
    ones = (1 << bits) - 1
    visible = ones if key.mask is None else key.mask
    values = given if isinstance(given, list) else [] if given is None else [given]
    if key.kind == "exact":
        if len(values) != 1:
            raise InputError("an exact key needs one value")
        return Masked(_number(values[0], bits) & visible, ones)
    if not values:
        return Range(0, ones) if key.kind == "range" else Masked(0, 0)
    if len(values) != 2:
        form = {"lpm": "[value, prefix_length]", "ternary": "[value, mask]", "range": "[low, high]"}[key.kind]
        raise InputError(f"expected {form}")
    first, second = _number(values[0], bits), values[1]
    if key.kind == "range":
        if first > (high := _number(second, bits)):
            raise InputError("the range ends before it starts")
        return Range(first & visible, high)
    if key.kind == "ternary":
        mask = _number(second, bits)
    elif isinstance(second, int) and 0 <= second <= bits:
        mask = ones & -1 << bits - second
    else:
        raise InputError(f"{shown(second)} is not a prefix length from 0 to {bits}")
    return Masked(first & mask & visible, mask)


def _number(given: _Value, bits: int) -> int:
    try:
        if not isinstance(given, str):
            value = int(given)
        elif _MAC.fullmatch(given):
            value = int.from_bytes(bytes(int(part, 16) for part in given.split(":")))
        else:
            value = int(ipaddress.ip_address(given)) if "." in given or ":" in given else int(given, 0)
    except ValueError:
        raise InputError(f"{shown(given)} is not an integer or an IPv4, IPv6 or MAC address") from None
    if value < 0 or value.bit_length() > bits:
        raise InputError(f"{shown(given)} does not fit in {bits} bits")
    return value


def _written_call(call: Call, names: dict[str, list[str]]) -> dict[str, Any]:
    arguments = map(_written_number, call.arguments)
    return {
        "action_name": call.action,
        "action_params": dict(zip(names[call.action], arguments, strict=True)),
    }


def _written_match(match: Match, key: Key) -> object:
    if isinstance(match, Range):
        return [_written_number(match.low), _written_number(match.high)]
    value = _written_number(match.value)
    if key.kind == "exact":
        return value
    return [value, match.mask.bit_count() if key.kind == "lpm" else _written_number(match.mask)]


def _written_number(value: int) -> int | str:
    """Python will not convert a very long number to or from decimal."""
    return value if value.bit_length() <= 4096 else hex(value)
