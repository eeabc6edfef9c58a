"""Reads the meters, digests, value sets and CRCs in p4c's JSON, and checks settings against them.

A `Program` keeps only the externs that its settings name, in rewritten form. A controller must be told of all
of them.
"""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from msgspec import Struct

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.architectures import naming_the_architecture
from tasuki.p4.bmv2.operands import Scope
from tasuki.p4.bmv2.parser import key_bits, read_key
from tasuki.p4.digests import unnamed_digest
from tasuki.p4.expressions import Field
from tasuki.p4.faults import Document, ErrorContext, decode, find, read_number
from tasuki.p4.hashes import CUSTOM_CRCS, Crc
from tasuki.p4.limits import MAX_DIGESTS
from tasuki.p4.program import Program
from tasuki.p4.settings import CrcEntry, Member, Settings

_P4CS_OWN_NAME = re.compile(r"digest|tuple_\d+")


class _ProfilesJson(Struct):
    action_profiles: list[schema.ProfileJson] = []


class _Declarations(Struct):
    """The part of a `schema.ProgramJson` that is needed here, which is far quicker to read."""

    header_types: list[schema.HeaderType] = []
    headers: list[schema.HeaderJson] = []
    parsers: list[schema.ParserJson] = []
    pipelines: list[_ProfilesJson] = []
    meter_arrays: list[schema.ArrayJson] = []
    register_arrays: list[schema.ArrayJson] = []
    calculations: list[schema.CalculationJson] = []
    learn_lists: list[schema.LearnListJson] = []
    parse_vsets: list[schema.ValueSetJson] = []


