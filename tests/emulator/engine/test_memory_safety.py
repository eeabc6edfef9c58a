"""The native module must survive any code, bank or batch. `make sanitize` makes these tests strict."""

import os
from array import array
from contextlib import suppress
from itertools import accumulate
from random import Random

import pytest

from tasuki.emulator.engine import NativeLoop, Runner, _native, record_starts
from tasuki.emulator.engine._native import LANES, WORKSPACE_BYTES
from tasuki.emulator.engine.bytecode import NO_PORT, SLOT_COUNT, Opcode
from tasuki.emulator.engine.memory import zeroed
from tasuki.forwarding.packets import NO_TAG, Exit, Rule, record, split_records

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))


def edgy_word(random):
    return random.choice([0, 1, 2, 3, 7, 8, 63, 64, 65, 512, 0xFFFF, 1 << 32, 1 << 63, -1, -8, -16]) % (
        1 << 64
    )


def hostile_machine(random, workspace):
    """Jumps go forwards, and counts in the bank are small, so that runs end soon.

    The buffers are on the heap, because the sanitizer does not guard mapped memory.
    """
    slots_used = [*range(12), SLOT_COUNT - 1]

    def instruction(address):
        opcode, spare_bits = (
            random.choice([op for op in Opcode if op != Opcode.JUMP_TO]),
            random.getrandbits(8),
        )
        d, a, b = random.choices(slots_used, k=3)
        if opcode.name.startswith("JUMP"):
            spare_bits, d = random.choice([0, 0, 255]), address + random.randint(1, 3)
        return opcode | spare_bits << 8 | d << 16 | a << 32 | b << 48

    workspace[: 12 * LANES] = array("Q", [edgy_word(random) for _ in range(12 * LANES)])
    code = array("Q", map(instruction, range(random.randrange(7))))
    zones = array("Q", [edgy_word(random) for _ in range(random.randrange(4))])
    bank = array("Q", [random.randrange(40) | random.getrandbits(1) << 63 for _ in range(64)])
    regions = tuple(bytearray(random.choice([8, 16, 24, 100])) for _ in range(9))
    return _native.Machine(code, zones, workspace, 0, bank, regions, (len,) * 9, 0)


@pytest.mark.parametrize("batch", range(EFFORT))
def test_no_code_or_bank_makes_the_machine_leave_its_memory(batch):
    random, workspace = Random(batch), array("Q", bytes(WORKSPACE_BYTES))
    records = b"".join(record(0, bytes(size)) for size in [0, 9, 65_000, *range(LANES)])
    for _ in range(5000):
        loop = NativeLoop(48)
        loop.set_rule(0, Rule(frozenset({0}), {0: Exit(1, 0)}, Runner(hostile_machine(random, workspace))))
        with suppress(IndexError):  # There is no such escape.
            loop.process(0, records)


def machine(code, *, workspace_bytes=WORKSPACE_BYTES, bank_words=1):
    return _native.Machine(
        array("Q", code), b"", zeroed(workspace_bytes // 8), 1, zeroed(bank_words), (), (), 0
    )


@pytest.mark.parametrize("opcode", [Opcode.JUMP_EQUAL, Opcode.JUMP_TO, 200])
def test_code_that_loops_for_ever_or_means_nothing_drops_the_packet(opcode):
    assert machine([opcode]).process(1, b"frame", 0)[0] == NO_PORT


@pytest.mark.parametrize("sizes", [{"bank_words": 3}, {"workspace_bytes": WORKSPACE_BYTES - 8}])
def test_buffers_of_the_wrong_size_are_refused(sizes):
    with pytest.raises(ValueError, match="must"):
        machine([Opcode.END], **sizes)


def test_only_whole_records_have_starts():
    random = Random(0)
    for _ in range(2000):
        records = bytes(random.choices([0, 0, 0, 1, 5], k=random.randrange(40)))
        sizes = [4 + len(packet) for tag, packet in split_records(records) if tag != NO_TAG]
        assert list(record_starts(records)) == list(accumulate([0, *sizes]))[:-1]
