"""The native module must survive any code, bank or batch. `make sanitize` makes these tests strict."""

import ctypes
import mmap
import os
from array import array
from contextlib import suppress
from random import Random

import pytest

from tasuki.emulator.engine import NativeLoop, Runner, _native
from tasuki.emulator.engine._native import LANES, MAX_OUTPUT_BYTES, WORKSPACE_BYTES
from tasuki.emulator.engine.bytecode import FIRST_CONSTANT, NOW, SLOT_COUNT, Opcode
from tasuki.emulator.engine.codegen.program import CompiledProgram
from tasuki.emulator.engine.jit.translate import translate
from tasuki.emulator.engine.memory import zeroed
from tasuki.emulator.engine.row_format import TableWidths
from tasuki.errors import UnsupportedError
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import FAULT_PORT, GroupExit, PacketEvent, Rule, record

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))
SLOTS_USED = 12
JUMPS = (Opcode.JUMP_EQUAL, Opcode.JUMP_UNEQUAL, Opcode.JUMP_LESS)
EMPTY_WORKSPACE = zeroed(WORKSPACE_BYTES // 8)


def edgy_word(random):
    return random.choice([0, 1, 2, 3, 7, 8, 63, 64, 65, 512, 0xFFFF, 1 << 32, 1 << 63, -1, -8, -16]) % (
        1 << 64
    )


def hostile_code(random, slots_used, length):
    """Jumps go forwards, so that runs end soon."""

    def instruction(address):
        opcode, spare_bits = random.choice(list(Opcode)), random.getrandbits(8)
        d, a, b = random.choices(slots_used, k=3)
        if opcode in JUMPS:
            spare_bits, d = random.choice([0, 0, 255]), address + random.randint(1, 3)
        return opcode | spare_bits << 8 | d << 16 | a << 32 | b << 48

    return array("Q", map(instruction, range(length)))


def hostile_bank(random):
    """Draws banks until one is accepted. Most of its numbers are small, or next to none would be."""
    while True:
        words = [0, 1, 1, 2, 2, 3, random.randrange(40), edgy_word(random)]
        bank = array("Q", random.choices(words, k=random.choice([64, 512])))
        shapes = (TableWidths(*random.choices(range(3), k=3)),) * 3
        with suppress(ValueError):
            machine([], bank=bank, shapes=shapes)
            return bank, shapes


def machine(code, **given):
    parts = {
        "zones": b"",
        "workspace": EMPTY_WORKSPACE,
        "variable_count": 0,
        "bank": array("Q", [0]),
        "shapes": (),
        "regions": (),
        "escapes": (len,) * 9,
        "seed": 0,
        "machine_code": _native.MachineCode(),
    }
    return _native.Machine(array("Q", code), *(parts | given).values())


def translated(code, shapes=(), constants=()):
    """Returns machine code for bytecode that no compiler made."""
    lanes = array("Q", [word for word in constants for _ in range(LANES)])
    varbits = tuple(range(slot, slot + 2) for slot in range(1, SLOTS_USED))
    compiled = CompiledProgram(
        array("Q", code), array("Q"), lanes, 0, varbits, shapes, (None,) * SLOTS_USED, ()
    )
    machine_code = _native.MachineCode()
    machine_code.install(translate(compiled))
    return machine_code


@pytest.mark.parametrize("batch", range(EFFORT))
@pytest.mark.usefixtures("every_engine")
def test_no_code_or_bank_makes_the_machine_leave_its_memory(batch):
    """The buffers are on the heap, because the sanitizer does not guard mapped memory."""
    random, workspace = Random(batch), array("Q", bytes(WORKSPACE_BYTES))
    records = b"".join(record(0, bytes(size)) for size in [0, 9, 65_000, *range(LANES)])
    for _ in range(5000):
        workspace[: SLOTS_USED * LANES] = array("Q", [edgy_word(random) for _ in range(SLOTS_USED * LANES)])
        bank, shapes = hostile_bank(random)
        hostile = machine(
            hostile_code(random, [*range(SLOTS_USED), SLOT_COUNT - 1], random.randrange(7)),
            zones=array("Q", [edgy_word(random) for _ in range(random.randrange(4))]),
            workspace=workspace,
            bank=bank,
            shapes=shapes,
            regions=tuple(bytearray(random.choice([8, 16, 24, 100])) for _ in range(9)),
        )
        loop = NativeLoop(48)
        loop.set_rule(
            0, Rule(frozenset({0}), {0: GroupExit(1, 0)}, Runner(hostile, replica=None, registers={}))
        )
        loop.process(0, records)


def before_a_guard_page(length):
    """Returns a buffer whose next byte cannot be touched, since no sanitizer sees into machine code."""
    room = -(-length // mmap.PAGESIZE) * mmap.PAGESIZE
    pages = mmap.mmap(-1, room + mmap.PAGESIZE)
    guard = ctypes.addressof(ctypes.c_char.from_buffer(pages, room))
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(guard), mmap.PAGESIZE, 0) == 0
    return memoryview(pages)[room - length : room]


@pytest.mark.parametrize("batch", range(EFFORT))
def test_no_bytecode_makes_machine_code_leave_its_memory(batch):
    random, workspace = Random(batch), before_a_guard_page(WORKSPACE_BYTES)
    regions = tuple(before_a_guard_page(random.choice([8, 16, 24, 64])) for _ in range(SLOTS_USED))
    # Every slot starts as a number that LLVM cannot know: the caller's, mixed with a constant.
    start = [Opcode.XOR | d << 16 | NOW << 32 | FIRST_CONSTANT + d << 48 for d in range(NOW + 1, SLOTS_USED)]
    for _ in range(500):
        words, shapes = hostile_bank(random)
        bank = before_a_guard_page(len(words) * 8)
        bank[:] = words.tobytes()
        slots_used = [*range(1, SLOTS_USED), FIRST_CONSTANT]
        code = start + [word for word in hostile_code(random, slots_used, 4) if word & 0xFF not in JUMPS]
        with suppress(UnsupportedError):
            machine_code = translated(code, shapes, [edgy_word(random) for _ in range(SLOTS_USED)])
            parts = {"workspace": workspace, "bank": bank, "shapes": shapes, "regions": regions}
            hostile = machine(code, machine_code=machine_code, **parts)
            for size in (0, 9, 65_000, MAX_OUTPUT_BYTES, MAX_OUTPUT_BYTES + 999):
                with suppress(IndexError):  # There is no such escape.
                    hostile.process(edgy_word(random), bytes(size), random.choice([0, edgy_word(random)]))


@pytest.mark.parametrize("opcode", [Opcode.JUMP_EQUAL, 200])
def test_code_that_loops_for_ever_or_means_nothing_drops_the_packet(opcode):
    assert machine([opcode]).process(1, b"frame", 0)[0] == FAULT_PORT


@pytest.mark.parametrize("make_loop", [NativeLoop, PacketLoop])
def test_a_fault_of_the_engine_is_not_counted_as_the_programs_drop(make_loop):
    loop, runner = make_loop(48), Runner(machine([Opcode.COUNT, Opcode.END]), replica=None, registers={})
    loop.set_rule(0, Rule(frozenset({0}), {0: GroupExit(1, 0)}, runner))
    loop.process(0, record(0, b"frame"))
    counts = {event: count for _, event, count in loop.take_counts() if event < PacketEvent.REPLICATED}
    assert counts == {PacketEvent.RAN: 1, PacketEvent.ENGINE_FAULT: 1}


@pytest.mark.parametrize("body", [[], [Opcode.PUT_SLICE | NOW << 32]])
def test_machine_code_that_loops_or_writes_for_ever_drops_the_packet(body):
    code = [*body, Opcode.JUMP_EQUAL]
    assert machine(code, machine_code=translated(code)).process(1, b"frame", 0)[0] == FAULT_PORT


@pytest.mark.parametrize(
    "wrong", [{"bank": zeroed(3)}, {"workspace": zeroed(WORKSPACE_BYTES // 8 - 1)}, {"shapes": ((1, 0, 1),)}]
)
def test_buffers_of_the_wrong_size_are_refused(wrong):
    with pytest.raises(ValueError, match="must"):
        machine([Opcode.END], **wrong)
