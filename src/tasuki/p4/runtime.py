"""Reads and writes entries in the P4 tutorials' runtime format."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import Annotated, Any

import msgspec

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.digests import digest_entries
from tasuki.p4.entries import Call, Entries, Entry, Masked, Match, Range, TableEntries, by_precedence, row_id
from tasuki.p4.faults import (
    Document,
    ErrorContext,
    Value,
    by_name,
    decode,
    full_name,
    read_number,
    shown,
    unknown,
)
from tasuki.p4.limits import (
    MAX_DEPLOYMENT_BYTES,
    MAX_MATCH_WORDS,
    MAX_MATCH_WORDS_IN_A_ROW,
    MAX_ROWS,
    MAX_SIZE,
    words,
)
from tasuki.p4.metering.rates import MeterConfig, direct_rate_entries, fault_in_rates, rate_entries
from tasuki.p4.presets import RegisterEntry, read_presets, write_presets
from tasuki.p4.program import SHARD_MARK, Program, Table
from tasuki.p4.rekeying import state_id
from tasuki.p4.replication.groups import CloneSession, MulticastGroup, rows_for
from tasuki.p4.settings import SettingsFile
from tasuki.p4.signatures import KeySignature, TableSignature, signature_of
from tasuki.values.memo import recall

_RowKey = tuple[tuple[Match, ...], int]
"""A match and a priority."""


class _GroupMember(msgspec.Struct, forbid_unknown_fields=True):
    action_name: str
    action_params: dict[str, Value] = {}


class WrittenRow(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """One of a file's `table_entries`."""

    table: str
    match: dict[str, Value | list[Value]] = {}
    action_name: str | None = None
    action_params: dict[str, Value] = {}
    actions: list[_GroupMember] = []
    priority: Annotated[int, msgspec.Meta(ge=0, le=MAX_SIZE)] = 0
    default_action: bool = False
    idle_timeout_ns: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)] = 0
    meter_config: MeterConfig | None = None


class EntriesFile(SettingsFile, msgspec.Struct, forbid_unknown_fields=True):
    """An entries file.

    The tutorials' keys that name the program are ignored, since the deployment names it.
    """

    table_entries: list[WrittenRow] = []
    multicast_group_entries: list[MulticastGroup] = []
    clone_session_entries: list[CloneSession] = []
    register_entries: list[RegisterEntry] = []
    row_orders: dict[str, tuple[Annotated[int, msgspec.Meta(ge=0, le=MAX_SIZE)], ...]] = {}
    target: Any = None
    p4info: Any = None
    bmv2_json: Any = None


class _Presets(msgspec.Struct):
    register_entries: list[RegisterEntry] = []


class _BankText(msgspec.Struct):
    """A file whose rows are left as text."""

    table_entries: list[msgspec.Raw] = []


class _RowOutline(msgspec.Struct, gc=False):
    """As much of a row as says which table's room it takes."""

    table: str
    default_action: bool = False


def require_within_limits(*, size_bytes: int = 0, rows: int = 0) -> None:
    """Raise if a deployment is too large."""
    if size_bytes > MAX_DEPLOYMENT_BYTES:
        most = MAX_DEPLOYMENT_BYTES
        raise UnsupportedError(f"It has {size_bytes:,} bytes, and a deployment may have {most:,} (1 GiB).")
    if rows > MAX_ROWS:
        raise UnsupportedError(f"Its entries have {rows:,} rows, and a deployment may have {MAX_ROWS:,}.")


