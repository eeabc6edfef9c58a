"""P4Runtime's byte strings, and its commonest error."""

from grpclib.const import Status
from grpclib.exceptions import GRPCError

WITH_LENGTH = 2
"""The wire type of a field that holds a message or a byte string."""


def invalid(message: str) -> GRPCError:
    return GRPCError(Status.INVALID_ARGUMENT, message)


def field_head(number: int, length: int) -> bytes:
    """Encode what comes before a field's content of `length` bytes."""
    return _varint(number << 3 | WITH_LENGTH) + _varint(length)


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def to_bytes(number: int) -> bytes:
    """Write a number in the canonical form: as short as can be, but not empty."""
    return number.to_bytes((number.bit_length() + 7) // 8 or 1)


def to_number(value: bytes, bits: int, what: str) -> int:
    """Read a byte string, which may have any number of leading zeros. `what` names it in the error."""
    number = int.from_bytes(value)
    if not value or number >> bits:
        raise invalid(f"{what} needs a value of at most {bits} bits.")
    return number


def to_signed_bytes(value: int, bits: int) -> bytes:
    """Take a value's bits for two's complement, and write that in as few bytes as it needs."""
    if value >> (bits - 1):
        value -= 1 << bits
    magnitude = ~value if value < 0 else value
    return value.to_bytes(magnitude.bit_length() // 8 + 1, signed=True)
