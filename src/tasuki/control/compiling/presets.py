"""The presets of a new version: its document's, the restored version's for an undo, or else the inherited.

A switch sets each cell whose preset differs from the earlier preset, once that is cast to the new width. The
same number can differ after such a cast: -1 in a `bit<16>` becomes 65,535 in a `bit<32>`. So a version also
records its presets *as given*, and a preset that is given as before stays the cast of what it was.
"""

import zlib
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from tasuki.forwarding import Register
from tasuki.forwarding.pages import DeclaredShape, Page, cast_number, converted_pages, presets_of
from tasuki.p4 import Array, Program, presets_in_bank
from tasuki.rollout.model.inheritance import Inheritance

PresetsByName = Mapping[str, Mapping[int, int]]


class VersionPresets(NamedTuple):
    """The presets that are not 0, by the source's names for the registers."""

    as_given: PresetsByName
    for_switches: PresetsByName


def inherit_presets(
    inheritance: Inheritance, blobs: Mapping[str, bytes], program: Program, own: PresetsByName
) -> VersionPresets:
    """Add to a document's `own` presets, which are as it gives them, those of the registers that it omits.

    A blob that is missing from `blobs` is damaged. The banks and the given presets stand in for each other.
    """
    in_banks = presets_in_banks(inheritance, blobs)
    given_before = _read(inheritance.given_presets, blobs, otherwise=in_banks)
    inherited = {
        name: _fitted(cells, array)
        for name, cells in _read(inheritance.restored_presets, blobs, otherwise=given_before).items()
        if name not in own and (array := program.arrays.get(name)) and array.kind == "register"
    }
    given = {name: cells for name, cells in {**inherited, **own}.items() if cells}
    shapes_before = {inheritance.sharding.whole_name(each.name): each.shape for each in inheritance.registers}
    for_switches = {}
    for name, cells in given.items():
        shape = DeclaredShape(program.arrays[name].bits, program.arrays[name].size)
        had, was_given = in_banks.get(name, {}), given_before.get(name, {})
        for_switches[name] = {index: value % (1 << shape.width_bits) for index, value in cells.items()}
        unchanged = (index for index in had.keys() & cells.keys() if cells[index] == was_given.get(index))
        for_switches[name] |= {i: cast_number(had[i], shapes_before[name], shape) for i in unchanged}
    return VersionPresets(given, for_switches)


def presets_in_banks(inheritance: Inheritance, blobs: Mapping[str, bytes]) -> PresetsByName:
    """Return the presets that the switches have, with each register's slices joined."""
    by_slice: dict[str, dict[int, int]] = {}
    for bank in blobs.keys() & inheritance.preset_banks.values():
        by_slice |= presets_in_bank(blobs[bank])
    whole: dict[str, dict[int, int]] = {}
    for name in sorted(by_slice.keys() & inheritance.preset_banks.keys(), key=inheritance.sharding.slice_of):
        array, first_cell = inheritance.sharding.slice_of(name)
        whole.setdefault(array, {}).update({first_cell + i: value for i, value in by_slice[name].items()})
    return whole


def converted_for(register: Register, bank: bytes, pages: tuple[Page, ...]) -> tuple[Page, ...]:
    """Do to stored cells what the owner of a register would, given the bank with its presets."""
    presets = presets_of(presets_in_bank(bank).get(register.name, {}))
    return tuple(converted_pages(pages, register.shape, presets))


def encode_given(presets: PresetsByName) -> bytes:
    """Return the blob that `Build.given_presets` names, which is empty if there are no presets."""
    in_hex = {name: {i: hex(value) for i, value in cells.items()} for name, cells in presets.items() if cells}
    return zlib.compress(msgspec.msgpack.encode(dict(sorted(in_hex.items()))), level=1) if in_hex else b""


def _read(name: str | None, blobs: Mapping[str, bytes], *, otherwise: PresetsByName) -> PresetsByName:
    """Read what `encode_given` wrote, unless that was not recorded, or is damaged."""
    if name == "":
        return {}
    if name is None or name not in blobs:
        return otherwise
    in_hex = msgspec.msgpack.decode(zlib.decompress(blobs[name]), type=dict[str, dict[int, str]])
    return {each: {i: int(value, 16) for i, value in cells.items()} for each, cells in in_hex.items()}


def _fitted(cells: Mapping[int, int], register: Array) -> dict[int, int]:
    """Cut inherited presets to the cells and the bits that a register has now."""
    modulus = 1 << register.bits
    return {
        index: value if -modulus // 2 <= value < 0 else value % modulus
        for index, value in cells.items()
        if index < register.size and value % modulus
    }