def load_entries(
    document: Document | None, program: Program, more_rows: Iterable[tuple[int, WrittenRow]] = ()
) -> Entries:
    """Checks every name and width. None stands for a deployment that gives no entries.

    `more_rows` were taken out of the document, and each comes with its number there.
    """
    with ErrorContext("entries"):
        file = EntriesFile() if document is None else decode(document, EntriesFile, MAX_DEPLOYMENT_BYTES)
        require_within_limits(rows=len(file.table_entries))
        tables = program.tables()
        grouped: dict[str, list[tuple[int, WrittenRow]]] = defaultdict(list)
        grouped.update((name, []) for name, table in tables.items() if table.initial_entries)
        names: dict[str, str] = {}
        for number, row in chain(
            more_rows, enumerate([*file.table_entries, *_replication_rows(file, program)])
        ):
            if row.table not in names:
                with ErrorContext("entry", number):
                    names[row.table] = full_name(row.table, tables, "table")
            grouped[names[row.table]].append((number, row))
        size = sum(
            len(rows) * words(program.bits(key.field))
            for name, rows in grouped.items()
            for key in tables[name].keys
        )
        if size > max(MAX_MATCH_WORDS, MAX_MATCH_WORDS_IN_A_ROW * sum(map(len, grouped.values()))):
            raise InputError(f"the entries have more than {MAX_MATCH_WORDS} words of keys")
        loaded = rate_entries(file.meter_entries, program) | digest_entries(file.digest_entries)
        for name, rows in sorted(grouped.items()):
            with ErrorContext("table", name):
                loaded |= _table_entries(tables[name], signature_of(tables[name], program), rows)
        for name, orders in file.row_orders.items():
            if SHARD_MARK not in name or name not in loaded or len(orders) != len(loaded[name].rows):
                raise InputError(f"row_orders: {shown(name)} is not a shard with {len(orders)} rows")
            loaded[name] = replace(loaded[name], orders=orders)
        return Entries(dict(sorted(loaded.items())), read_presets(file.register_entries, program))


def load_presets(document: Document, program: Program) -> Entries:
    """Load only what a file gives to registers."""
    with ErrorContext("entries"):
        file = decode(document, _Presets, MAX_DEPLOYMENT_BYTES)
        return Entries({}, read_presets(file.register_entries, program))


def _replication_rows(file: EntriesFile, program: Program) -> Iterator[WrittenRow]:
    """Yield groups and sessions as rows. Those that the program cannot ask for are its `unused_rows`."""
    tables = program.tables()
    entities: list[MulticastGroup | CloneSession] = [
        *file.multicast_group_entries,
        *file.clone_session_entries,
    ]
    for entity in entities:
        for name, entry in rows_for(entity, tables).items():
            yield msgspec.convert(dump_entry(entry, signature_of(tables[name], program)), WrittenRow)


def dump_entries(entries: Entries, program: Program) -> bytes:
    """Equal entries give equal bytes. Entries of tables that `program` does not have are left out."""
    tables = program.tables()
    texts = []
    for name, held in sorted(entries.restrict(tables).tables.items()):
        table = signature_of(tables[name], program)
        write = partial(_written_rows, held, table)
        texts.append(
            recall(
                "written rows", name, (table, held), write, size_bytes=table.memory_bytes(len(held.rows)) // 8
            )
        )
    rows = msgspec.Raw(b"[%b]" % b",".join(filter(None, texts)))
    presets = {"register_entries": write_presets(entries.presets)} if any(entries.presets.values()) else {}
    orders = {
        name: held.orders for name, held in sorted(entries.restrict(tables).tables.items()) if held.orders
    }
    return msgspec.json.encode(
        {"table_entries": rows, **presets, **({"row_orders": orders} if orders else {})}
    )


def _written_rows(held: TableEntries, table: TableSignature) -> bytes:
    """Return the items of a JSON list, without its brackets."""
    rows = [dump_default(held.defaults, table)] if held.default else []
    return msgspec.json.encode(rows + [dump_entry(entry, table) for entry in held.rows])[1:-1]


def dump_default(calls: Sequence[Call], table: TableSignature) -> dict[str, Any]:
    return {"table": table.name, "default_action": True, **_written_calls(calls, table)}


def dump_entry(entry: Entry, table: TableSignature) -> dict[str, Any]:
    match = {key.name: _written_match(m, key) for key, m in zip(table.keys, entry.match, strict=True)}
    row = {"table": table.name, "match": match, **_written_calls(entry.calls, table)}
    return row | {"priority": entry.priority} if table.has_priorities else row


