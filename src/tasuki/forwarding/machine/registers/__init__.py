"""Who may run packets on a register's cells, and how the cells move. `forwarding/terms.py` says why."""

from tasuki.forwarding.machine.registers.copies import NewCells, RegisterCopies, TrackedCells
from tasuki.forwarding.machine.registers.core import NodeRegisters
from tasuki.forwarding.machine.registers.log import NO_LOG, WriteAheadLog

__all__ = ["NO_LOG", "NewCells", "NodeRegisters", "RegisterCopies", "TrackedCells", "WriteAheadLog"]
