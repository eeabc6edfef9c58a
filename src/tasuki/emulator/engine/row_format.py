"""What a segment's code expects of each table's rows, in a bank and in a replica alike."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.emulator.engine.keys import KeyLayout
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.p4 import Call, Table, is_added


class Argument(NamedTuple):
    """How a row holds an argument. A signed argument has a sign bit above its parameter's bits."""

    bits: int
    signed: bool


def arguments_of(table: Table) -> dict[str, tuple[Argument, ...]]:
    """Return how the table's rows hold the arguments of each action."""
    signed, arguments = table.signed_parameters(), {}
    for action in table.actions:
        forms = []
        for position, parameter in enumerate(action.parameters):
            sign = (action.name, position) in signed
            forms.append(Argument(parameter.bits + sign, sign))
        arguments[action.name] = tuple(forms)
    return arguments


class TableWidths(NamedTuple):
    """A table's widths. Its key is `masked_words` and then `range_words`."""

    masked_words: int
    range_words: int
    data_words: int

    @property
    def key_words(self) -> int:
        return self.masked_words + self.range_words


@dataclass(frozen=True, slots=True)
class RowFormat:
    """What the compiled code expects of one table's rows. A switch keeps this, and not the program.

    A row's data is its *call*: the number of the branch that its action takes, unless there is only one, and
    then the arguments. Behind a selector it is instead the bank address and the length of a list of calls.
    With a direct counter, the number of the row's slot goes first. For a direct meter that has rates, the
    row's id goes last.

    Keys and data are built as Python integers, whose lowest word comes first in the bank.
    """

    name: str
    key: KeyLayout
    branches: Mapping[tuple[str | None, bool], int]  # by action and hit
    dispatches: bool
    call_words: int
    arguments: Mapping[str, tuple[Argument, ...]]
    default: Call | None
    has_priorities: bool
    has_selector: bool
    has_counter: bool
    has_row_id: bool
    key_changes: str
    counts_only_hits: bool  # Its counter is not the program's, and only shows which rows are idle.

    @classmethod
    def of(
        cls, table: Table, key: KeyLayout, branches: Mapping[tuple[str | None, bool], int], call_words: int
    ) -> "RowFormat":
        return cls(
            table.name,
            key,
            branches,
            dispatches=any(branches.values()),
            call_words=call_words,
            arguments=arguments_of(table),
            default=table.default,
            has_priorities=table.has_priorities,
            has_selector=table.selector is not None,
            has_counter=table.direct_counter is not None,
            counts_only_hits=is_added(table.direct_counter or ""),
            key_changes=table.key_changes,
            has_row_id=table.direct_meter is not None and table.direct_meter.gives_row_id,
        )

    @property
    def shape(self) -> TableWidths:
        data_words = (2 if self.has_selector else self.call_words) + self.has_counter + self.has_row_id
        return TableWidths(self.key.masked_words, self.key.words - self.key.masked_words, data_words)

    def bounds(self, numbers: Sequence[int]) -> tuple[int, int] | None:
        """Lay out each key's mask and value, or lower and upper bound. Return None if no key can match."""
        if len(numbers) != 2 * len(self.key.fields):
            return None
        firsts = seconds = 0
        for field, first, second in zip(self.key.fields, numbers[::2], numbers[1::2], strict=True):
            ones = (1 << field.bits) - 1
            if field.is_range:
                second = min(second, ones)
            else:
                first &= ones
            if first > second if field.is_range else second & ~first:
                return None
            firsts |= first << field.position
            seconds |= second << field.position
        return firsts, seconds

    def rank(self, priority: int, masks: int) -> int:
        """The higher rank wins: the higher priority, or in a table without priorities the longer prefix."""
        return priority if self.has_priorities else masks.bit_count()

    def can_hold(self, calls: Sequence[Call]) -> bool:
        for call in calls:
            forms = self.arguments.get(call.action)
            if forms is None or len(forms) != len(call.arguments):
                return False
            for argument, (bits, signed) in zip(call.arguments, forms, strict=True):
                if argument >> bits - signed:
                    return False
        return bool(calls)

    def call(self, call: Call | None, *, hit: bool) -> int:
        data = position = 0
        if self.dispatches:
            data, position = self.branches[call.action if call else None, hit], WORD_BITS
        if call:
            for (bits, signed), argument in zip(self.arguments[call.action], call.arguments, strict=True):
                data |= (argument % (1 << bits) if signed else argument) << position
                position += words_for(bits) * WORD_BITS
        return data

    def with_row_id(self, data: int, number: int) -> int:
        return data | number << (self.shape.data_words - 1) * WORD_BITS

    def call_list(self, calls: Sequence[Call | None], *, hit: bool) -> bytes:
        return b"".join(
            self.call(call, hit=hit).to_bytes(self.call_words * WORD_BYTES, "little") for call in calls
        )
