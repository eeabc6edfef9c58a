"""Sorts the places in p4c's JSON into groups of one type, and notes what their uses show of that type.

Places that are copied to or compared with each other, with no cast in between, have one type.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import permutations
from typing import NamedTuple

import msgspec

from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.p4.program import STANDARD_METADATA
from tasuki.p4.types.description import (
    ENUM_BITS,
    ERROR,
    INDEX_PREFIX,
    Enum,
    Sign,
    index_holder,
    key_holder,
    parameter_holder,
    register_holder,
    value_set_holder,
)
from tasuki.p4.types.shape import (
    ActionShape,
    ConditionalShape,
    EntryShape,
    ProgramShape,
    Statement,
    TableShape,
)
from tasuki.p4.types.sites import (
    const_compared_with,
    guards_of_statements,
    may_name_a_const,
    may_name_a_member,
)

_Place = str | tuple[str, str]
"""A holder, or a header and its field."""

_PARSER_ERROR = STANDARD_METADATA, "parser_error"
_COPIES = {"assign": (0, 1), "set": (0, 1), "register_read": (0, 1), "register_write": (0, 2)}
"""For each primitive that copies a value, the positions of its target and its source."""
_INDEXES = {"register_read": (1, 2), "register_write": (0, 1), "count": (0, 1), "execute_meter": (0, 1)}
"""For each primitive that uses an array, the positions of the array and of the index."""
_ARITHMETIC = frozenset(("+", "-", "*"))
_COMPUTING = ("modify_field_with_hash_based_offset", "modify_field_rng_uniform")
_OF_ONE_TYPE = frozenset(("+", "-", "*", "&", "|", "^", "<", ">", "<=", ">="))
_QUOTED_CONSTANT = re.compile(
    r"(?:[\w.\[\]]+ *(?:=|==|!=) *|(?P<write>[\w.]+\.write\([\w. ]*, *))?(?P<name>\w+(?:\.\w+)?)(?(write)\))"
)
"""The whole of a statement or a condition with one constant. p4c may end its quote before a member's name."""
_QUOTED_ENTRY = re.compile(r"(?P<name>\w+(?:\.\w+)?) *:(?!:)")
_QUOTED_DECLARATION = re.compile(
    r"[-+*/%&|^~<>()\w ]+(?:,? *(?:/[/*].*)?|, *\w+ *=[^=].*|,? *\}.*)(?<!;) \.\.\."
)
"""For `x = E.A;` p4c quotes the enum's declaration, from the member's value to the end of that line."""
_TARGET = re.compile(r"\b(\w+)\.[\w.\[\]]+ *=(?!=)")
_LONGEST_QUOTE = 300


class MemberUse(NamedTuple):
    """An assignment of a member of an enum with values. `declared_at` is its line, column and quote."""

    position: int
    action: str
    number: int
    declared_at: tuple[int, int, str]


class ConstUse(NamedTuple):
    """A `const` that is assigned to a place, or else compared with it."""

    site: str
    number: int
    is_assigned: bool


@dataclass(slots=True, eq=False)
class TypeGroup:
    """Places of one type, and what is known of that type. Their `constants` are in the program's order."""

    places: list[_Place]
    constants: list[tuple[int, Operand | schema.Match | schema.Transition]] = field(default_factory=list)
    members: list[MemberUse] = field(default_factory=list)
    sites: list[tuple[str, int]] = field(default_factory=list)
    """The constants that may be members of an enum with values, each with its site."""
    const_uses: list[ConstUse] = field(default_factory=list)
    signs: set[Sign] = field(default_factory=set)
    names: set[str] = field(default_factory=set)
    """The names by which a declaration or a quote of the source calls the type."""
    is_a_number: bool = False
    """Whether it is used as no enum without values could be."""
    meets_a_literal: bool = False
    is_a_quantity: bool = False
    """Whether it is computed with, or is standard metadata, whose numbers the architecture defines."""
    is_in_a_header: bool = False


