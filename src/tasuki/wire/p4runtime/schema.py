"""A switch's segments as stock P4Runtime clients see them: a P4Info, table entries and counters.

Several tenants' segments share a switch, so every name is prefixed with its segment's id.
"""

import itertools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from finsy.proto import p4i, p4r

from tasuki import p4
from tasuki.wire.p4runtime.externs import Extern

_MATCH_TYPES = {
    "exact": p4i.MatchField.EXACT,
    "lpm": p4i.MatchField.LPM,
    "ternary": p4i.MatchField.TERNARY,
    "range": p4i.MatchField.RANGE,
}


@dataclass(frozen=True, slots=True)
class TableView:
    id: int
    segment: str
    table: p4.Table
    key_bits: tuple[int, ...]
    action_ids: Mapping[str, int]

    def entries(self, held: p4.TableEntries) -> Iterator[p4r.TableEntry]:
        rows = self.table.const_entries or held.rows
        for index, row in enumerate(rows):
            matches = map(_field_match, itertools.count(1), self.table.keys, self.key_bits, row.match)
            yield p4r.TableEntry(
                table_id=self.id,
                match=[match for match in matches if match is not None],
                action=self._table_action(row.calls),
                # P4Runtime has no priority 0 and breaks no ties, so a row's rank stands in for its priority.
                priority=len(rows) - index if self.table.has_priorities else 0,
                is_const=bool(self.table.const_entries),
            )

    def default_entry(self, held: p4.TableEntries) -> p4r.TableEntry:
        call = held.default or self.table.default
        action = p4r.TableAction(action=self._action(call)) if call else None
        if held.further_defaults:
            action = self._table_action(held.defaults)
        return p4r.TableEntry(table_id=self.id, is_default_action=True, action=action)

    def _table_action(self, calls: tuple[p4.Call, ...]) -> p4r.TableAction:
        if self.table.selector is None:
            return p4r.TableAction(action=self._action(calls[0]))
        members = [p4r.ActionProfileAction(action=self._action(call), weight=1) for call in calls]
        return p4r.TableAction(
            action_profile_action_set=p4r.ActionProfileActionSet(action_profile_actions=members)
        )

    def _action(self, call: p4.Call) -> p4r.Action:
        arguments = enumerate(self.table.as_shown(call).arguments, 1)
        return p4r.Action(
            action_id=self.action_ids[call.action],
            params=[p4r.Action.Param(param_id=number, value=_bytes(value)) for number, value in arguments],
        )


@dataclass(frozen=True, slots=True)
class CounterView:
    id: int
    segment: str
    array: p4.Array

    def entries(self, nonzero: Mapping[int, tuple[int, int]], only: int | None) -> Iterator[p4r.CounterEntry]:
        for index in range(self.array.size) if only is None else (only,):
            packets, size = nonzero.get(index, (0, 0))
            data = p4r.CounterData(packet_count=packets, byte_count=size)
            yield p4r.CounterEntry(counter_id=self.id, index=p4r.Index(index=index), data=data)


class NodeSchema:
    """The same programs, in the same order, always get the same ids."""

    def __init__(self, name: str, programs: Mapping[str, p4.Program]) -> None:
        self.p4info = p4i.P4Info(pkg_info=p4i.PkgInfo(name=name, arch="v1model"))
        self.tables: dict[int, TableView] = {}
        self.counters: dict[int, CounterView] = {}
        self._numbers = itertools.count(1)
        for extern in Extern:
            kind = self.p4info.externs.add(extern_type_id=extern, extern_type_name=extern.name.lower())
            kind.instances.add(preamble=_preamble(extern.instance_id, extern.name.lower()))
        for segment, program in programs.items():
            for table in program.tables().values():
                if not p4.is_glue(table):
                    self._add_table(segment, program, table)
            for array in program.arrays.values():
                if array.kind == "counter":
                    self._add_counter(segment, array)

    def _name(self, prefix: int, *parts: str) -> p4i.Preamble:
        return _preamble(prefix << 24 | next(self._numbers), "/".join(parts))

    def _add_table(self, segment: str, program: p4.Program, table: p4.Table) -> None:
        info = self.p4info.tables.add(
            preamble=self._name(p4i.P4Ids.TABLE, segment, table.name),
            size=table.max_size,
            is_const_table=bool(table.const_entries),
        )
        key_bits = tuple(program.bits(key.field) for key in table.keys)
        for number, (key, bits) in enumerate(zip(table.keys, key_bits, strict=True), 1):
            info.match_fields.add(id=number, name=key.name, bitwidth=bits, match_type=_MATCH_TYPES[key.kind])
        action_ids = {}
        for action in table.actions:
            preamble = self._name(p4i.P4Ids.ACTION, segment, table.name, action.name)
            parameters = self.p4info.actions.add(preamble=preamble).params
            for number, parameter in enumerate(action.parameters, 1):
                parameters.add(id=number, name=parameter.name, bitwidth=parameter.bits)
            info.action_refs.add(id=preamble.id)
            action_ids[action.name] = preamble.id
        if table.selector is not None:
            preamble = self._name(p4i.P4Ids.ACTION_PROFILE, segment, table.name, "selector")
            self.p4info.action_profiles.add(
                preamble=preamble, table_ids=[info.preamble.id], with_selector=True, size=table.max_size
            )
            info.implementation_id = preamble.id
        self.tables[info.preamble.id] = TableView(info.preamble.id, segment, table, key_bits, action_ids)

    def _add_counter(self, segment: str, array: p4.Array) -> None:
        preamble = self._name(p4i.P4Ids.COUNTER, segment, array.name)
        spec = p4i.CounterSpec(unit=p4i.CounterSpec.BOTH)
        self.p4info.counters.add(preamble=preamble, spec=spec, size=array.size)
        self.counters[preamble.id] = CounterView(preamble.id, segment, array)


def _preamble(number: int, name: str) -> p4i.Preamble:
    """Clients take the dots in an alias for the source's scopes, which a segment's prefix would confuse."""
    return p4i.Preamble(id=number, name=name, alias=name.replace(".", "/"))


def _bytes(value: int) -> bytes:
    """P4Runtime's canonical form: as short as can be, but not empty."""
    return value.to_bytes(max(1, (value.bit_length() + 7) // 8), "big")


def _field_match(number: int, key: p4.Key, bits: int, match: p4.Match) -> p4r.FieldMatch | None:
    """None for a key that matches everything, which P4Runtime leaves out."""
    result = p4r.FieldMatch(field_id=number)
    if isinstance(match, p4.Range):
        if (match.low, match.high) == (0, (1 << bits) - 1):
            return None
        result.range.low, result.range.high = _bytes(match.low), _bytes(match.high)
    elif key.kind == "exact":
        result.exact.value = _bytes(match.value)
    elif match.mask == 0:
        return None
    elif key.kind == "lpm":
        trailing_zeros = (match.mask & -match.mask).bit_length() - 1
        result.lpm.value, result.lpm.prefix_len = _bytes(match.value), bits - trailing_zeros
    else:
        result.ternary.value, result.ternary.mask = _bytes(match.value), _bytes(match.mask)
    return result
