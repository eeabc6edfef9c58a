"""Where a table's fields lie in its key."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.emulator.engine.memory import WORD_BITS, words_for


class KeyField(NamedTuple):
    """Where a field lies in the key, read as one number."""

    position: int
    bits: int
    is_range: bool


@dataclass(frozen=True, slots=True)
class KeyLayout:
    """Masked fields lie end to end from bit 0. After them, each range has whole words of its own.

    The exact fields lie above the other masked ones, so that a prefix of one field is a prefix of the key.
    """

    fields: tuple[KeyField, ...]
    masked_words: int
    words: int

    @classmethod
    def of(cls, widths: Sequence[int], kinds: Sequence[str]) -> "KeyLayout":
        masked_bits = sum(bits for bits, kind in zip(widths, kinds, strict=True) if kind != "range")
        masked_words = words = math.ceil(masked_bits / WORD_BITS)
        fields, position = {}, 0
        for number, bits in sorted(enumerate(widths), key=lambda each: kinds[each[0]] == "exact"):
            if kinds[number] == "range":
                fields[number] = KeyField(words * WORD_BITS, bits, is_range=True)
                words += words_for(bits)
            else:
                fields[number] = KeyField(position, bits, is_range=False)
                position += bits
        return cls(tuple(field for _, field in sorted(fields.items())), masked_words, words)

    @property
    def ranges(self) -> list[KeyField]:
        return [field for field in self.fields if field.is_range]
