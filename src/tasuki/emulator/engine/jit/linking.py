"""Makes an ELF object file of one function into bytes that run at any address: its code, then its constants."""

import struct
from typing import NamedTuple

from tasuki.errors import UnsupportedError

_SECTION_TABLE = struct.Struct("<40xQ12xH")
_SECTION = struct.Struct("<4xIQ8xQQII16x")
_RELOCATION = struct.Struct("<QIIq")
_SYMBOL = struct.Struct("<6xHQ8x")
_HOLDS_RELOCATIONS = 4
_IS_LOADED, _IS_CODE = 2, 4
_R_X86_64_PC32 = 2
_ALIGNMENT_BYTES = 64


class _Section(NamedTuple):
    """For one that holds relocations, `symbols` and `target` are the numbers of other sections."""

    kind: int
    flags: int
    start: int
    size: int
    symbols: int
    target: int


def link(object_file: bytes) -> bytes:
    """Refuses code that refers to anything but its own constants, by their distance as x86-64 does."""
    table_at, count = _SECTION_TABLE.unpack_from(object_file)
    sections = [_Section(*_SECTION.unpack_from(object_file, table_at + n * _SECTION.size)) for n in range(count)]
    contents = [object_file[each.start : each.start + each.size] for each in sections]
    image, places = bytearray(), {}
    for number, section in sorted(enumerate(sections), key=lambda each: not each[1].flags & _IS_CODE):
        if section.flags & _IS_LOADED:
            places[number] = len(image)
            image += contents[number] + bytes(-section.size % _ALIGNMENT_BYTES)
    for section, content in zip(sections, contents, strict=True):
        if section.kind != _HOLDS_RELOCATIONS:
            continue
        for offset, kind, symbol, addend in _RELOCATION.iter_unpack(content):
            home, value = _SYMBOL.unpack_from(contents[section.symbols], symbol * _SYMBOL.size)
            if kind != _R_X86_64_PC32 or home not in places:
                raise UnsupportedError(f"The machine code needs a relocation of kind {kind}.")
            at = places[section.target] + offset
            struct.pack_into("<i", image, at, places[home] + value + addend - at)
    return bytes(image)
