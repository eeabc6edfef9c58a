"""Code for hashes and checksums. The common algorithms are instructions, and the others escape to Python."""

import functools
import itertools
from collections.abc import Iterable

from tasuki.emulator.engine.bytecode import LIMIT, ZERO, Assembler, Label, Opcode
from tasuki.emulator.engine.codegen.arithmetic import BytecodeArithmetic
from tasuki.emulator.engine.codegen.storage import Storage
from tasuki.emulator.engine.codegen.values import Number, Piece, Value, apply, in_words
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK
from tasuki.p4 import CRCS, HASHES, Calculation, Crc, Field, Literal
from tasuki.p4.hashes import reflected, remainders


class Hashes:
    def __init__(self, code: Assembler, storage: Storage, arithmetic: BytecodeArithmetic) -> None:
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
        crc = calculation.crc or CRCS.get(calculation.algorithm)
        return self._crc(crc) if crc else self._digest(calculation.algorithm)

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

    def _crc(self, crc: Crc) -> Value:
        """The instruction divides from the low end, so it holds the remainder turned round: see `_turned`."""
        code, result = self._code, in_words(self._result)
        state = code.constant(_turned(crc.initial_remainder, crc))
        code.emit(Opcode.CRC, self._result, state, code.table(_crc_table(crc)))
        # To swap all neighbouring runs of 1, 2 and 4 bits reverses each byte, and longer ones the bytes.
        runs = [1, 2, 4] if crc.data_reflected != crc.remainder_reflected else []
        runs += [] if crc.remainder_reflected else [bits for bits in (8, 16, 32) if bits < crc.bits]
        for bits in runs:
            lower_runs = WORD_MASK // ((1 << bits) + 1)
            raised = apply("<<", apply("&", result, lower_runs), bits)
            lowered = apply("&", apply(">>", result, bits), lower_runs)
            self._arithmetic.assign(result, apply("|", raised, lowered))
        return apply("^", result, crc.final_xor_value)

    def _digest(self, algorithm: str) -> Value:
        code, result = self._code, in_words(self._result)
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
                    code.escape(functools.partial(_hash_in_python, algorithm), effort=0),
                )
        return result


def _header_of(part: Field | Literal) -> str | None:
    return part.header if isinstance(part, Field) else None


def _hash_in_python(algorithm: str, data: bytes) -> int:
    """By name, since compiled code is pickled and a lambda cannot be."""
    return HASHES[algorithm](data)


def _turned(remainder: int, crc: Crc) -> int:
    """Reverse a remainder's bits if the data's are reflected, and otherwise only its bytes."""
    if crc.data_reflected:
        return reflected(remainder, crc.bits)
    return int.from_bytes(remainder.to_bytes(crc.bits // 8), "little")


@functools.lru_cache(maxsize=64)
def _crc_table(crc: Crc) -> tuple[int, ...]:
    table = remainders(crc.bits, crc.polynomial)
    return tuple(_turned(table[reflected(b, 8) if crc.data_reflected else b], crc) for b in range(256))
