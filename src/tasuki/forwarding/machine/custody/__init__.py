"""Who may run packets on a register's cells, and how the cells move. `forwarding/terms.py` says why."""

from tasuki.forwarding.machine.custody.copies import Cells, Copies, NewCells
from tasuki.forwarding.machine.custody.core import Custody

__all__ = ["Cells", "Copies", "Custody", "NewCells"]
