"""Parses addresses, which are written HOST:PORT, with an IPv6 host in brackets or bare."""

from tasuki.errors import InputError


def host_and_port(address: str, what: str = "The address", *, may_be_zero: bool = False) -> tuple[str, int]:
    """`what` begins the error's sentence. To a listener, port 0 means any that is free."""
    host, _, port = address.rpartition(":")
    is_number = port.isascii() and port.isdigit() and len(port) <= 5
    if not (host and is_number and (0 if may_be_zero else 1) <= int(port) < 1 << 16):
        raise InputError(f"{what} {address!r} is not HOST:PORT.")
    return host.strip("[]"), int(port)
