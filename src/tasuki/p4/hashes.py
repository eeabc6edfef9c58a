"""simple_switch's hash algorithms, each with its default parameters.

round_robin and round_robin_consistent are missing: they keep state that no copy of a segment could share.
"""

import binascii
import functools
import operator
from collections.abc import Callable
from dataclasses import dataclass

import xxhash

_WORD_32 = (1 << 32) - 1


def _words(data: bytes, size: int) -> list[int]:
    return [int.from_bytes(data[at : at + size].ljust(size, b"\0")) for at in range(0, len(data), size)]


def reflected(value: int, bits: int) -> int:
    """Return a value with the order of its bits reversed."""
    return int(f"{value:0{bits}b}"[::-1], 2)


@dataclass(frozen=True, slots=True)
class Crc:
    """A cyclic redundancy check of 8, 16, 32 or 64 bits. Its parameters have simple_switch's names."""

    bits: int
    polynomial: int
    initial_remainder: int = 0
    final_xor_value: int = 0
    data_reflected: bool = False
    remainder_reflected: bool = False

    def __call__(self, data: bytes) -> int:
        table, ones = remainders(self.bits, self.polynomial), (1 << self.bits) - 1
        remainder = self.initial_remainder
        for byte in data.translate(_REFLECTED_BYTES) if self.data_reflected else data:
            remainder = table[byte ^ remainder >> self.bits - 8] ^ remainder << 8 & ones
        if self.remainder_reflected:
            remainder = reflected(remainder, self.bits)
        return remainder ^ self.final_xor_value


_REFLECTED_BYTES = bytes(reflected(byte, 8) for byte in range(256))


@functools.lru_cache(maxsize=64)
def remainders(bits: int, polynomial: int) -> tuple[int, ...]:
    """Return what is left of each byte, followed by zeros, once the polynomial has divided it."""
    table = []
    for byte in range(256):
        remainder = byte << bits - 8
        for _ in range(8):
            remainder <<= 1
            if remainder >> bits:
                remainder ^= 1 << bits | polynomial
        table.append(remainder)
    return tuple(table)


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


_CRC_16 = Crc(16, 0x8005, data_reflected=True, remainder_reflected=True)
_CRC_32 = Crc(32, 0x04C11DB7, _WORD_32, _WORD_32, data_reflected=True, remainder_reflected=True)

CUSTOM_CRCS = {
    "crc8_custom": Crc(8, 0x07),
    "crc16_custom": _CRC_16,
    "crc32_custom": _CRC_32,
    "crc64_custom": Crc(64, 0x1B, data_reflected=True, remainder_reflected=True),
}
"""The algorithms that can be given other parameters."""
CRCS = {**CUSTOM_CRCS, "crc16": _CRC_16, "crc32": _CRC_32, "crcCCITT": Crc(16, 0x1021, 0xFFFF)}

HASHES: dict[str, Callable[[bytes], int]] = {
    **CRCS,
    "crc32": binascii.crc32,  # Equal to the generic CRC, and much faster.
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
