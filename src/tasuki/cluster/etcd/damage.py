"""Looks for proof that an etcd member's files are damaged.

That etcd keeps crashing proves nothing: its port may be taken, or its disk full. So we read the files. What a
kill or a power loss leaves behind never counts as damage, and damage that we miss only makes the store wait.

The database is a bbolt file: two headers with checksums, of which the later is in force, and a tree of pages
that each begin with their own number.
"""

import errno
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from tasuki.cluster.etcd.wal import LogPosition, committed_position, is_log_damaged

_PAGE = struct.Struct("<QHHI")  # its number, its kind, how many elements it has, how many more pages it takes
_HEADER = struct.Struct("<16x16xQ16xQQQ")  # the root page, the number of pages, the transaction, the checksum
_BRANCH_ELEMENT = struct.Struct("<8xQ")  # a page
_LEAF_ELEMENT = struct.Struct("<IIII")  # whether it is a bucket, where its key is, the sizes of key and value
_BRANCH, _LEAF = 1, 2
_PAGE_SIZES_BYTES = (4 << 10, 16 << 10, 64 << 10)
_FNV_BASIS, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3


def database_file(data: Path) -> Path:
    return data / "member" / "snap" / "db"


def committed_before_damage(data: Path) -> LogPosition | None:
    """Return the last entry that a damaged member knew to be committed, or None if no damage is found."""
    try:
        return committed_position(data) if is_damaged(data) else None
    except (IndexError, KeyError, OSError):
        return None


def is_damaged(data: Path) -> bool:
    """Say whether the files of a member that is not running, and has run before, are surely damaged."""
    try:
        with database_file(data).open("rb") as database:
            return not _is_database_whole(database) or is_log_damaged(data)
    except struct.error:  # A page is cut short.
        return True
    except OSError as error:
        return error.errno == errno.EIO


def restore_length(data: Path) -> bool:
    """Give a database back the unused pages that were cut off its end. Returns whether there were any.

    etcd runs without those pages, and holds the right keys. But it sends the whole file to a member that
    lags, and fails at that for ever. Its member must not be running.
    """
    with suppress(OSError, struct.error), database_file(data).open("r+b") as database:
        if (header := _header_in_force(database)) is None:
            return False
        page_bytes, _, pages = header
        if (size_bytes := database.seek(0, 2)) >= pages * page_bytes:
            return False
        database.truncate(size_bytes + -size_bytes % page_bytes)  # etcd reads zeros there in any case.
        if _is_database_whole(database):
            database.truncate(pages * page_bytes)
            return True
    return False


def _is_database_whole(database: BinaryIO) -> bool:
    if (header := _header_in_force(database)) is None:
        return False
    page_bytes, root, _ = header
    to_visit, visited = [root], set()
    while to_visit:
        number = to_visit.pop()
        children = None if number in visited else _children(database, number, page_bytes)
        if children is None:
            return False
        visited.add(number)
        to_visit += children
    # In place of a database that is gone, etcd makes one that has nothing in it, and then crashes.
    database.seek(root * page_bytes)
    _, _, buckets, _ = _PAGE.unpack(database.read(_PAGE.size))
    return bool(buckets)


def _header_in_force(database: BinaryIO) -> tuple[int, int, int] | None:
    """Return the size of a page, the root's number and the count of pages, or None if no header is whole."""
    whole = []
    for at in (0, *_PAGE_SIZES_BYTES):
        database.seek(at)
        header = database.read(_HEADER.size).ljust(_HEADER.size, b"\0")
        root, pages, transaction, checksum = _HEADER.unpack(header)
        if _fnv(header[_PAGE.size : -8]) == checksum:
            page_bytes = int.from_bytes(header[24:28], "little")
            if at in (0, page_bytes):
                whole.append((transaction, page_bytes, root, pages))
    return max(whole)[1:] if whole else None


def _children(database: BinaryIO, number: int, page_bytes: int) -> list[int] | None:
    """List the pages to which a page points. Returns None if it is not the page that it should be."""
    size_bytes = database.seek(0, 2)
    if number * page_bytes >= size_bytes:
        return None
    database.seek(number * page_bytes)
    page = database.read(page_bytes)
    own_number, kind, elements, more_pages = _PAGE.unpack_from(page)
    if own_number != number or kind not in (_BRANCH, _LEAF):
        return None
    if (number + 1 + more_pages) * page_bytes > size_bytes:
        return None
    page += database.read(more_pages * page_bytes)
    children: list[int] = []
    for at in range(_PAGE.size, _PAGE.size + elements * _LEAF_ELEMENT.size, _LEAF_ELEMENT.size):
        if kind == _BRANCH:
            children += _BRANCH_ELEMENT.unpack_from(page, at)
            continue
        is_bucket, key_offset, key_bytes, _ = _LEAF_ELEMENT.unpack_from(page, at)
        value_at = at + key_offset + key_bytes
        # A small bucket lies within its parent's page, and has no root.
        if is_bucket and (bucket_root := int.from_bytes(page[value_at : value_at + 8], "little")):
            children.append(bucket_root)
    return children


def _fnv(content: bytes) -> int:
    checksum = _FNV_BASIS
    for byte in content:
        checksum = (checksum ^ byte) * _FNV_PRIME % (1 << 64)
    return checksum
