"""Code for the tables that fan out.

The machine makes one packet in a run. Where a row has several calls, the run saves every variable and takes
the first. The caller then runs the machine again for each copy that waits. Such a run restores what the
latest table saved, and goes on from there with its next call. So nothing before the table happens twice.

The forks' memory region begins with the number of waiting copies. Native code reads only that number, and
clears it for each new packet. Then come the number that wait at each table, and each table's saved variables.
"""

from tasuki.emulator.engine.bytecode import PORT, ZERO, Label, Opcode
from tasuki.emulator.engine.codegen.statements import BoundBuffer, Statements

FORKS = BoundBuffer("forks", "")
_WAITING = 0


class ForkEmitter:
    """`words` is the size of the region, once all the code is emitted."""

    def __init__(self, out: Statements, table_count: int) -> None:
        self._out, self._code = out, out.code
        self._resumptions = [Label() for _ in range(table_count)]
        self._emitted_count = 0
        self.words = 1 + table_count if table_count else 0

    def resume_if_waiting(self) -> None:
        """Emit the start of the program, which jumps to a table if a copy waits there."""
        if not self._resumptions:
            return
        code, new_packet = self._code, Label()
        waiting = self._load(code.variables(), _WAITING)
        code.jump(new_packet, Opcode.JUMP_EQUAL, waiting, ZERO)
        self._store(code.emit(Opcode.SUBTRACT, waiting, waiting, code.constant(1)), _WAITING)
        for number in reversed(range(len(self._resumptions))):
            code.jump(self._resumptions[number], Opcode.JUMP_UNEQUAL, self._load(waiting, 1 + number), ZERO)
        code.place(new_packet)
        for number in range(len(self._resumptions)):
            self._store(ZERO, 1 + number)

    def choose_call(self, first_address: int, call_count: int, call_words: int) -> int:
        """Emit a fork, given the slots that say where a row's calls are. Returns that of this copy's call."""
        code, number, chosen = self._code, self._emitted_count, Label()
        self._emitted_count += 1
        end, calls_left, scratch = code.variables(), code.variables(), code.variables()
        one, size = code.constant(1), code.constant(call_words)
        # A variable that has no slot yet belongs to later code, and is still 0.
        saved_count, region = calls_left - PORT, self._out.region(FORKS)
        code.emit(Opcode.ADD, end, first_address, code.emit(Opcode.MULTIPLY, end, call_count, size))
        code.move(calls_left, call_count)
        code.jump(chosen, Opcode.JUMP_EQUAL, calls_left, one)
        code.emit(Opcode.ADD, scratch, self._load(scratch, _WAITING), calls_left)
        self._store(code.emit(Opcode.SUBTRACT, scratch, scratch, one), _WAITING)
        code.emit(Opcode.SAVE, saved_count, code.constant(self.words), region)
        code.jump(chosen)

        code.place(self._resumptions[number])
        code.emit(Opcode.RESTORE, saved_count, code.constant(self.words), region)
        self._load(calls_left, 1 + number)
        self.words += saved_count

        code.place(chosen)
        self._store(code.emit(Opcode.SUBTRACT, scratch, calls_left, one), 1 + number)
        return code.emit(Opcode.SUBTRACT, scratch, end, code.emit(Opcode.MULTIPLY, scratch, calls_left, size))

    def _load(self, slot: int, word: int) -> int:
        return self._code.emit(Opcode.LOAD, slot, self._code.constant(word), self._out.region(FORKS))

    def _store(self, slot: int, word: int) -> None:
        self._code.emit(Opcode.STORE, slot, self._code.constant(word), self._out.region(FORKS))
