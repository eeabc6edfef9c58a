"""Machine code does what the bytecode interpreter does, also for code that no program compiles to."""

import os
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, RunningSegment, SegmentImage
from tasuki.emulator.engine._native import limit_vectors, vector_bits
from tasuki.emulator.engine.bytecode import ZERO, Assembler, Label, Opcode
from tasuki.emulator.engine.codegen.program import CompiledProgram
from tasuki.emulator.engine.codegen.statements import BoundBuffer
from tasuki.emulator.engine.jit.flow import JUMPS
from tasuki.emulator.engine.segment import BankImage
from tasuki.errors import UnsupportedError
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import GroupExit, Rule, record
from tests.emulator.engine.test_memory_safety import edgy_word
from tests.support.machine_code import machine_code_of

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))
VARIABLES = 24
ARITHMETIC = [opcode for opcode in Opcode if Opcode.ADD <= opcode <= Opcode.DEPOSIT]


def any_word(random):
    return random.choice([edgy_word(random), random.getrandbits(64), random.getrandbits(2)])


def emit_block(code, variables, random, *, uses_register):
    """Some blocks compute more values than there are vector registers."""
    for _ in range(random.choice([0, 1, 2, 5, 60])):
        d, a, b = random.choices(variables, k=3)
        a, b = (random.choice([slot, slot, code.constant(any_word(random))]) for slot in (a, b))
        code.emit(random.choice(ARITHMETIC), d, a, b, random.choice([1, 2, 33, 64, 64, 64]))
    if uses_register:
        count = code.emit(Opcode.LOAD, random.choice(variables), ZERO, 0)
        code.emit(Opcode.STORE, code.emit(Opcode.ADD, code.temporaries(), count, code.constant(1)), ZERO, 0)
    if random.random() < 0.3:
        code.emit(Opcode.PUT_SLICE, 0, random.choice(variables))


def tangled_image(random):
    """Jumps go forwards and backwards, in and out of a zone. A count of rounds ends every loop."""
    code, labels = Assembler(), [Label() for _ in range(12)]
    rounds, first = code.variables(), code.variables(VARIABLES)
    variables, with_register = range(first, first + VARIABLES), random.sample(range(20), 2)
    code.emit(Opcode.TAKE, first, ZERO, code.constant(64 * (VARIABLES - 2)))
    guard = Opcode.JUMP_EQUAL, first, ZERO
    for number, label in enumerate(labels[:-1]):
        code.place(label)
        emit_block(code, variables, random, uses_register=number in with_register)
        ahead, way = labels[number + 1 : number + 5], random.random()
        if way < 0.1:
            code.emit(Opcode.ADD, rounds, rounds, code.constant(1))
            limit = code.emit(Opcode.OR, code.temporaries(), random.choice(variables), ZERO, 3)
            code.jump(random.choice(labels[: number + 1]), Opcode.JUMP_LESS, rounds, limit)
        elif way < 0.25:
            code.emit(Opcode.SKIP, 0, random.choice(variables), 2)
            for target in random.choices(ahead, k=3):
                code.jump(target)
            code.emit(Opcode.END)  # Otherwise the last of those jumps might be dropped as needless.
        else:
            if way < 0.6:
                guard = random.choice(JUMPS), *random.choices([*variables[:6], ZERO, code.constant(9)], k=2)
            code.jump(random.choice([ahead[0], *ahead]), *guard)
    code.place(labels[-1])
    code.emit(Opcode.PUT, 0, first, code.constant(64 * (VARIABLES - 4)))
    regions = (BoundBuffer("values", "count"),)
    compiled = CompiledProgram(
        code.finish(), code.zones(), code.constants, code.variable_count, (), (), regions, ()
    )
    return SegmentImage(compiled, {"count": p4.Array("count", "register", 1, 64)}, {}, ())


def outcome_of(segment, loop, batch):
    runner = segment.bind(segment.add_bank(BankImage(b"", {}, {}, {}, {})), segment.new_cells())
    loop.set_rule(0, Rule(frozenset({0}), {0: GroupExit(1, 0)}, runner))
    loop.process(0, batch)
    return loop.take()


@pytest.mark.usefixtures("every_engine")
@pytest.mark.parametrize("batch", range(EFFORT))
def test_packets_side_by_side_fare_as_they_do_one_after_another_in_the_interpreter(batch):
    for seed in range(200 * batch, 200 * batch + 200):
        random = Random(seed)
        segment = RunningSegment(tangled_image(random))
        frames = (b"".join(any_word(random).to_bytes(8) for _ in range(VARIABLES)) for _ in range(37))
        records = b"".join(record(0, frame) for frame in frames)
        expected = outcome_of(segment, PacketLoop(48), records)
        assert outcome_of(segment, NativeLoop(48), records) == expected
        if vector_bits() > 128:
            segment.machine_code.install(machine_code_of(segment))
            assert outcome_of(segment, NativeLoop(48), records) == expected


@pytest.mark.usefixtures("every_engine")
def test_a_processor_without_avx2_gets_no_machine_code():
    limit_vectors(128)
    with pytest.raises(UnsupportedError, match="AVX2"):
        machine_code_of(RunningSegment(tangled_image(Random(0))))
