"""The Internet checksum (RFC 1071), for the frames that we build ourselves."""


def with_checksum(data: bytes, *, at: int, also: bytes = b"") -> bytes:
    """Fills in the two zero bytes at `at`. `also` is a pseudo-header, which is summed but not sent."""
    # A ones' complement sum of 16-bit words is the whole number modulo 0xFFFF.
    total = int.from_bytes(also + data + bytes(len(data) % 2))
    return data[:at] + (-total % 0xFFFF).to_bytes(2) + data[at + 2 :]
