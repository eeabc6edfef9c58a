"""The commands for registers, meters, value sets and CRCs. Each is the method of the same name."""

import math
from typing import Any

from tasuki import p4
from tasuki.errors import InputError
from tasuki.inputs.commands.handles import decimal
from tasuki.inputs.commands.tables import TableCommands
from tasuki.p4.faults import full_name, read_number, shown
from tasuki.p4.settings import CrcEntry

_MICROSECONDS = 1_000_000


class ExternCommands:
    def __init__(self, program: p4.Program, document: bytes, tables: TableCommands) -> None:
        self._program, self._declared, self._tables = program, p4.load_externs(document), tables
        self._registers = {name: each for name, each in program.arrays.items() if each.kind == "register"}
        self._cells: dict[str, dict[int | None, str]] = {}
        self._rates: dict[str, dict[int | None, dict[str, int]]] = {}
        self._members: dict[str, dict[int, None]] = {}
        self._crcs: dict[str, CrcEntry] = {}

    def written(self) -> dict[str, Any]:
        return {
            "register_entries": [
                {"register": name, "index": index, "value": value}
                for name, cells in self._cells.items()
                for index, value in cells.items()
            ],
            "meter_entries": [
                {"meter": name, "index": index, "config": config}
                for name, rates in self._rates.items()
                for index, config in rates.items()
            ],
            "value_set_entries": [
                {"value_set": name, "members": [self._member(name, value) for value in values]}
                for name, values in self._members.items()
            ],
            "crc_entries": list(self._crcs.values()),
        }

    def reset_registers(self) -> None:
        for name in self._registers:
            if not p4.is_added(name):
                self.register_reset(name)

    def register_write(self, register: str, index: str, value: str) -> None:
        found = self._registers[full_name(register, self._registers, "register")]
        cell = hex(read_number(value, found.bits))
        self._cells.setdefault(found.name, {})[_index(index, found.size)] = cell

    def register_reset(self, register: str) -> None:
        """The register stays named, or else an edit would keep the presets that it has."""
        self._cells[full_name(register, self._registers, "register")] = {None: "0x0"}

    def meter_set_rates(self, meter: str, index: str, committed: str, peak: str) -> None:
        """The index of a direct meter is the handle of a row."""
        found = self._declared.meters[full_name(meter, self._declared.meters, "meter")]
        if found.is_direct:
            self._tables.row(found.binding or "", index).keys["meter_config"] = _config(committed, peak)
        else:
            self._rates.setdefault(found.name, {})[_index(index, found.size)] = _config(committed, peak)

    def meter_array_set_rates(self, meter: str, committed: str, peak: str) -> None:
        found = self._declared.meters[full_name(meter, self._declared.meters, "meter")]
        if found.is_direct:
            self._tables.give_all_rows_rates(found.binding or "", _config(committed, peak))
        else:
            self._rates[found.name] = {None: _config(committed, peak)}

    def pvs_add(self, value_set: str, value: str) -> None:
        members, number = self._value_in(value_set, value)
        members[number] = None

    def pvs_remove(self, value_set: str, value: str) -> None:
        members, number = self._value_in(value_set, value)
        members.pop(number, None)

    def pvs_clear(self, value_set: str) -> None:
        self._members[full_name(value_set, self._declared.value_sets, "value set")] = {}

    def _value_in(self, value_set: str, value: str) -> tuple[dict[int, None], int]:
        name = full_name(value_set, self._declared.value_sets, "value set")
        bits = sum(self._declared.key_widths(name, self._program))
        return self._members.setdefault(name, {}), read_number(value, bits)

    def _member(self, value_set: str, joined: int) -> list[str]:
        """Cut a number into one value for each key of the select, the first key's being its top bits."""
        values = []
        for bits in reversed(self._declared.key_widths(value_set, self._program)):
            joined, value = divmod(joined, 1 << bits)
            values.append(hex(value))
        return values[::-1]

    def set_crc32_parameters(
        self,
        calculation: str,
        polynomial: str,
        initial_remainder: str,
        final_xor_value: str,
        reflect_data: str,
        reflect_remainder: str,
    ) -> None:
        reflections = (_flag(reflect_data), _flag(reflect_remainder))
        entry = CrcEntry(calculation, polynomial, initial_remainder, final_xor_value, *reflections)
        self._declared.crc_for(entry)
        self._crcs[calculation] = entry

    set_crc16_parameters = set_crc32_parameters


def _index(word: str, size: int) -> int:
    if (index := decimal(word)) >= size:
        raise InputError(f"there are {size} cells, and none with index {index}")
    return index


def _flag(word: str) -> bool:
    return word.lower() == "true" if word.lower() in ("true", "false") else bool(read_number(word, 32))


def _config(committed: str, peak: str) -> dict[str, int]:
    (cir, cburst), (pir, pburst) = _rate_and_burst(committed), _rate_and_burst(peak)
    if pir < cir:
        raise InputError("the second rate cannot be less than the first")
    return {"cir": cir, "cburst": cburst, "pir": pir, "pburst": pburst}


def _rate_and_burst(word: str) -> tuple[int, int]:
    """simple_switch counts a rate in each microsecond, and Tasuki in whole units a second."""
    rate, _, burst = word.partition(":")
    try:
        each_second = float(rate) * _MICROSECONDS
    except ValueError:
        each_second = math.nan
    if not 0 <= each_second < math.inf or not burst:
        raise InputError(f"{shown(word)} is not RATE:BURST")
    if each_second and not round(each_second):
        raise InputError(f"the rate {rate} is less than one a second, which is the least")
    return round(each_second), decimal(burst)
