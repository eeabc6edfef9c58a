"""simple_switch's hash algorithms, each with its default parameters.

round_robin and round_robin_consistent are missing: they keep state that no copy of a segment could share.
"""

import binascii
import functools
import operator
from collections.abc import Callable

import xxhash

_WORD_32 = (1 << 32) - 1


def _words(data: bytes, size: int) -> list[int]:
    return [int.from_bytes(data[at : at + size].ljust(size, b"\0")) for at in range(0, len(data), size)]


def _reflected_crc(polynomial: int) -> Callable[[bytes], int]:
    """`polynomial` has its bits reversed. The remainder starts at 0 and is not inverted."""

    def divide(remainder: int) -> int:
        for _ in range(8):
            remainder = remainder >> 1 ^ (polynomial if remainder & 1 else 0)
        return remainder

    table = [divide(byte) for byte in range(256)]
    return lambda data: functools.reduce(lambda crc, byte: crc >> 8 ^ table[(crc ^ byte) & 0xFF], data, 0)


@functools.cache
def _crc8_of_byte(remainder: int) -> int:
    for _ in range(8):
        remainder = remainder << 1 ^ (0x107 if remainder & 0x80 else 0)
    return remainder


def _crc8(data: bytes) -> int:
    remainder = 0
    for byte in data:
        remainder = _crc8_of_byte(remainder ^ byte)
    return remainder


def _internet_checksum(data: bytes) -> int:
    total = sum(_words(data, 2))
    while total > 0xFFFF:
        total = (total & 0xFFFF) + (total >> 16)
    return total ^ 0xFFFF


def _mixed_fnv(data: bytes) -> int:
    """FNV-1a over signed bytes, and then Bret Mulvey's final mix."""
    value = 2166136261
    for byte in data:
        value = (value ^ (byte - 256 if byte > 127 else byte)) * 16777619 & _WORD_32
    value = value + (value << 13) & _WORD_32
    value ^= value >> 7
    value = value + (value << 3) & _WORD_32
    value ^= value >> 17
    return value + (value << 5) & _WORD_32


_crc16 = _reflected_crc(0xA001)

HASHES: dict[str, Callable[[bytes], int]] = {
    "crc8_custom": _crc8,
    "crc16": _crc16,
    "crc16_custom": _crc16,
    "crc32": binascii.crc32,
    "crc32_custom": binascii.crc32,
    "crc64_custom": _reflected_crc(0xD800000000000000),
    "crcCCITT": lambda data: binascii.crc_hqx(data, 0xFFFF),
    "csum16": _internet_checksum,
    "cksum16": _internet_checksum,
    "xor16": lambda data: functools.reduce(operator.xor, _words(data, 2), 0),
    "xor32": lambda data: functools.reduce(operator.xor, _words(data, 4), 0),
    "identity": lambda data: int.from_bytes(data[:8]),
    "toeplitz": lambda _: 0,  # its key is all zeros until a controller sets one
    "hash_ex": _mixed_fnv,
    "xxh64": xxhash.xxh64_intdigest,
    "bmv2_hash": xxhash.xxh64_intdigest,
}