def fit_together(
    program: Program, bank: bytes, other: bytes, written: Mapping[str, int] | None = None
) -> bool:
    """Whether each of the program's tables can hold both banks, which share equal rows.

    `written` is how many more rows some tables hold. Rows are compared as text, which is many times quicker
    than loading them. `dump_entries` writes equal rows alike, and any other spelling only counts a row twice.
    """
    texts: set[bytes] = set()
    for each in (bank, other):
        texts.update(map(bytes, decode(each, _BankText, MAX_DEPLOYMENT_BYTES).table_entries))
    counts = Counter(written)
    for row in msgspec.json.decode(b"[%b]" % b",".join(texts), type=list[_RowOutline]):
        if not row.default_action:
            counts[row.table] += 1
    return all(counts[name] <= table.max_size for name, table in program.tables().items())


def _table_entries(
    table: Table, signature: TableSignature, rows: list[tuple[int, WrittenRow]]
) -> dict[str, TableEntries]:
    """The rows' numbers are only for messages, so they are no input."""
    inputs = signature, table.default, table.initial_entries, [row for _, row in rows]
    read = partial(_read_table, table, signature, rows)
    return recall(
        "rows",
        table.name,
        inputs,
        read,
        size_bytes=signature.memory_bytes(len(rows) + sum(len(row.actions) for _, row in rows)),
    )


def _read_table(
    table: Table, signature: TableSignature, rows: Iterable[tuple[int, WrittenRow]]
) -> dict[str, TableEntries]:
    """Return a table's entries by its name, and those of its table of rates if some row has any."""
    reader, defaults = RowReader(signature), tuple[Call, ...]()
    rates: dict[int, MeterConfig] = {}
    entries: dict[_RowKey, Entry] = {}
    priorities = table.has_priorities
    for number, row in rows:
        with ErrorContext("entry", number):
            if row.default_action and not (row.action_name or row.actions or row.action_params):
                defaults = ()  # As in P4Runtime, this restores the program's own default action.
                continue
            if row.default_action:
                defaults = reader.defaults(row)
                if table.const_default and defaults != (table.default,):
                    raise InputError("the table's default action is const")
                continue
            entry = Entry(reader.match(row), reader.calls(row), reader.priority(row), row.idle_timeout_ns)
            reader.check_resources(row)
            # With priorities, the earlier of two equal rows wins, so the later row is merely unused.
            if entries.setdefault((entry.match, entry.priority), entry) is not entry and not priorities:
                raise InputError("an earlier entry has the same match")
            if row.meter_config:
                rates.setdefault(state_id(entry.match, entry.priority, table.key_changes), row.meter_config)
    if table.initial_entries:
        entries = _over_initial_entries(entries, table)
    if len(entries) > table.max_size:
        raise InputError(f"it has {len(entries)} entries, and its max_size is {table.max_size}")
    loaded = {
        table.name: TableEntries(by_precedence(entries.values(), priorities=priorities)).with_defaults(
            defaults
        )
    }
    if rates and signature.rates_table:
        loaded[signature.rates_table] = direct_rate_entries(rates)
    return loaded


def _over_initial_entries(given: Mapping[_RowKey, Entry], table: Table) -> dict[_RowKey, Entry]:
    """Put the program's own rows first. A file's row replaces the one with its key, unless that is const."""
    initial = {(row.match, row.priority): row for row in table.initial_entries}
    for key in initial.keys() & given.keys():
        if row_id(*key) in table.const_rows and given[key] != initial[key]:
            raise InputError(
                f"an entry would change a const entry, whose action is {initial[key].calls[0].action!r}"
            )
    return {**initial, **given}


