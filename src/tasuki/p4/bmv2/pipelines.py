"""Reads actions, tables and conditionals, and puts each pipeline's nodes in program order."""

import itertools
import math
import re
from collections.abc import Mapping, Sequence
from dataclasses import replace

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.jumps import read_body
from tasuki.p4.bmv2.operands import Scope
from tasuki.p4.bmv2.primitives import writable
from tasuki.p4.entries import Call, Entry, Masked, Match, Range, by_precedence, row_id
from tasuki.p4.expressions import VALID
from tasuki.p4.faults import ErrorContext, by_name, find, hexadecimal, shown
from tasuki.p4.limits import MAX_ACTIONS, words
from tasuki.p4.program import (
    HITS_PREFIX,
    Action,
    ByAction,
    ByHit,
    Conditional,
    ControlFlow,
    DirectMeter,
    Key,
    MatchKind,
    Node,
    Parameter,
    Table,
)
from tasuki.p4.statements import Calculation

_LONGEST_FILE_NAME = 48
_KINDS: dict[str, MatchKind] = {
    "exact": "exact",
    "valid": "exact",
    "lpm": "lpm",
    "ternary": "ternary",
    "optional": "ternary",
    "range": "range",
}


class PipelineReader:
    """Reads each action once, when a table first uses it, so an unused action cannot cause an error."""

    def __init__(self, raw: schema.ProgramJson, scope: Scope) -> None:
        self._scope = scope
        self._raw_actions = {action.id: action for action in raw.actions}
        if len(self._raw_actions) != len(raw.actions):
            raise InputError("two actions have the same id")
        self._action_ids = {action.name: action.id for action in raw.actions}
        self._actions: dict[int, tuple[Action, int]] = {}
        self._direct_counters = {
            array.binding: array.direct_name for array in raw.counter_arrays if array.is_direct
        }
        self._direct_meters = {array.name: array for array in raw.meter_arrays if array.is_direct}

    def read(self, raw: schema.PipelineJson) -> ControlFlow:
        nodes: list[Node] = []
        profiles = by_name(raw.action_profiles, "action profile")
        for table in raw.tables:
            with ErrorContext("table", table.name):
                nodes.append(self._table(table, profiles))
        for test in raw.conditionals:
            with ErrorContext("conditional", test.name):
                condition = self._scope.expression(test.expression)
                nodes.append(Conditional(test.name, condition, test.true_next, test.false_next))
        for call in raw.action_calls:
            with ErrorContext("action call", call.name):
                action = self._action(call.action_id)
                default = _call(schema.CallJson(call.action_id), {call.action_id: action})
                nodes.append(Table(call.name, (), (action,), default, call.next_node, const_default=True))
        return ControlFlow(
            raw.init_table, in_program_order(raw.init_table, by_name(nodes, "table or conditional"))
        )

    def _action(self, action_id: int) -> Action:
        scope = self._scope
        if action_id in self._actions:
            action, parts = self._actions[action_id]
            scope.spend(parts)
            return action
        raw, before = find(self._raw_actions, action_id, "action with id"), scope.parts
        with ErrorContext("action", raw.name):
            declared = by_name(raw.runtime_data, "parameter").values()
            scope.parameter_count = len(declared)
            body = read_body(raw.primitives, scope)
            scope.parameter_count = 0
            scope.spend(len(declared) + len(raw.primitives))
        action = Action(raw.name, tuple(Parameter(p.name, p.bitwidth) for p in declared), body)
        self._actions[action_id] = action, scope.parts - before
        return action

    def _table(self, raw: schema.TableJson, profiles: Mapping[str, schema.ProfileJson]) -> Table:
        ids = raw.action_ids or [find(self._action_ids, name, "action") for name in raw.actions]
        if len(ids) > MAX_ACTIONS:
            raise InputError(f"it has more than {MAX_ACTIONS} actions")
        actions = {action_id: self._action(action_id) for action_id in ids}
        by_name(actions.values(), "action")
        keys = tuple(map(self._key, raw.key))
        if sum(key.kind == "lpm" for key in keys) > 1:
            raise InputError("it has more than one lpm key")
        if raw.max_size is None and not raw.entries:
            raise InputError("it has no max_size")
        default = _call(raw.default_entry, actions) if raw.default_entry else None
        table = Table(
            name=raw.name,
            keys=keys,
            actions=tuple(actions.values()),
            default=default,
            next=_next(raw, [action.name for action in actions.values()], has_default=default is not None),
            max_size=max(
                raw.max_size or 0, len(raw.entries), raw.initial_entries.size if raw.initial_entries else 0
            ),
            const_default=bool(raw.default_entry and raw.default_entry.action_const),
            source=source_line(raw.source_info),
            selector=self._selector(raw, profiles),
            direct_counter=self._direct_counter(raw),
            has_idle_timeouts=raw.support_timeout,
            key_changes=raw.key_changes,
            direct_meter=self._direct_meter(raw.direct_meters),
        )
        if table.selector and (raw.entries or table.const_default):
            raise InputError("a table with a selector can have neither const entries nor a const default")
        if not raw.entries:
            return table
        rows = self._own_rows(raw.entries, table, actions)
        table = replace(table, max_size=table.max_size + sum(len(each) - 1 for each in rows))
        return (
            _with_initial_rows(table, rows, raw.initial_entries)
            if raw.initial_entries
            else _with_const_rows(table, rows)
        )

    def _key(self, raw: schema.KeyJson) -> Key:
        field = self._scope.field((raw.target, VALID) if isinstance(raw.target, str) else raw.target)
        kind = self._scope.type_of(field)
        if kind.varbit:
            raise UnsupportedError(f"matching on the varbit {field} is not supported")
        name = raw.name or (raw.target if isinstance(raw.target, str) else str(field))
        mask = None if raw.mask is None else hexadecimal(raw.mask) % (1 << kind.bits)
        return Key(name, field, "lpm" if raw.is_prefix else _KINDS[raw.match_type], mask)

    def _selector(
        self, raw: schema.TableJson, profiles: Mapping[str, schema.ProfileJson]
    ) -> Calculation | None:
        """A profile without a selector only shares action data, which no packet can tell."""
        if raw.type != "indirect_ws":
            return None
        selector = raw.selector or find(profiles, raw.action_profile, "action profile").selector
        if selector is None:
            raise InputError(f"action profile {shown(raw.action_profile)} has no selector")
        self._scope.spend(len(selector.input))
        return self._scope.calculation(selector, raw.action_profile or "")

    def _direct_counter(self, raw: schema.TableJson) -> str | None:
        if raw.name in self._direct_counters or raw.with_counters:
            return self._direct_counters.get(raw.name, raw.name)
        return f"{HITS_PREFIX}{raw.name}" if raw.support_timeout else None

    def _direct_meter(self, name: str | None) -> DirectMeter | None:
        if name is None:
            return None
        meter = find(self._direct_meters, name, "direct meter")
        return DirectMeter(meter.direct_name, writable(self._scope.field(meter.result_target), self._scope))

    def _own_rows(
        self, raw: Sequence[schema.EntryJson], table: Table, actions: Mapping[int, Action]
    ) -> list[list[Entry]]:
        """Return the rows of each of the `entries`, the winner first. In the JSON the lower priority wins."""
        row_words = sum(words(self._scope.type_of(key.field).bits) for key in table.keys)
        rows = []
        for number, entry in sorted(enumerate(raw), key=lambda pair: pair[1].priority):
            with ErrorContext("const entry", number):
                if len(entry.match_key) != len(table.keys) or not table.keys:
                    raise InputError(
                        f"it has {len(entry.match_key)} keys, and the table has {len(table.keys)}"
                    )
                parts = tuple(
                    _const_matches(given, key, self._scope.type_of(key.field).bits)
                    for given, key in zip(entry.match_key, table.keys, strict=True)
                )
                self._scope.spend(row_words * math.prod(map(len, parts)))
                calls = (_call(entry.action_entry, actions),)
                rows.append([Entry(match, calls) for match in itertools.product(*parts)])
        return rows


