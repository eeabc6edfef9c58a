"""What a switch has its machine's loader do, which is all that needs a parsed program.

Documents go in, and costs and images come out. It works out every cost, and trusts none that is sent.
"""

import functools
from array import array
from dataclasses import replace

from tasuki import p4
from tasuki.emulator import engine
from tasuki.emulator.engine.codegen.program import CompiledProgram
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.emulator.loader import KEPT_PROGRAMS, WithWords
from tasuki.entries import banks
from tasuki.fabric import Needs, needs_of
from tasuki.system import priorities

_program = functools.lru_cache(KEPT_PROGRAMS)(p4.load_segment)


def segment_needs(program: bytes) -> Needs:
    return needs_of(_program(program))


def segment_image(program: bytes) -> engine.SegmentImage:
    return engine.Compiler(_program(program)).image


def bank_image(program: bytes, formats: tuple[RowFormat, ...], bank: bytes) -> WithWords[engine.BankImage]:
    """`formats` are those of the switch's image, so the program need not be compiled again."""
    parsed = _program(program)
    image = engine.image_of_bank(parsed, formats, banks.load_bank(bank, parsed))
    return WithWords(replace(image, words=array("Q")), len(image.words), image.words)


def fit_together(program: bytes, bank: bytes, other: bytes) -> bool:
    return banks.fit_together(_program(program), bank, other)


def machine_code(compiled: CompiledProgram) -> bytes:
    with priorities.as_compiler():
        return engine.translate(compiled)
