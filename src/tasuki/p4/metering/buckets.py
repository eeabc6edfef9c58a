"""The table that colours a packet, as the two-rate three-colour marker of RFC 2698 does.

A cell holds the time of its last packet, and each bucket's *debt*: how far it is from full. A register starts
at 0, which is thus a full bucket. Debts are in millionths of the meter's unit, so that microseconds times a
rate pay them off exactly, with no division and no rounding. Times wrap round, so a time from before the
machine booted still gives the right interval.

A direct meter's cells are reused as rows come and go. So each cell also records its row, and a row that finds
another row's debts in its cell starts with full buckets.
"""

from tasuki.p4.entries import ROW_ID_BITS, Call
from tasuki.p4.expressions import Expression, Field, Param, op
from tasuki.p4.metering.rates import (
    BURST_BITS,
    INDEX_BITS,
    MEASURE,
    METER_PREFIX,
    RATE_BITS,
    RATES_PREFIX,
    UNLIMITED,
)
from tasuki.p4.program import Action, Array, FieldType, Key, Parameter, Table
from tasuki.p4.statements import Assign, ReadRegister, Statement, WriteRegister

BUCKETS_PREFIX = f"{METER_PREFIX}_buckets."

_GREEN, _YELLOW, _RED = 0, 1, 2
_MILLION = 1_000_000
TIME_BITS = 48
_DEBT_BITS = BURST_BITS + _MILLION.bit_length()
TIME_POSITION = 2 * _DEBT_BITS
_CELL_BITS = TIME_BITS + TIME_POSITION
OWNER_BITS = 3 * 64 - _CELL_BITS  # This many bits of a row's id fill the rest of the cell's last word.

_MOST_LAG_US = _MILLION
"""A packet may be older than the last by this much. Beyond it the register has moved to another clock."""

_PARAMETERS = (
    Parameter("cir", RATE_BITS),
    Parameter("cburst", BURST_BITS),
    Parameter("pir", RATE_BITS),
    Parameter("pburst", BURST_BITS),
)


def later_by(cell: int, lag_us: int) -> int:
    """Return a cell as it would be on a clock that is `lag_us` ahead of the one that wrote it."""
    last_us = (cell >> 2 * _DEBT_BITS) % (1 << TIME_BITS)
    return cell ^ (last_us ^ (last_us + lag_us) % (1 << TIME_BITS)) << TIME_POSITION if cell else 0


def clock_reading(meter: str) -> Field:
    """Return the field into which a meter reads the clock. See `clocks.py`."""
    return Field(f"{METER_PREFIX}.{meter}", "now_us")


class Buckets:
    """One meter's register and metadata. The table reads `index`, and leaves its verdict in `colour`.

    The index of a direct meter is the id of the row that was hit, and 0 after a miss.
    """

    def __init__(self, meter: Array, *, is_direct: bool) -> None:
        self.meter, self.is_direct = meter, is_direct
        cell_bits = _CELL_BITS + OWNER_BITS * is_direct
        self.register = Array(f"{BUCKETS_PREFIX}{meter.name}", "register", meter.size, cell_bits)
        self.header = f"{METER_PREFIX}.{meter.name}"
        self.fields: dict[str, FieldType] = {}
        self.index = self.field("index", ROW_ID_BITS if is_direct else INDEX_BITS)
        self.colour = self.field("colour", _RED.bit_length())

    def field(self, name: str, bits: int, *, signed: bool = False) -> Field:
        """Add a field to the meter's metadata."""
        self.fields[name] = FieldType(bits, signed)
        return Field(self.header, name)

    def table(self, now_us: Field, units: Expression) -> Table:
        """`units` is what the packet takes from a bucket: its length, or 1."""
        cell = (Parameter("cell", self.meter.size.bit_length()),) if self.is_direct else ()
        measure = Action(MEASURE, (*_PARAMETERS, *cell), self._measure(now_us, units))
        return Table(
            name=f"{RATES_PREFIX}{self.meter.name}",
            keys=(Key("index", self.index, "exact"),),
            actions=(Action(UNLIMITED), measure),
            default=Call(UNLIMITED),
            next=None,
            max_size=self.meter.size,
            const_default=True,
        )

    def _load(self, cell: Field) -> list[Statement]:
        if not self.is_direct:
            return [ReadRegister(cell, self.register.name, self.index)]
        is_its_own = op("==", op(">>", cell, _CELL_BITS), op("&", self.index, (1 << OWNER_BITS) - 1))
        return [
            ReadRegister(cell, self.register.name, Param(len(_PARAMETERS))),
            Assign(cell, op("?", is_its_own, cell, 0)),
        ]

    def _store(self, value: Expression) -> Statement:
        if not self.is_direct:
            return WriteRegister(self.register.name, self.index, value)
        with_owner = op("|", op("<<", self.index, _CELL_BITS), value)
        return WriteRegister(self.register.name, Param(len(_PARAMETERS)), with_owner)

    def _measure(self, clock: Field, units: Expression) -> tuple[Statement, ...]:
        now_us = self.field(clock_reading(self.meter.name).name, TIME_BITS)
        cir, cburst, pir, pburst = map(Param, range(len(_PARAMETERS)))
        cell, last_us = self.field("cell", self.register.bits), self.field("last_us", TIME_BITS)
        elapsed_us = self.field("elapsed_us", TIME_BITS)
        committed, peak = self.field("committed", _DEBT_BITS), self.field("peak", _DEBT_BITS)
        cost = op("*", units, _MILLION)

        def refill(debt: Field, rate: Param, burst: Param) -> list[Statement]:
            depth = op("*", burst, _MILLION)  # The burst may have been lowered since the last packet.
            repaid = op("-", debt, op("*", elapsed_us, rate))
            return [
                Assign(debt, op("?", op(">", debt, depth), depth, debt)),
                Assign(debt, op("usat_cast", repaid, _DEBT_BITS)),
            ]

        def overdraws(debt: Field, burst: Param) -> Expression:
            return op(">", op("+", debt, cost), op("*", burst, _MILLION))

        is_older_than_the_last = op(">=", elapsed_us, (1 << TIME_BITS) - _MOST_LAG_US)
        is_last_ahead = op(">=", elapsed_us, 1 << TIME_BITS - 1)
        yellow_or_green = op("?", overdraws(committed, cburst), _YELLOW, _GREEN)
        debts = op("|", op("<<", committed, _DEBT_BITS), peak)
        return (
            Assign(now_us, clock),
            *self._load(cell),
            Assign(peak, cell),
            Assign(committed, op(">>", cell, _DEBT_BITS)),
            Assign(last_us, op(">>", cell, 2 * _DEBT_BITS)),
            Assign(elapsed_us, op("&", op("-", now_us, last_us), (1 << TIME_BITS) - 1)),
            Assign(last_us, op("?", is_older_than_the_last, last_us, now_us)),
            Assign(elapsed_us, op("?", is_last_ahead, 0, elapsed_us)),
            *refill(committed, cir, cburst),
            *refill(peak, pir, pburst),
            Assign(self.colour, op("?", overdraws(peak, pburst), _RED, yellow_or_green)),
            Assign(peak, op("+", peak, op("?", op("==", self.colour, _RED), 0, cost))),
            Assign(committed, op("+", committed, op("?", op("==", self.colour, _GREEN), cost, 0))),
            self._store(op("|", op("<<", last_us, 2 * _DEBT_BITS), debts)),
        )