def _with_const_rows(table: Table, rows: Sequence[Sequence[Entry]]) -> Table:
    """In the model the higher priority wins, as in P4Runtime."""
    distinct: dict[tuple[Match, ...], Entry] = {}
    for row in itertools.chain.from_iterable(rows):
        distinct.setdefault(row.match, row)
    has_priorities = table.has_priorities
    ranked = (
        replace(row, priority=len(distinct) - rank if has_priorities else 0)
        for rank, row in enumerate(distinct.values())
    )
    return replace(table, const_entries=by_precedence(ranked, priorities=has_priorities))


def _with_initial_rows(table: Table, rows: Sequence[Sequence[Entry]], given: schema.InitialEntries) -> Table:
    """Give a table its initial rows. Rows without priorities count down to 1, as in the P4 language.

    Rows whose priorities rise are renumbered likewise, since p4c writes such priorities where the smallest
    wins.
    """
    priorities = given.priorities
    if not table.has_priorities:
        priorities = [0] * len(rows)
    elif len(priorities) != len(rows) or priorities != sorted(priorities, reverse=True):
        priorities = list(range(len(rows), 0, -1))
    distinct: dict[int, Entry] = {}
    const_positions, const_rows = set(given.const), []
    for position, (own, priority) in enumerate(zip(rows, priorities, strict=True)):
        for row in own:
            number = row_id(row.match, priority)
            distinct.setdefault(number, Entry(row.match, (table.as_shown(row.calls[0]),), priority))
            const_rows += [number] * (position in const_positions)
    return replace(table, initial_entries=tuple(distinct.values()), const_rows=frozenset(const_rows))


