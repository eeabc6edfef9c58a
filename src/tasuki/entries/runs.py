"""Updates in runs: many rows of one table with one verb, as a list of keys and a list of bodies.

Reading a row in Python takes 20 µs, and so native code reads the common rows, which have one action, no rates
and no metadata, in a table whose numbers have at most 128 bits. It leaves all other rows to Python, which
therefore produces every error.
"""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import zip_longest
from typing import NamedTuple

import msgspec

from tasuki import p4
from tasuki.entries import _reading
from tasuki.entries.items import ItemKind, Space
from tasuki.entries.schema import CheckedUpdate
from tasuki.entries.updates import Keeps, Rejection, Verb
from tasuki.p4.faults import names_ending_in
from tasuki.p4.limits import MAX_MATCH_WORDS

MOST_UPDATES = 100_000
"""The most updates in one write."""
MOST_ROWS_IN_A_RUN = 2000
"""This many rows are decided in about 2 ms."""
MATCH_KINDS = ("exact", "lpm", "ternary", "range", "optional")
"""In the order of _reading.c."""

_VERBS = {1: Verb.INSERT, 2: Verb.MODIFY, 3: Verb.DELETE}
_VERB_NUMBERS = {verb: number for number, verb in _VERBS.items()}
_TABLE = re.compile(rb'"table"\s*:\s*"([^"\\]{1,1024})"')
_MOST_FIELDS, _MOST_BITS, _LONGEST_ACTION_NAME_BYTES = 32, 128, 255


class UpdateRun(msgspec.Struct, frozen=True, gc=False):
    """Updates that are sound in themselves. Deletes have no `bodies`."""

    verb: Verb
    space: Space
    keys: list[bytes]
    bodies: list[bytes]
    keeps: Keeps = Keeps.NOTHING

    def updates(self) -> Iterator[CheckedUpdate]:
        return (
            CheckedUpdate(self.verb, self.space, k, body, None, self.keeps)
            for k, body in zip_longest(self.keys, self.bodies)
        )

    def in_parts(self) -> Iterator["UpdateRun"]:
        for start in range(0, len(self.keys), MOST_ROWS_IN_A_RUN):
            part = slice(start, start + MOST_ROWS_IN_A_RUN)
            yield UpdateRun(self.verb, self.space, self.keys[part], self.bodies[part], self.keeps)


Checked = Sequence[CheckedUpdate | UpdateRun | Rejection]
"""The updates of one write, once each has been checked against a schema."""


def count_updates(checked: Checked) -> int:
    return sum(len(each.keys) if isinstance(each, UpdateRun) else 1 for each in checked)


def is_within_limits(runs: Sequence[UpdateRun], tables: Mapping[str, p4.TableSignature]) -> bool:
    match_words = sum(len(run.keys) * tables[run.space.name].match_words for run in runs)
    return count_updates(runs) <= MOST_UPDATES and match_words <= MAX_MATCH_WORDS


def tables_named_in(rows: bytes) -> set[str]:
    """Return the names that some rows in JSON give their tables, but for any that has an escape."""
    return {name.decode(errors="replace") for name in set(_TABLE.findall(rows))}


class FieldForm(NamedTuple):
    """A key or a parameter. JSON gives its name, and P4Runtime its id. `kind` is one of `MATCH_KINDS`."""

    name: bytes
    id: int
    bits: int
    kind: int = 0


class ActionForm(NamedTuple):
    alias: bytes
    name: bytes
    id: int
    parameters: list[FieldForm]


class TableForm(NamedTuple):
    """What the native reader knows of a table."""

    alias: bytes
    id: int
    has_priorities: bool
    has_timeouts: bool
    keys: list[FieldForm]
    actions: list[ActionForm]


def has_usual_rows(table: p4.TableSignature) -> bool:
    """Say whether a row of this table needs no check that the native reader lacks."""
    lists: list[Sequence[p4.KeySignature | p4.Parameter]] = [table.keys, *table.actions.values()]
    for fields in lists:
        if len({each.name for each in fields}) < len(fields) or len(fields) > _MOST_FIELDS:
            return False
        if any(each.bits > _MOST_BITS for each in fields):
            return False
    if any(len(action.encode()) > _LONGEST_ACTION_NAME_BYTES for action in table.actions):
        return False
    is_special = table.has_selector or table.has_const_entries or table.const_rows or p4.is_added(table.name)
    return bool(table.keys) and not is_special and all(key.mask is None for key in table.keys)


class JsonReader:
    """Reads the usual rows of some tables, which are given by the names that the rows call them."""

    def __init__(self, tables: Mapping[str, p4.TableSignature]) -> None:
        usual = {alias: table for alias, table in tables.items() if has_usual_rows(table)}
        self._names = [table.name for table in usual.values()]
        self._forms = [_json_form(alias, table) for alias, table in usual.items()]

    def read(
        self, rows: bytes, verb: Verb, *, with_orders: bool = False
    ) -> Iterator[UpdateRun | list[bytes]]:
        """Read valid JSON values with commas in between. Yield runs, and lists of the texts of other rows.

        `with_orders`, a run's `bodies` are values of order 0.
        """
        return _named(_reading.read_json(rows, self._forms, _VERB_NUMBERS[verb], with_orders), self._names)


def read_updates(updates: list[bytes], forms: Mapping[str, TableForm]) -> Iterator[UpdateRun | list[bytes]]:
    """As `JsonReader.read`, for P4Runtime's encoded `Update` messages. `forms` are by the tables' names."""
    return _named(_reading.read_protobuf(updates, list(forms.values())), list(forms))


def _named(
    found: Iterable[tuple[int, int, list[bytes], list[bytes]]], names: Sequence[str]
) -> Iterator[UpdateRun | list[bytes]]:
    for place, verb, keys, bodies in found:
        yield keys if place < 0 else UpdateRun(_VERBS[verb], Space(ItemKind.ROW, names[place]), keys, bodies)


def _json_form(alias: str, table: p4.TableSignature) -> TableForm:
    keys = [FieldForm(key.name.encode(), 0, key.bits, MATCH_KINDS.index(key.kind)) for key in table.keys]
    actions = []
    for name, given in table.actions.items():
        parameters = [FieldForm(each.name.encode(), 0, each.bits) for each in given]
        for each in dict.fromkeys((name, name.rpartition(".")[2])):
            if names_ending_in(each, table.actions) == [name]:
                actions.append(ActionForm(each.encode(), name.encode(), 0, parameters))
    return TableForm(alias.encode(), 0, table.has_priorities, table.has_idle_timeouts, keys, actions)
