"""Which cells of a counter or a register a message is about, and their values."""

from finsy.proto import p4d, p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4runtime.pipeline import ArrayInfo
from tasuki.p4runtime.values import invalid

_CellMessage = p4r.CounterEntry | p4r.RegisterEntry | p4r.MeterEntry

MOST_FILLED_CELLS = 1 << 16
"""The largest array that a write with no index may fill with a value other than 0.

Any array may be cleared.
"""


def read_index(array: ArrayInfo, message: _CellMessage) -> int | None:
    """Return None for a message about every cell."""
    if not message.HasField("index"):
        return None
    index = message.index.index
    if index < 0:
        raise invalid("An index cannot be negative.")
    if index >= array.size:
        raise GRPCError(Status.OUT_OF_RANGE, f"{array.name!r} has {array.size} cells.")
    return index


def cells_to_read(array: ArrayInfo, message: _CellMessage) -> range:
    index = read_index(array, message)
    return range(array.size) if index is None else range(index, index + 1)


def cells_to_write(array: ArrayInfo, index: int | None, *, is_zero: bool) -> range | None:
    """Return None where the whole array is cleared, which needs no list of its cells."""
    if index is not None:
        return range(index, index + 1)
    if not is_zero and array.size > MOST_FILLED_CELLS:
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"One update may fill {MOST_FILLED_CELLS} cells.")
    return None if is_zero else range(array.size)


def read_count(data: p4r.CounterData) -> tuple[int, int]:
    if data.packet_count < 0 or data.byte_count < 0:
        raise invalid("A count cannot be negative.")
    return data.packet_count, data.byte_count


def write_count(count: tuple[int, int], into: p4r.CounterData) -> None:
    """Counts wrap where P4Runtime's signed numbers end."""
    into.SetInParent()
    into.packet_count, into.byte_count = (number % (1 << 63) for number in count)


def read_value(register: ArrayInfo, data: p4d.P4Data) -> int:
    """Return a cell's bits, as an unsigned number."""
    cell, kind = register.cell, data.WhichOneof("data")
    if kind != cell.kind and (kind, cell.kind) != ("bitstring", "enum_value"):
        raise invalid(f"A cell of {register.name!r} is a P4Data's `{cell.kind}`.")
    given = getattr(data, kind or "")
    if isinstance(given, bool):
        return int(given)
    if isinstance(given, str):
        if given not in cell.names or cell.names.index(given) >> register.bits:
            raise invalid(f"The type of {register.name!r} has no such member.")
        return cell.names.index(given)
    number = int.from_bytes(given, signed=bool(cell.signed_bits))
    lowest = -(1 << (register.bits - 1)) if cell.signed_bits else 0
    if not given or not lowest <= number < lowest + (1 << register.bits):
        raise GRPCError(Status.OUT_OF_RANGE, f"A cell of {register.name!r} has {register.bits} bits.")
    return number % (1 << register.bits)


def write_value(register: ArrayInfo, value: int) -> p4d.P4Data:
    return register.cell.write([value])
