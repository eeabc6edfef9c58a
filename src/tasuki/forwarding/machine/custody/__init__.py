"""Who may run packets on a register's cells, and how the cells move. `forwarding/terms.py` says why."""

from tasuki.forwarding.machine.custody.copies import Cells, Copies, NewCells
from tasuki.forwarding.machine.custody.core import Custody
from tasuki.forwarding.machine.custody.log import NO_LOG, Log

__all__ = ["NO_LOG", "Cells", "Copies", "Custody", "Log", "NewCells"]
