"""The native module must survive any code, bank or batch. `make sanitize` makes these tests strict."""

import os
from array import array
from contextlib import suppress
from itertools import accumulate
from random import Random

import pytest

from tasuki.emulator.engine import _native, record_starts
from tasuki.emulator.engine.bytecode import NO_PORT, SLOT_COUNT, Opcode
from tasuki.emulator.engine.memory import wrapping, zeroed
from tasuki.forwarding.packets import NO_TAG, split_records

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))


def edgy_word(random):
    return random.choice([0, 1, 2, 3, 7, 8, 63, 64, 65, 512, 0xFFFF, 1 << 32, 1 << 63, -1, -8, -16]) % (
        1 << 64
    )


def hostile_machine(random):
    """Jumps are left out, and counts in the bank are small, so that runs end soon.

    The buffers are on the heap, because the sanitizer does not guard mapped memory.
    """
    opcodes = [op for op in Opcode if op and not op.name.startswith("JUMP")]
    slots_used = [*range(12), SLOT_COUNT - 1]

    def instruction():
        d, a, b = random.choices(slots_used, k=3)
        return random.choice(opcodes) | random.getrandbits(8) << 8 | d << 16 | a << 32 | b << 48

    slots = array("Q", [edgy_word(random) for _ in range(16)]) * (SLOT_COUNT // 16)
    code = array("Q", ([instruction() for _ in range(random.randrange(1, 6))] + [Opcode.END] * 8)[:8])
    bank = array("Q", [random.randrange(40) | random.getrandbits(1) << 63 for _ in range(64)])
    regions = tuple(bytearray(random.choice([8, 16, 24, 100])) for _ in range(9))
    return _native.Machine(code, slots, random.choice([0, 0, 0xFFFF]), bank, regions, (len,) * 9, 0)


@pytest.mark.parametrize("batch", range(EFFORT))
def test_no_code_or_bank_makes_the_machine_leave_its_memory(batch):
    random = Random(batch)
    for _ in range(5000):
        machine = hostile_machine(random)
        for size in (0, 9, 70_000):
            with suppress(IndexError):  # There is no such escape.
                machine.process(1, bytes(size), 0)


def test_code_that_loops_for_ever_drops_the_packet():
    forever = wrapping(array("Q", [Opcode.JUMP_EQUAL]))
    machine = _native.Machine(forever, zeroed(SLOT_COUNT), 1, zeroed(1), (), (), 0)
    assert machine.process(1, b"frame", 0)[0] == NO_PORT


@pytest.mark.parametrize(("code_words", "slot_count"), [(3, SLOT_COUNT), (4, SLOT_COUNT - 1)])
def test_buffers_of_the_wrong_size_are_refused(code_words, slot_count):
    with pytest.raises(ValueError, match="must"):
        _native.Machine(zeroed(code_words), zeroed(slot_count), 1, zeroed(1), (), (), 0)


def test_only_whole_records_have_starts():
    random = Random(0)
    for _ in range(2000):
        records = bytes(random.choices([0, 0, 0, 1, 5], k=random.randrange(40)))
        sizes = [4 + len(packet) for tag, packet in split_records(records) if tag != NO_TAG]
        assert list(record_starts(records)) == list(accumulate([0, *sizes]))[:-1]
