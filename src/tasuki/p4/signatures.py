"""A table's signature: what a writer of entries sees, without its position or its actions' bodies."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping

import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr, replace

from tasuki.p4.entries import Match, match_id, row_id
from tasuki.p4.limits import words
from tasuki.p4.metering.rates import MeterConfig, rates_table_of
from tasuki.p4.program import MatchKind, Parameter, Program, Table, is_added
from tasuki.p4.types.recoding import Recoding
from tasuki.values.records import Record


class KeySignature(Record, frozen=True):
    """`mask` is the key's own mask in hexadecimal, since it may be too wide for a stored number.

    Only a key that is paired with another version's has a `recoding`, which converts that version's numbers
    to its own: see `with_recodings`.
    """

    name: str
    kind: MatchKind
    bits: int
    mask: str | None = None
    recoding: Recoding | UnsetType = UNSET

    @property
    def visible_bits(self) -> int:
        """A one for each bit that the table looks at."""
        return (1 << self.bits) - 1 if self.mask is None else int(self.mask, 16)


class SourceRow(Record, frozen=True, array_like=True):
    """One of a program's own `entries`. `call` is a hash of its action and arguments."""

    priority: int
    call: int


class TableSignature(Record, frozen=True):
    """No two of its keys have one name. If the program's have, the second is `NAME#2`, and so on."""

    name: str
    keys: tuple[KeySignature, ...]
    actions: Mapping[str, tuple[Parameter, ...]]
    max_size: int
    has_priorities: bool
    has_selector: bool
    has_const_entries: bool
    has_const_default: bool
    has_idle_timeouts: bool = False
    rates_table: str | None = None
    """The table that holds its direct meter's rates, if that meter can have rates."""
    const_rows: tuple[int, ...] = ()
    """The `row_id` of each row that is const, in a table whose other rows are not."""
    key_changes: str = ""
    source_rows: Mapping[int, tuple[SourceRow, ...]] = {}
    """The program's own `entries`, const or not, by `match_id`. The winner comes first."""

    def __post_init__(self) -> None:
        if len({key.name for key in self.keys}) < len(self.keys):
            force_setattr(self, "keys", _named_apart(self.keys))

    def is_const(self, match: Iterable[Match], priority: int) -> bool:
        """Say whether a row with this key cannot be written."""
        return self.has_const_entries or (
            bool(self.const_rows) and row_id(match, priority) in self.const_rows
        )

    def fault_in_resources(self, idle_timeout_ns: int, meter_config: MeterConfig | None) -> str | None:
        """Say why a row of this table cannot have such a time-out, or such rates."""
        if idle_timeout_ns and not self.has_idle_timeouts:
            return "an idle time-out needs a table with `support_timeout = true`"
        if meter_config and not self.rates_table:
            return "a meter_config needs a direct meter, which the deployment's `meter_entries` name"
        return None

    @property
    def match_words(self) -> int:
        """What a row counts for against `MAX_MATCH_WORDS`. A few bytes can ask for wide masks and bounds."""
        return sum(words(key.bits) for key in self.keys)

    def memory_bytes(self, rows: int) -> int:
        """Estimate what this many rows take as Python's objects, both as they were written and as loaded."""
        argument_words = max(
            [sum([words(each.bits) for each in action]) for action in self.actions.values()], default=0
        )
        return (1 + rows) * (600 + 250 * (self.match_words + argument_words))

    @property
    def is_declared(self) -> bool:
        """Whether the source has it. p4c makes tables of the statements between two, and of a `switch`."""
        wraps_statements = not self.keys and self.name.startswith("tbl_")
        is_a_switch = self.has_const_entries and re.fullmatch(r"switch_\d+_table", self.name) is not None
        return not (is_added(self.name) or (self.has_const_default and (wraps_statements or is_a_switch)))


def _named_apart(keys: tuple[KeySignature, ...]) -> tuple[KeySignature, ...]:
    named: dict[str, KeySignature] = {}
    declared = {key.name for key in keys}
    for key in keys:
        numbered = (f"{key.name}#{number}" for number in itertools.count(2))
        name = key.name
        if name in named:
            name = next(each for each in numbered if each not in named and each not in declared)
        named[name] = replace(key, name=name)
    return tuple(named.values())


def signature_of(table: Table, program: Program) -> TableSignature:
    keys = []
    for key in table.keys:
        mask = None if key.mask is None else f"{key.mask:x}"
        keys.append(KeySignature(key.name, key.kind, program.bits(key.field), mask))
    return TableSignature(
        name=table.name,
        keys=tuple(keys),
        actions={action.name: action.parameters for action in table.actions},
        max_size=table.max_size,
        has_priorities=table.has_priorities,
        has_selector=table.selector is not None,
        has_const_entries=bool(table.const_entries),
        has_const_default=table.const_default,
        has_idle_timeouts=table.has_idle_timeouts,
        rates_table=rates_table_of(table),
        const_rows=tuple(sorted(table.const_rows)),
        key_changes=table.key_changes,
        source_rows=_source_rows(table),
    )


def _source_rows(table: Table) -> dict[int, tuple[SourceRow, ...]]:
    by_match: dict[int, list[SourceRow]] = defaultdict(list)
    for row in table.const_entries or table.initial_entries:
        call = " ".join([row.calls[0].action, *map(hex, row.calls[0].arguments)])
        by_match[match_id(row.match)].append(SourceRow(row.priority, xxhash.xxh32_intdigest(call.encode())))
    return {match: tuple(rows) for match, rows in by_match.items()}
