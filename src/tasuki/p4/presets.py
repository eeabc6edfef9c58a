"""The cells that registers start with, as an entries file gives them."""

from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec

from tasuki.errors import InputError
from tasuki.p4.faults import ErrorContext, Value, find, read_number
from tasuki.p4.limits import MAX_PRESET_CELLS, words
from tasuki.p4.program import Array, Program, is_added


class RegisterEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A register's preset. With no `index` it is for every cell that has no entry of its own."""

    register: str
    value: Value
    index: Annotated[int, msgspec.Meta(ge=0)] | None = None


def _registers_of(program: Program) -> dict[str, Array]:
    return {name: a for name, a in program.arrays.items() if a.kind == "register" and not is_added(name)}


def read_presets(given: Iterable[RegisterEntry], program: Program) -> dict[str, dict[int, int]]:
    """Return the cells that are not 0, of each register that is named. Negative ones are two's complement."""
    registers = _registers_of(program)
    values: dict[str, dict[int | None, int]] = {}
    for entry in given:
        register = find(registers, entry.register, "register")
        with ErrorContext("register", register.name):
            if entry.index is not None and entry.index >= register.size:
                raise InputError(f"it has {register.size} cells, and none with index {entry.index}")
            values.setdefault(register.name, {})[entry.index] = read_number(entry.value, register.bits)

    presets, total_words = {}, 0
    for name, by_index in sorted(values.items()):
        for_all = by_index.get(None, 0)
        indexes = range(registers[name].size) if for_all else sorted(i for i in by_index if i is not None)
        total_words += len(indexes) * words(registers[name].bits)
        if total_words > MAX_PRESET_CELLS:
            raise InputError(f"registers may be preset with {MAX_PRESET_CELLS} cells of 64 bits in all")
        presets[name] = {index: value for index in indexes if (value := by_index.get(index, for_all))}
    return presets


def write_presets(presets: Mapping[str, Mapping[int, int]]) -> list[RegisterEntry]:
    entries = []
    for name, cells in sorted(presets.items()):
        entries += [RegisterEntry(name, hex(value), index) for index, value in sorted(cells.items())]
    return entries


class _BankPresets(msgspec.Struct, frozen=True):
    register_entries: tuple[RegisterEntry, ...] = ()


def as_given(
    presets: Mapping[str, Mapping[int, int]], entries: bytes, program: Program
) -> dict[str, Mapping[int, int]]:
    """Return what `read_presets` has read from an entries file, with the signs that the file gave."""
    is_negative: dict[str, dict[int | None, bool]] = {name: {} for name in presets}
    for entry in msgspec.json.decode(entries, type=_BankPresets).register_entries if presets else ():
        name = find(_registers_of(program), entry.register, "register").name
        is_negative[name][entry.index] = str(entry.value).lstrip().startswith("-")
    given = dict(presets)
    for name, signs in is_negative.items():
        if any(signs.values()):
            modulus, for_all = 1 << program.arrays[name].bits, signs.get(None, False)
            given[name] = {i: value - modulus * signs.get(i, for_all) for i, value in presets[name].items()}
    return given


def presets_in_bank(bank: bytes) -> dict[str, dict[int, int]]:
    """Read back what `write_presets` put in an entries file. That needs neither its program nor its rows."""
    presets: dict[str, dict[int, int]] = {}
    for entry in msgspec.json.decode(bank, type=_BankPresets).register_entries:
        presets.setdefault(entry.register, {})[entry.index or 0] = int(str(entry.value), 16)
    return presets