class Uses:
    """Sorts a program's places into groups of one type."""

    def __init__(
        self, raw: ProgramShape, by_holder: Mapping[str, str], digests: Mapping[str, Sequence[str]]
    ) -> None:
        self.bits: dict[_Place, int] = {}
        self.holders: list[str] = []
        self._groups: dict[_Place, TypeGroup] = {}
        self._parameters: list[str] = []
        self._constant_count = 0
        self._quoted: dict[tuple[str, int], dict[str, str]] = {}
        self._variables: set[str] = set()
        layouts = {each.name: {f.name: f for f in each.fields} for each in raw.header_types}
        self._headers = {each.name: (each, layouts.get(each.header_type, {})) for each in raw.headers}
        self._fields = {name.rpartition(".")[2] for each in layouts.values() for name in each}
        self._is_from_p4c = "p4c" in raw.meta.compiler
        self._site, self._ordinal, self._is_of_consts, self._quote = "", 0, False, ""
        self._parameter_names: dict[str, str] = {}
        self.sources = defaultdict[_Place, set[_Place]](set)
        """For each place, the places that are copied to it."""
        self.from_packets: set[_Place] = set()
        """The fields of headers, and the places that get the value of an expression."""
        self._casts: dict[_Place, _Place] = {}
        self._constant_indexes: dict[str, TypeGroup] = {}
        self.cast_to_index = defaultdict[str, list[_Place]](list)
        """For an array's index, the places that are cast to it."""
        self.group(_PARSER_ERROR).names.add(ERROR)
        for register in raw.register_arrays:
            group = self._add_holder(register_holder(register.name), register.bitwidth)
            if register.is_signed is not None:
                group.signs.add("signed" if register.is_signed else "unsigned")
        for state in (state for parser in raw.parsers for state in parser.parse_states):
            self._read_state(state)
        tables = (table for pipeline in raw.pipelines for table in pipeline.tables)
        self.wrappers = [table for table in tables if table.name.startswith("tbl_")]
        self.wrapped = {number for table in self.wrappers for number in table.action_ids or ()}
        """The ids of the actions that p4c has made of the statements outside actions."""
        guards = guards_of_statements(raw)
        for action in raw.actions:
            self._read_action(action, guards.get(action.id, action.name))
        self._parameters, actions = [], {action.id: action for action in raw.actions}
        for pipeline in raw.pipelines:
            for table in pipeline.tables:
                self._read_table(table, actions)
            for test in pipeline.conditionals:
                self._begin_quoted(test)
                self._read_expression(test.expression, _quoted_name(_QUOTED_CONSTANT.fullmatch, test))
        self._add_constant_indexes()
        self._begin("")
        for each in raw.learn_lists:
            if len(names := digests.get(each.name, ())) == len(each.elements):
                for element, name in zip(each.elements, names, strict=True):
                    self._join([element], name)
        for holder, name in by_holder.items():
            if holder.startswith(INDEX_PREFIX):
                self._add_holder(holder, 0)
            if holder in self.bits:
                self.group(holder).names.add(name)

    def group(self, place: _Place) -> TypeGroup:
        if (group := self._groups.get(place)) is None:
            group = self._groups[place] = TypeGroup([place])
            header, fields = self._headers.get(place[0], (None, {}))
            if header and not isinstance(place, str) and (declared := fields.get(place[1])):
                self.bits[place] = 0 if declared.bits == "*" else declared.bits
                group.signs.add("signed" if declared.signed else "unsigned")
                is_standard = header.name == STANDARD_METADATA and place != _PARSER_ERROR
                group.is_a_number = bool(declared.signed) or is_standard or not header.metadata
                group.is_a_quantity, group.is_in_a_header = is_standard, not header.metadata
                if group.is_in_a_header:
                    self.from_packets.add(place)
        return group

    def groups(self) -> Iterator[tuple[TypeGroup, int]]:
        """Yield each group once, with its width."""
        for place, group in self._groups.items():
            if group.places[0] == place:
                yield group, self.bits.get(place, 0)

    def quoted_enums(self) -> dict[str, Enum]:
        """Return the members that the quotes of the source show, which is all that shows an enum with values.

        p4c also puts a constant in the place of a variable that has just been given one.
        """
        quoted = ((name, bits, members) for (name, bits), members in self._quoted.items())
        return {
            n: Enum(members, bits, has_values=True) for n, bits, members in quoted if n not in self._variables
        }

    def holds_parser_error(self) -> bool:
        return any(isinstance(place, str) for place in self.group(_PARSER_ERROR).places)

    def _add_holder(self, holder: str, bits: int) -> TypeGroup:
        if holder not in self.bits:
            self.holders.append(holder)
            self.bits[holder] = bits
        return self.group(holder)

    def _add_holder_of_field(self, holder: str, target: _Place | None) -> None:
        if target is not None:
            self.group(target)
            self._add_holder(holder, self.bits.get(target, 0))
            self._merge(holder, target)
            self.sources[holder].add(target)

    def _begin(self, site: str, *, is_of_consts: bool = False) -> None:
        """Name the site of the constants that follow, or give "" if they are shown to be literals."""
        self._site, self._ordinal, self._is_of_consts = site if self._is_from_p4c else "", 0, is_of_consts
        self._quote = ""

    def _begin_quoted(self, part: Statement | ConditionalShape | EntryShape, within: str = "") -> None:
        quote = part.source_info.source_fragment[:_LONGEST_QUOTE] if part.source_info else ""
        if may_name_a_member(quote, self._fields):
            self._begin(f"{within} {quote}")
        else:
            self._begin(f"{within} {quote}" if may_name_a_const(quote) else "", is_of_consts=True)
        self._quote = quote

    def _note_site(self, group: TypeGroup, digits: object, *, is_assigned: bool = False) -> None:
        if self._site and (number := number_in(digits)) is not None:
            self._ordinal += 1
            site = f"{self._site} {self._ordinal}"
            if self._is_of_consts:
                group.const_uses.append(ConstUse(site, number, is_assigned))
            else:
                group.sites.append((site, number))

    def _read_state(self, state: schema.StateJson) -> None:
        for operation in state.parser_ops:
            is_wrapped = operation.op == "primitive" and operation.parameters
            if isinstance(inner := operation.parameters[0] if is_wrapped else operation, Operand):
                self._begin(f"{state.name} sets {inner.parameters[:1]}")
                self._read_statement(inner, "")
        keys = [self._place(each) for each in state.transition_key]
        for transition in state.transitions:
            if transition.type == "parse_vset":
                for position, key in enumerate(keys):
                    self._add_holder_of_field(value_set_holder(transition.value or "", position), key)
            elif transition.type == "hexstr":
                self._begin(f"{state.name} selects {transition.next_state}")
                self._read_case(keys, transition)

    def _read_case(self, keys: Sequence[_Place | None], case: schema.Transition) -> None:
        """A case's value has each key's part in whole bytes."""
        if len(keys) == 1 and keys[0] and case.mask is None:
            self._meet(self.group(keys[0]), case)
        elif all(keys) and (rest := number_in(case.value)) is not None:
            for key in filter(None, reversed(keys)):
                group, bits = self.group(key), -(-min(self.bits.get(key, 0), MAX_FIELD_BITS) // 8) * 8
                rest, part = divmod(rest, 1 << max(bits, 0))
                self._note_site(group, hex(part))

    def _read_action(self, action: ActionShape, guard: str) -> None:
        self._parameters = [parameter_holder(action.name, each.name) for each in action.runtime_data]
        for holder, parameter in zip(self._parameters, action.runtime_data, strict=True):
            self._add_holder(holder, parameter.bitwidth)
            self._parameter_names[holder] = parameter.name
        branch = ""
        for primitive in action.primitives:
            quote = primitive.source_info.source_fragment[:_LONGEST_QUOTE] if primitive.source_info else ""
            self._variables.update(_TARGET.findall(quote))
            is_declaration = primitive.op == "assign" and _QUOTED_DECLARATION.fullmatch(quote)
            if is_declaration or quote.endswith("; ..."):  # The latter is the declaration of a `const`.
                self._begin(f"{guard} {branch} {primitive.parameters[:1]}", is_of_consts=not is_declaration)
            else:
                self._begin_quoted(primitive)
            self._read_statement(primitive, _quoted_name(_QUOTED_CONSTANT.fullmatch, primitive))
            if is_declaration:
                self._note_member(primitive, "" if action.id in self.wrapped else action.name)
            if primitive.op.startswith("_jump"):  # Its last operand is where it goes.
                branch = f"{primitive.op} {msgspec.json.encode(primitive.parameters[:-1])!r}"

    def _note_member(self, assignment: Statement, action: str) -> None:
        operands, quote = [o for o in assignment.parameters if isinstance(o, Operand)], assignment.source_info
        place = self._place(operands[0]) if len(operands) == 2 else None
        if quote and place and (number := number_in(operands[1].value)) is not None:
            declared_at = quote.line, quote.column, quote.source_fragment
            self.group(place).members.append(MemberUse(self._constant_count, action, number, declared_at))

    def _read_table(self, table: TableShape, actions: Mapping[int, ActionShape]) -> None:
        repeats = Counter[str]()
        for position, key in enumerate(table.key):
            if isinstance(key.target, str):
                continue
            repeats[name := key.name or ".".join(key.target)] += 1
            holder = key_holder(table.name, f"{name}#{repeats[name]}" if repeats[name] > 1 else name)
            self._add_holder_of_field(holder, key.target)
            self._variables.add((key.name or "").partition(".")[0])
            for entry in table.entries:
                name = _quoted_name(_QUOTED_ENTRY.match, entry) if len(table.key) == 1 else ""
                self._begin_quoted(entry, holder)
                for part in entry.match_key[position : position + 1]:
                    if part.match_type == "exact":
                        self._meet(self.group(holder), part, name)
                    else:
                        self._note_site(self.group(holder), part.key or part.start)
        for listed in (None, *table.entries):
            self._begin_quoted(listed, table.name) if listed else self._begin("")
            call = listed.action_entry if listed else table.default_entry
            if call and (action := actions.get(call.action_id)):
                for parameter, digits in zip(action.runtime_data, call.action_data, strict=False):
                    group = self.group(parameter_holder(action.name, parameter.name))
                    self._meet(group, Operand("hexstr", digits), is_assigned=True)

    def _read_statement(self, statement: Operand, quoted_name: str) -> None:
        operands = [each for each in statement.parameters if isinstance(each, Operand)]
        copied = [operands[at] for at in _COPIES.get(statement.op, ()) if at < len(operands)]
        self._join(copied, quoted_name, is_quoted=True, is_copy=True)
        if (at := _INDEXES.get(statement.op)) and at[1] < len(operands):
            self._read_index(index_holder(str(operands[at[0]].value)), _unwrapped(operands[at[1]]))
        if statement.op in _COMPUTING:
            self._note_numbers(operands[:1], is_arithmetic=True)
        if len(copied) == 2 and (target := self._place(copied[0])):
            self._note_sources(target, copied[1])
            self._casts.pop(target, None)
            if source := self._place_within_casts(copied[1]):
                self._casts[target] = source
        for operand in operands:
            self._read_expression(operand, "")

    def _note_sources(self, target: _Place, value: Operand) -> None:
        for each in _alternatives([value]):
            if source := self._place(each):
                self.sources[target].add(source)
            elif each.type != "hexstr":
                self.from_packets.add(target)

    def _read_index(self, holder: str, index: Operand) -> None:
        if place := self._place(index):
            self._add_holder_of_field(holder, place)
            self.cast_to_index[holder] += [self._casts[place]] if place in self._casts else []
        elif index.type == "hexstr" and self._site and not self._is_of_consts:
            self._note_site(self._constant_indexes.setdefault(holder, TypeGroup([])), index.value)

    def _add_constant_indexes(self) -> None:
        """An index that is only ever a constant is of no enum unless its sites show one."""
        for holder, constants in self._constant_indexes.items():
            if holder not in self.bits:
                self._add_holder(holder, ENUM_BITS).meets_a_literal = True
            for place in (holder, *self.cast_to_index[holder]):
                self.group(place).sites += constants.sites

    def _place_within_casts(self, operand: Operand) -> _Place | None:
        """p4c writes a cast to a wider `bit<W>` as a mask."""
        masks = []
        while (
            (operand := _unwrapped(operand)).op == "&" and operand.left and isinstance(operand.right, Operand)
        ):
            masks.append(number_in(operand.right.value) or 0)
            operand = operand.left
        if not (masks and (place := self._place(operand))):
            return None
        self.group(place)
        is_whole = all(not each & each + 1 and each.bit_length() >= self.bits.get(place, 1) for each in masks)
        return place if is_whole else None

    def _read_expression(self, expression: Operand, quoted_name: str) -> None:
        """The `quoted_name` is of the outermost comparison alone."""
        waiting, compared = [expression], defaultdict[_Place, list[object]](list)
        while waiting:
            operation = _unwrapped(waiting.pop())
            if not operation.op:
                continue
            sides = [each for each in (operation.left, operation.right) if isinstance(each, Operand)]
            waiting += [*sides, operation.cond] if operation.cond else sides
            if operation.op in ("==", "!="):
                self._join(sides, quoted_name, is_quoted=True)
                for one, other in permutations(map(_unwrapped, sides), 2):
                    if other.type == "hexstr" and (
                        place := self._place(one) or self._place_within_casts(one)
                    ):
                        compared[place].append(other.value)
            elif operation.op != "?":
                self._note_numbers(sides, is_arithmetic=operation.op in _ARITHMETIC)
                self._note_signs(operation.op, sides)
            quoted_name = ""
        for place, constants in compared.items():
            self._note_compared_consts(place, constants)

    def _note_compared_consts(self, place: _Place, constants: Sequence[object]) -> None:
        """A `const`'s name outlasts an edit of its condition. p4c quotes none that a function returns."""
        own_name = place[1] if isinstance(place, tuple) else self._parameter_names.get(place, "")
        name = const_compared_with(own_name, self._quote) if len(constants) == 1 else ""
        site = name if self._quote else f"unquoted {own_name}"
        for number in map(number_in, constants if site and self._is_from_p4c else ()):
            if number is not None:
                self.group(place).const_uses.append(ConstUse(site, number, is_assigned=False))

    def _note_numbers(self, operands: Iterable[Operand], *, is_arithmetic: bool) -> None:
        for place in filter(None, map(self._place, _alternatives(operands))):
            self.group(place).is_a_number = True
            self.group(place).is_a_quantity |= is_arithmetic

    def _note_signs(self, operator: str, sides: Sequence[Operand]) -> None:
        """p4c writes a cast to `int<W>` as `two_comp_mod`, and one from `int<W>` to `bit<W>` as a mask."""
        if len(sides) < 2 or (left := self._place(sides[0])) is None:
            return
        if operator in _OF_ONE_TYPE and (right := self._place(sides[1])):
            self._merge(left, right)
        elif isinstance(left, str):
            is_whole_mask = operator == "&" and number_in(sides[1].value) == (1 << self.bits[left]) - 1
            if is_whole_mask or operator in ("two_comp_mod", "sat_cast"):
                self.group(left).signs.add("cast")

    def _join(
        self, operands: Iterable[Operand], name: str, *, is_quoted: bool = False, is_copy: bool = False
    ) -> None:
        """Note that some operands have one type. A `name` that `is_quoted` is that of a constant's type."""
        values = _alternatives(operands)
        places = [place for place in map(self._place, values) if place]
        if not places:
            return
        for place in places[1:]:
            self._merge(places[0], place)
        group = self.group(places[0])
        for value in values:
            if value.type == "hexstr":
                self._meet(group, value, name if len(values) == 2 else "", is_assigned=is_copy)
            elif value.op or value.type == "lookahead":
                group.is_a_number = True
                if value.op in ("two_comp_mod", "sat_cast"):
                    group.signs.add("signed")
        if name and not is_quoted:
            group.names.add(name)

    def _meet(
        self,
        group: TypeGroup,
        constant: Operand | schema.Match | schema.Transition,
        name: str = "",
        *,
        is_assigned: bool = False,
    ) -> None:
        self._constant_count += 1
        group.constants.append((self._constant_count, constant))
        self._note_site(group, digits_of(constant), is_assigned=is_assigned)
        if (
            self._is_of_consts and name and not name[0].isdigit()
        ):  # Its name outlasts an edit of its statement.
            self._note_const(group, name, digits_of(constant), is_assigned)
        if str(digits_of(constant)).startswith("-"):
            group.signs.add("signed")
        if name[:1].isdigit():
            group.meets_a_literal = True
        elif name:
            enum, _, member = name.partition(".")
            group.names.add(enum)
            if (
                member
                and (bits := self.bits.get(group.places[0]))
                and (n := number_in(digits_of(constant))) is not None
            ):
                self._quoted.setdefault((enum, bits), {})[member] = f"{n % (1 << bits):x}"

    def _note_const(self, group: TypeGroup, name: str, digits: object, is_assigned: bool) -> None:
        if self._site and (number := number_in(digits)) is not None:
            group.const_uses.append(ConstUse(name, number, is_assigned))

    def _merge(self, one: _Place, other: _Place) -> None:
        larger, smaller = self.group(one), self.group(other)
        if larger is smaller or self.bits.get(one) != self.bits.get(other):
            return
        if len(larger.places) < len(smaller.places):
            larger, smaller = smaller, larger
        larger.places += smaller.places
        larger.constants += smaller.constants
        larger.members += smaller.members
        larger.sites += smaller.sites
        larger.const_uses += smaller.const_uses
        larger.is_a_quantity |= smaller.is_a_quantity
        larger.is_in_a_header |= smaller.is_in_a_header
        larger.signs |= smaller.signs
        larger.names |= smaller.names
        larger.is_a_number |= smaller.is_a_number
        larger.meets_a_literal |= smaller.meets_a_literal
        self._groups.update(dict.fromkeys(smaller.places, larger))

    def _place(self, operand: Operand) -> _Place | None:
        kind, value = operand.type, operand.value
        if kind == "field" and isinstance(value, list) and len(value) == 2:
            return str(value[0]), str(value[1])
        if kind in ("runtime_data", "local") and isinstance(value, int):
            return self._parameters[value] if 0 <= value < len(self._parameters) else None
        if kind == "register_array" and (holder := register_holder(str(value))) in self.bits:
            return holder
        return None


def _quoted_name(
    read: Callable[[str], re.Match[str] | None], part: Statement | ConditionalShape | EntryShape
) -> str:
    """Return how a part of the source spells its one constant."""
    quote = part.source_info.source_fragment if part.source_info else ""
    found = read(quote) if 0 < len(quote) <= _LONGEST_QUOTE else None
    return found["name"] if found else ""


def _unwrapped(operand: Operand) -> Operand:
    while isinstance(operand.value, Operand):
        operand = operand.value
    return operand


def _alternatives(operands: Iterable[Operand]) -> list[Operand]:
    """List what some operands may equal: each itself, or both sides of its `?`."""
    found, waiting = [], list(operands)[::-1]
    while waiting:
        if (operand := _unwrapped(waiting.pop())).op == "?":
            waiting += (each for each in (operand.right, operand.left) if isinstance(each, Operand))
        else:
            found.append(operand)
    return found


def digits_of(constant: Operand | schema.Match | schema.Transition) -> object:
    return constant.key if isinstance(constant, schema.Match) else constant.value


def number_in(digits: object) -> int | None:
    try:
        return int(digits, 16) if isinstance(digits, str) else None
    except ValueError:
        return None