@dataclass(frozen=True, slots=True)
class ProgramExterns:
    """A program's externs, each by name. `algorithms` has the hash of each calculation and action selector.

    `selects` has the keys of the last select that uses each value set, and `selecting` every state with
    one. `register_signs` says whether a register is an `int<W>`, if the JSON was annotated from its source.
    `unnamed_digests` has a second name, by the id of its learn list, for each digest with no named type.
    """

    meters: Mapping[str, schema.ArrayJson] = field(default_factory=dict)
    digests: Mapping[str, schema.LearnListJson] = field(default_factory=dict)
    value_sets: Mapping[str, schema.ValueSetJson] = field(default_factory=dict)
    algorithms: Mapping[str, str] = field(default_factory=dict)
    selects: Mapping[str, list[schema.Operand]] = field(default_factory=dict)
    register_signs: Mapping[str, bool] = field(default_factory=dict)
    selecting: Mapping[str, list[schema.StateJson]] = field(default_factory=dict)
    unnamed_digests: Mapping[int, str] = field(default_factory=dict)

    @classmethod
    def of(cls, raw: schema.ProgramJson | _Declarations) -> "ProgramExterns":
        algorithms = {calculation.name: calculation.algo for calculation in raw.calculations}
        for pipeline in raw.pipelines:
            algorithms |= {
                each.name: each.selector.algo for each in pipeline.action_profiles if each.selector
            }
        selecting: dict[str, list[schema.StateJson]] = {}
        for state in (
            state for parser in raw.parsers if parser.name == "parser" for state in parser.parse_states
        ):
            for transition in state.transitions:
                if transition.type == "parse_vset":
                    selecting.setdefault(transition.value or "", []).append(state)
        return cls(
            {meter.name: meter for meter in raw.meter_arrays},
            {learn_list.name: learn_list for learn_list in raw.learn_lists},
            {value_set.name: value_set for value_set in raw.parse_vsets},
            algorithms,
            {name: states[-1].transition_key for name, states in selecting.items()},
            {each.name: each.is_signed for each in raw.register_arrays if each.is_signed is not None},
            selecting,
            _unnamed_digests(raw),
        )

    @property
    def digest_names(self) -> set[str]:
        return {*self.digests, *self.unnamed_digests.values()}

    def key_widths(self, value_set: str, program: Program) -> tuple[int, ...]:
        """Return the width of each value in a member of a set.

        A set that no select uses has a single value.
        """
        if value_set not in self.selects:
            return (self.value_sets[value_set].compressed_bitwidth,)
        scope = Scope(program.headers, program.stacks, program.arrays)
        scope.in_parser = True
        return tuple(key_bits(read_key(key, scope), scope) for key in self.selects[value_set])

    def digest_fields(self, digest: str, program: Program) -> tuple[Field, ...]:
        return Scope(program.headers, program.stacks, program.arrays).learned_fields(self.digests[digest])

    def rated_meters(self, settings: Settings) -> list[str]:
        """Name the meters that can have rates, whether the settings name them or their tables."""
        names = set(settings.rated_meters)
        by_table = {meter.binding or "": meter.name for meter in self.meters.values() if meter.is_direct}
        for table, meter in by_table.items():
            parts = table.split(".")
            short_names = {".".join(parts[at:]) for at in range(1, len(parts))}.difference(by_table)
            if not settings.rated_tables.isdisjoint({table, *short_names}):
                names.add(meter)
        return sorted(names)

    def check(self, settings: Settings) -> None:
        """Raise `InputError` if the settings name anything that is not here, or do not fit it."""
        for name in sorted(settings.rated_meters):
            find(self.meters, name, "meter")
        for name in sorted(settings.digests - self.digest_names):
            find(self.digests, name, "digest")
        if len(settings.digests) > MAX_DIGESTS:
            raise UnsupportedError(f"a program may send {MAX_DIGESTS} kinds of digest")
        for name, members in settings.value_sets.items():
            size = find(self.value_sets, name, "value set").max_size
            if len(members) > size:
                raise InputError(
                    f"value set {name!r} is given {len(members)} members, and its size is {size}"
                )

    def those_that_apply(self, settings: Settings) -> Settings:
        """Return the settings, of another program perhaps, that name something here."""
        value_sets: dict[str, list[Member]] = {}
        for name in settings.value_sets.keys() & self.value_sets.keys():
            value_sets[name] = settings.value_sets[name]
        return Settings(
            rated_meters=frozenset(self.meters.keys() & self.rated_meters(settings)),
            digests=settings.digests & self.digest_names,
            value_sets=value_sets,
            crcs={name: crc for name, crc in settings.crcs.items() if self._takes(crc)},
        )

    def _takes(self, entry: CrcEntry) -> bool:
        try:
            self.crc_for(entry)
        except InputError:
            return False
        return True

    def crc_for(self, entry: CrcEntry) -> Crc:
        algorithm = find(self.algorithms, entry.calculation, "calculation or action selector")
        if algorithm not in CUSTOM_CRCS:
            raise InputError(f"{entry.calculation!r} is {algorithm}, and only a custom CRC takes parameters")
        crc = CUSTOM_CRCS[algorithm]
        with ErrorContext("the parameters of", entry.calculation):
            return replace(
                crc,
                polynomial=read_number(entry.polynomial, crc.bits),
                initial_remainder=read_number(entry.initial_remainder, crc.bits),
                final_xor_value=read_number(entry.final_xor_value, crc.bits),
                data_reflected=entry.data_reflected,
                remainder_reflected=entry.remainder_reflected,
            )


def _unnamed_digests(raw: schema.ProgramJson | _Declarations) -> dict[int, str]:
    lists = [each for each in raw.learn_lists if _P4CS_OWN_NAME.fullmatch(each.name)]
    if not lists:
        return {}
    widths = {each.name: {field.name: field.bits for field in each.fields} for each in raw.header_types}
    by_header = {header.name: widths.get(header.header_type, {}) for header in raw.headers}

    def bits_of(element: schema.Operand) -> int:
        match element.value:
            case [str(header), str(name)] if isinstance(bits := by_header.get(header, {}).get(name), int):
                return bits
        return 0

    return {each.id: unnamed_digest(map(bits_of, each.elements)) for each in lists}


def load_externs(document: Document) -> ProgramExterns:
    with ErrorContext("program"), naming_the_architecture(document):
        return ProgramExterns.of(decode(document, _Declarations))
