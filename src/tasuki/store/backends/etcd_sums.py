"""A checksum beside each of our keys in etcd, whose database has none.

The sum of KEY covers that key and its value. It is stored as KEY and a zero byte, in the same transaction, so
it comes next in every scan and goes with every deletion. One changed bit in a pair therefore shows on that
member alone, with no vote: a value that is changed does not match, and a key that is changed or gone leaves
its sum behind.

A key that was last written without its sum, by an earlier version or by hand, neither passes nor fails.
"""

import zlib
from collections.abc import Sequence
from typing import Any

PREFIX = b"tasuki/"
_SUM_SUFFIX = b"\0"


def sum_pair(key: bytes, value: bytes) -> tuple[bytes, bytes]:
    """Return the key and the value of a pair's checksum."""
    return key + _SUM_SUFFIX, zlib.crc32(value, zlib.crc32(key)).to_bytes(4)


def is_sum(key: bytes) -> bool:
    return key.endswith(_SUM_SUFFIX)


def after(key: bytes) -> bytes:
    """Return the least bound that lies beyond both a key and its sum, given either."""
    return key.removesuffix(_SUM_SUFFIX) + b"\1"


def whole_pairs(page: Any) -> Sequence[Any]:
    """Return a reply's pairs, without the last if the reply's limit may have cut it off from its sum."""
    is_parted = page.more and len(page.kvs) > 1 and not is_sum(page.kvs[-1].key)
    pairs: Sequence[Any] = page.kvs[:-1] if is_parted else page.kvs
    return pairs


def failing(pairs: Sequence[Any], *, keys_only: bool = False) -> set[bytes]:
    """Return the keys that these pairs show to be damaged or gone."""
    by_key = {pair.key: pair for pair in pairs}
    found = set()
    for checksum in pairs:
        if not is_sum(checksum.key):
            continue
        key = checksum.key.removesuffix(_SUM_SUFFIX)
        if (pair := by_key.get(key)) is None:
            found.add(key)
            continue
        is_covered = not keys_only and pair.mod_revision <= checksum.mod_revision
        if is_covered and sum_pair(key, pair.value)[1] != checksum.value:
            found.add(key)
    return found


def without_sums(pairs: Sequence[Any]) -> list[Any]:
    """Return our pairs that have no sum yet."""
    keys = {pair.key for pair in pairs}
    ours = [pair for pair in pairs if pair.key.startswith(PREFIX) and not is_sum(pair.key)]
    return [pair for pair in ours if pair.key + _SUM_SUFFIX not in keys]
