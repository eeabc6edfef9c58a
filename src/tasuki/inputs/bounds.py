"""Bounds each part of a deployment that is sent, before any part is parsed.

All of a deployment but its rows ends up in the leader, whose one thread serves every tenant.
"""

from collections.abc import Mapping

import msgspec

from tasuki.errors import InputError
from tasuki.p4.limits import MAX_DOCUMENT_BYTES

LARGEST_SERVICE_BYTES = 8 << 20
"""The limit on all but the program and entries: room for demand between every two of 300 ports."""


def require_bounded(body: bytes, keys: Mapping[str, msgspec.Raw]) -> None:
    """Raise if a part of a document is too large. A large file's rows have been taken out of it already."""
    program, entries = (memoryview(keys.get(key, b"")) for key in ("program", "entries"))
    if len(program) > MAX_DOCUMENT_BYTES:
        raise InputError(
            f"A deployment's program may have {MAX_DOCUMENT_BYTES >> 20} MiB as it is sent. "
            "Leave out any indentation, as `tasuki apply` does."
        )
    are_commands = bytes(entries[:1]) == b'"'  # They are checked once they have been turned into entries.
    if len(entries) > MAX_DOCUMENT_BYTES and not are_commands:
        raise InputError(
            f"Beside `table_entries`, a deployment's entries may have {MAX_DOCUMENT_BYTES >> 20} MiB."
        )
    keys_bytes = sum(len(key) + len(value) for key, value in keys.items())
    if len(body) - keys_bytes > MAX_DOCUMENT_BYTES:
        raise InputError(
            f"A deployment may have {MAX_DOCUMENT_BYTES >> 20} MiB of white space between its keys."
        )
    if keys_bytes - len(program) - len(entries) > LARGEST_SERVICE_BYTES:
        raise InputError(
            f"Beside its program and entries, a deployment may have {LARGEST_SERVICE_BYTES >> 20} MiB."
        )
