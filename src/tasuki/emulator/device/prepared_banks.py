"""Banks that a switch has parsed and checked ahead of the change that adds them. No packet meets them."""

from dataclasses import replace
from typing import NamedTuple

from tasuki.emulator.device.tables import DeviceTables, HeldBank
from tasuki.wire.p4runtime.externs import BankKey, NodeChange


class _Prepared(NamedTuple):
    bank: HeldBank
    fits_beside: frozenset[BankKey]


class PreparedBanks:
    """Those of one pipeline. Each is kept until a change adds or removes it."""

    def __init__(self) -> None:
        self._banks: dict[BankKey, _Prepared] = {}

    def keep(self, keys: frozenset[BankKey], checked: DeviceTables) -> None:
        """Keep these banks of some tables that have passed the switch's checks."""
        for key in keys:
            self._banks[key] = _Prepared(checked.banks[key], frozenset(checked.banks))

    def put_into(self, tables: DeviceTables, change: NodeChange) -> tuple[DeviceTables, NodeChange]:
        """Return the tables with the prepared banks that a change adds, and what is left of the change.

        A bank is checked again if its segment is to have another that it was not checked beside.
        """
        coming = (tables.banks.keys() - change.remove_banks) | change.add_banks.keys()
        ready, left = {}, dict(change.add_banks)
        for key in change.remove_banks:
            self._banks.pop(key, None)
        for key in self._banks.keys() & change.add_banks.keys():
            bank, fits_beside = self._banks.pop(key)
            if all(other.segment != key.segment for other in coming - fits_beside):
                ready[key] = bank
                del left[key]
            else:
                left[key] = bank.entries
        return replace(tables, banks={**tables.banks, **ready}), replace(change, add_banks=left)
