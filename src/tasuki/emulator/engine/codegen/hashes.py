"""Code for hashes and checksums. The common algorithms are instructions, and the others escape to Python."""

import functools
import itertools
from collections.abc import Iterable

from tasuki.emulator.engine.bytecode import LIMIT, ZERO, Assembler, Label, Opcode
from tasuki.emulator.engine.codegen.arithmetic import Arithmetic
from tasuki.emulator.engine.codegen.storage import Storage
from tasuki.emulator.engine.codegen.values import Number, Piece, Value, apply, in_words
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK
from tasuki.p4 import HASHES, Calculation, Field, Literal

# Each reflected CRC's first state, which also inverts its result.
_CRC_STATES = {
    "crc16": 0,
    "crc16_custom": 0,
    "crc32": 0xFFFFFFFF,
    "crc32_custom": 0xFFFFFFFF,
    "crc64_custom": 0,
}


class Hashes:
    def __init__(self, code: Assembler, storage: Storage, arithmetic: Arithmetic) -> None:
        self._code, self._storage, self._arithmetic = code, storage, arithmetic
        self._result = code.variables()

    def calculate(self, calculation: Calculation) -> Value:
        """The value holds until the next calculation."""
        for header, parts in itertools.groupby(calculation.inputs, _header_of):
            absent = Label()
            self._arithmetic.jump_unless(self._storage.is_valid(header) if header else Number(1), absent)
            self._put_all(parts)
            self._code.place(absent)
        if calculation.with_payload:
            self._code.emit(Opcode.PUT_PAYLOAD, b=LIMIT)
        return self._digest(calculation.algorithm)

    def _put_all(self, parts: Iterable[Field | Literal]) -> None:
        pieces: list[Piece] = []
        for part in parts:
            if isinstance(part, Literal):
                for low in reversed(range(0, part.bits, WORD_BITS)):
                    slot = self._code.constant(part.value >> low & WORD_MASK)
                    pieces.append(Piece(slot, 0, min(WORD_BITS, part.bits - low), alone=False))
            elif varbit := self._storage.varbit(part):
                self._put_pieces(pieces)
                pieces = []
                self._code.emit(Opcode.PUT, 0, varbit.slots.start, self._arithmetic.window(varbit.length))
            else:
                pieces += reversed(self._storage.stored(part).pieces)
        self._put_pieces(pieces)

    def _put_pieces(self, pieces: list[Piece]) -> None:
        """Neighbours in one slot go together, so a whole IPv4 header takes four instructions."""
        joined: list[Piece] = []
        for piece in pieces:
            if joined and joined[-1].slot == piece.slot and joined[-1].shift == piece.shift + piece.bits:
                piece = piece._replace(bits=piece.bits + joined.pop().bits)
            joined.append(piece)
        for piece in joined:
            self._arithmetic.put(piece)

    def _digest(self, algorithm: str) -> Value:
        code, result = self._code, in_words(self._result)
        if algorithm in _CRC_STATES:
            state = _CRC_STATES[algorithm]
            code.emit(Opcode.CRC, self._result, code.constant(state), code.table(_crc_table(algorithm)))
            return apply("^", result, state)
        match algorithm:
            case "csum16" | "cksum16":
                code.emit(Opcode.SUM16, self._result)
                return apply("^", result, 0xFFFF)
            case "xor16" | "xor32":
                code.emit(Opcode.XOR32, self._result)
                folded = apply("&", apply("^", result, apply(">>", result, 16)), 0xFFFF)
                return folded if algorithm == "xor16" else result
            case "identity":
                code.emit(Opcode.IDENTITY, self._result)
            case _:
                code.emit(
                    Opcode.ESCAPE,
                    self._result,
                    ZERO,
                    code.escape(functools.partial(_hash_in_python, algorithm)),
                )
        return result


def _header_of(part: Field | Literal) -> str | None:
    return part.header if isinstance(part, Field) else None


def _hash_in_python(algorithm: str, data: bytes) -> int:
    """By name, since compiled code is pickled and a lambda cannot be."""
    return HASHES[algorithm](data)


@functools.cache
def _crc_table(algorithm: str) -> tuple[int, ...]:
    """A CRC is linear, so its table is what each single byte adds to the CRC of a zero byte."""
    crc = HASHES[algorithm]
    return tuple(crc(bytes([byte])) ^ crc(bytes(1)) for byte in range(256))