def source_line(info: schema.SourceInfo | None) -> str:
    """Return "file:line". It is shown to people, so only the plainest characters of the name are kept."""
    if info is None or not 0 < info.line < 1 << 31:
        return ""
    file = re.sub(r"[^\w.-]", "", info.filename.rpartition("/")[2][-_LONGEST_FILE_NAME:], flags=re.ASCII)
    return f"{file}:{info.line}"


def _call(raw: schema.CallJson, actions: Mapping[int, Action]) -> Call:
    action = find(actions, raw.action_id, "action of this table with id")
    if len(raw.action_data) != len(action.parameters):
        raise InputError(
            f"{action.name!r} takes {len(action.parameters)} arguments, and has {len(raw.action_data)}"
        )
    arguments = tuple(map(hexadecimal, raw.action_data))
    for parameter, argument in zip(action.parameters, arguments, strict=True):
        needed_bits = argument.bit_length() if argument >= 0 else (~argument).bit_length() + 1
        if needed_bits > parameter.bits:
            place = f"{action.name!r}: parameter {shown(parameter.name)}"
            raise InputError(f"{place}: {shown(argument)} does not fit in {parameter.bits} bits")
    return Call(action.name, arguments)


def _const_matches(raw: schema.Match, key: Key, bits: int) -> list[Match]:
    """Keys are compared without a sign, so a range from a negative number to a positive one takes two."""
    is_a_masked_prefix = (raw.match_type, key.kind) == ("ternary", "lpm")
    if _KINDS.get(raw.match_type) != key.kind and not is_a_masked_prefix:
        raise InputError(f"key {key.name!r} is {key.kind}, and not {shown(raw.match_type)}")
    ones = (1 << bits) - 1
    visible = ones if key.mask is None else key.mask
    if key.kind == "range":
        low, high = hexadecimal(raw.start), min(hexadecimal(raw.end), ones)
        if low < 0 <= high:
            return [Range(low & visible, ones), Range(0, high)]
        return [Range(1, 0) if high < 0 <= low else Range(low & visible, high & ones)]
    mask = ones
    if raw.match_type == "lpm":  # simple_switch wrongly counts it from the top of the key's first byte.
        mask &= -1 << max(0, bits - raw.prefix_length)
    elif key.kind != "exact" and raw.mask is not None:
        mask &= hexadecimal(raw.mask)
    if is_a_masked_prefix and mask != ones & -1 << bits - mask.bit_count():
        raise InputError(f"key {key.name!r} is lpm, and {mask:#x} is no prefix")
    value = int(raw.key) if isinstance(raw.key, bool) else hexadecimal(raw.key)
    return [Masked(value & mask & visible, mask)]


def _next(
    raw: schema.TableJson, actions: Sequence[str], *, has_default: bool
) -> str | ByHit | ByAction | None:
    targets = raw.next_tables
    if "__HIT__" in targets or "__MISS__" in targets:
        hit, miss = (find(targets, outcome, "next table for") for outcome in ("__HIT__", "__MISS__"))
        return hit if hit == miss else ByHit(hit, miss)
    pairs = tuple((action, find(targets, action, "next table for action")) for action in actions)
    distinct = {target for _, target in pairs} | (set() if has_default else {raw.base_default_next})
    return (
        distinct.pop()
        if len(distinct) == 1
        else ByAction(pairs, None if has_default else raw.base_default_next)
    )


def in_program_order(start: str | None, nodes: Mapping[str, Node]) -> dict[str, Node]:
    """The reachable nodes, each before its successors, and a first branch before a second."""
    finished: dict[str, Node] = {}
    path: dict[str, list[str | None]] = {}  # in order from the start, with the successors left to visit

    def enter(name: str | None) -> None:
        if name in path:
            raise InputError(f"the control flow has a cycle through {shown(name)}")
        if name is not None and name not in finished:
            path[name] = list(find(nodes, name, "table or conditional").successors)

    enter(start)
    while path:
        name = next(reversed(path))
        if path[name]:
            try:
                enter(path[name].pop())
            except InputError:
                with ErrorContext("after", name):
                    raise
        else:
            finished[name] = nodes[path.popitem()[0]]
    return dict(reversed(finished.items()))
