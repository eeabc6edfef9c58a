"""Who may run packets on a register's cells, and how the cells move. `forwarding/terms.py` says why."""

from tasuki.forwarding.machine.custody.copies import NewCells, RegisterCopies, TrackedCells
from tasuki.forwarding.machine.custody.core import Custody
from tasuki.forwarding.machine.custody.log import NO_LOG, WriteAheadLog

__all__ = ["NO_LOG", "Custody", "NewCells", "RegisterCopies", "TrackedCells", "WriteAheadLog"]