class RowReader:
    """Reads the parts of one table's rows, and checks every name and width."""

    def __init__(self, table: TableSignature) -> None:
        self._table = table
        self._key_names = {key.name for key in table.keys}

    def defaults(self, row: WrittenRow) -> tuple[Call, ...]:
        calls = self.calls(row)
        if row.match:
            raise InputError("a default action has no match")
        if row.idle_timeout_ns or row.meter_config:
            raise InputError("a default action has no idle time-out and no meter")
        return calls

    def check_resources(self, row: WrittenRow) -> None:
        if fault := self._table.fault_in_resources(row.idle_timeout_ns, row.meter_config):
            raise InputError(fault)

    def priority(self, row: WrittenRow) -> int:
        return row.priority if self._table.has_priorities else 0

    def match(self, row: WrittenRow) -> tuple[Match, ...]:
        keys = self._table.keys
        if self._table.has_const_entries:
            raise InputError("the table has const entries, unless a `p4info` or the .p4 says otherwise")
        if not keys:
            raise InputError("the table has no key, so only its default action can be set")
        for name in row.match:
            if name not in self._key_names:
                raise unknown("key", name, sorted(self._key_names))
        match = []
        for key in keys:
            try:
                match.append(_read_match(row.match.get(key.name), key))
            except InputError as error:
                raise InputError(f"key {shown(key.name)}: {error}") from None
        return tuple(match)

    def calls(self, row: WrittenRow) -> tuple[Call, ...]:
        if (row.action_name is None) != bool(row.actions):
            raise InputError("it needs either action_name or actions")
        if row.action_name is not None:
            return (self._call(row.action_name, row.action_params),)
        if len(row.actions) > 1 and not self._table.has_selector:
            raise InputError("it has several actions, and the table has no selector")
        return tuple(self._call(each.action_name, each.action_params) for each in row.actions)

    def _call(self, action: str, given: Mapping[str, Value]) -> Call:
        action = full_name(action, self._table.actions, "action")
        parameters = self._table.actions[action]
        arguments = []
        for parameter in parameters:
            try:
                arguments.append(read_number(given[parameter.name], parameter.bits))
            except KeyError:
                break
            except InputError as error:
                place = f"action {shown(action)}: parameter {shown(parameter.name)}"
                raise InputError(f"{place}: {error}") from None
        if not len(given) == len(arguments) == len(parameters):
            names = [parameter.name for parameter in parameters]
            with ErrorContext("action", action):
                for name in given.keys() - names:
                    raise unknown("parameter", name, names)
                by_name(parameters, "parameter")
                raise InputError(f"parameter {names[len(arguments)]!r} is missing")
        call = Call(action, tuple(arguments))
        if fault := fault_in_rates(self._table.name, self._table.max_size, call):
            raise InputError(fault)
        return call


def _read_match(given: Value | list[Value] | None, key: KeySignature) -> Match:
    """Like simple_switch, ignores the bits of a value that the key's own mask hides."""
    bits, visible = key.bits, key.visible_bits
    ones = (1 << bits) - 1
    values = given if isinstance(given, list) else [] if given is None else [given]
    if key.kind == "exact":
        if len(values) != 1:
            raise InputError("an exact key needs one value")
        return Masked(read_number(values[0], bits) & visible, ones)
    if not values:
        return Range(0, ones) if key.kind == "range" else Masked(0, 0)
    if key.kind == "ternary" and len(values) == 1:  # An `optional` key is among these.
        return Masked(read_number(values[0], bits) & visible, ones)
    if len(values) != 2:
        form = {"lpm": "[value, prefix_length]", "ternary": "[value, mask]", "range": "[low, high]"}[key.kind]
        raise InputError(f"expected {form}")
    first, second = read_number(values[0], bits), values[1]
    if key.kind == "range":
        if first > (high := read_number(second, bits)):
            raise InputError("the range ends before it starts")
        return Range(first & visible, high)
    if key.kind == "ternary":
        mask = read_number(second, bits)
    elif isinstance(second, int) and 0 <= second <= bits:
        mask = ones & -1 << bits - second
    else:
        raise InputError(f"{shown(second)} is not a prefix length from 0 to {bits}")
    return Masked(first & mask & visible, mask)


def _written_calls(calls: Sequence[Call], table: TableSignature) -> dict[str, Any]:
    written = [_written_call(call, table) for call in calls]
    return written[0] if len(written) == 1 else {"actions": written}


def _written_call(call: Call, table: TableSignature) -> dict[str, Any]:
    named = zip(table.actions[call.action], call.arguments, strict=True)
    arguments = {parameter.name: _written_number(argument) for parameter, argument in named}
    return {"action_name": call.action, "action_params": arguments}


def _written_match(match: Match, key: KeySignature) -> object:
    if isinstance(match, Range):
        return [_written_number(match.low), _written_number(match.high)]
    value = _written_number(match.value)
    if key.kind == "exact":
        return value
    return [value, match.mask.bit_count() if key.kind == "lpm" else _written_number(match.mask)]


def _written_number(value: int) -> int | str:
    """Python will not convert a very long number to or from decimal."""
    return value if value.bit_length() <= 4096 else hex(value)
