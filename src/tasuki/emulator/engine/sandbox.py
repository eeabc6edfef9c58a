"""A program that runs outside any switch, on copies of a deployment's registers, to replay packets."""

from collections.abc import Mapping

from tasuki.emulator.engine._native import Machine
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.emulator.engine.bytecode import NO_PORT
from tasuki.emulator.engine.cells import Cells
from tasuki.forwarding.pages import RegisterCopy
from tasuki.p4 import BUCKETS_PREFIX


class Sandbox:
    def __init__(self, machine: Machine, registers: Mapping[str, Cells]) -> None:
        self._machine, self._registers = machine, registers

    def process_copies(self, port: int, frame: bytes, now_us: int) -> list[tuple[int, bytes]]:
        """Runs one pass, and returns the port and the frame of each copy that the program does not drop."""
        results = [self._machine.process(port, frame, now_us)]
        while self._machine.waiting_copies:
            results.append(self._machine.next_copy(frame))
        return [(out_port, out) for out_port, out, _ in results if out_port != NO_PORT]

    def cell(self, register: str, index: int) -> int:
        return self._registers[register][index]


def cells_of(name: str, copy: RegisterCopy) -> Cells:
    cells = (BucketCells if name.startswith(BUCKETS_PREFIX) else Cells)(
        copy.shape.width_bits, copy.shape.size
    )
    for page in copy.pages:
        cells.restore(page)
    cells.preset(copy.presets)
    return cells
