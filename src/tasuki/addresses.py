"""Addresses are written HOST:PORT, with an IPv6 host in brackets or bare."""

from tasuki.errors import InputError


def host_and_port(address: str, what: str = "The address") -> tuple[str, int]:
    """`what` begins the error's sentence."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and len(port) <= 5 and 0 < int(port) < 1 << 16):
        raise InputError(f"{what} {address!r} is not HOST:PORT.")
    return host.strip("[]"), int(port)
