"""Tells the arguments that `added_params` has filled in from those that were written.

Until a version serves, the values that it gives to added parameters are its own, and nobody's data. The next
version may do without them, or give others. A row is known by its key and its body, so a write that changes
the row makes all its arguments written ones. `written_arguments.py` has the writes that change nothing.
"""

import hashlib
from collections.abc import Iterable, Mapping, Set

from tasuki.entries import items
from tasuki.entries.items import SESSION_SPACES, Space
from tasuki.entries.schema import Schema

Filled = dict[str, set[bytes]]
"""For one space, the fingerprints of the rows in which each parameter was filled in, by `parameter_name`."""


def parameter_name(action: str, parameter: str) -> str:
    return f"{action} {parameter}"


def parameters_of(schema: Schema, space: Space) -> set[str]:
    actions = {} if space in SESSION_SPACES else schema.actions_of(space)
    return {parameter_name(action, each.name) for action, given in actions.items() for each in given}


def filled_in(filled: Mapping[str, Set[bytes]], key: bytes, body: bytes) -> set[str]:
    """Name the parameters of a row whose values nobody wrote."""
    return {name for name, rows in filled.items() if _fingerprint(key, body) in rows}


def note_filled(filled: Filled, names: Set[str], key: bytes, body: bytes) -> None:
    """Note those of the named parameters that a row's actions have."""
    actions = {call.action for call in items.unpack_calls(items.decode_body(body).calls)}
    for name in names:
        if name.rpartition(" ")[0] in actions:
            filled.setdefault(name, set()).add(_fingerprint(key, body))


def forget_filled(filled: Filled, names: Iterable[str], key: bytes, body: bytes) -> None:
    for name in names:
        filled.get(name, set()).discard(_fingerprint(key, body))


def _fingerprint(key: bytes, body: bytes) -> bytes:
    return hashlib.blake2b(key + body, digest_size=8).digest()
