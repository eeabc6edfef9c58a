"""P4Runtime's byte strings, and its commonest error."""

from grpclib.const import Status
from grpclib.exceptions import GRPCError


def invalid(message: str) -> GRPCError:
    return GRPCError(Status.INVALID_ARGUMENT, message)


def to_bytes(number: int) -> bytes:
    """Write a number in the canonical form: as short as can be, but not empty."""
    return number.to_bytes((number.bit_length() + 7) // 8 or 1)


def to_number(value: bytes, bits: int, what: str) -> int:
    """Read a byte string, which may have any number of leading zeros. `what` names it in the error."""
    number = int.from_bytes(value)
    if not value or number >> bits:
        raise invalid(f"{what} needs a value of at most {bits} bits.")
    return number
