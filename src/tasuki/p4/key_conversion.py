"""Converts a row's key for a table whose keys have changed. `entries/following.py` lists the rules."""

from collections.abc import Sequence

from tasuki.p4.entries import Masked, Match, Range
from tasuki.p4.faults import shown
from tasuki.p4.program import PRIORITY_KINDS
from tasuki.p4.signatures import KeySignature

Keys = tuple[KeySignature, ...]
RowKey = tuple[tuple[Match, ...], int]
"""A row's match and its priority."""


class CannotFollowError(Exception):
    """An item has no counterpart in the other version. The message says why."""


def fault_in_match(match: Match, key: KeySignature) -> str | None:
    ones = (1 << key.bits) - 1
    if isinstance(match, Range) != (key.kind == "range"):
        return f"it is matched as {key.kind}"
    if not isinstance(match, Masked):
        return None if 0 <= match.low <= match.high <= ones else f"that is no range of {key.bits} bits"
    if match.value > ones:
        return f"{shown(match.value)} does not fit in {key.bits} bits"
    if not 0 <= match.mask <= ones or match.value & ~match.mask:
        return f"the value has bits outside its mask, or the mask outside {key.bits} bits"
    ignored = ones ^ match.mask
    if (key.kind == "exact" and ignored) or (key.kind == "lpm" and ignored & (ignored + 1)):
        return f"an {key.kind} key cannot have that mask"
    return None


def spellings_of(row: RowKey, old: Keys, new: Keys) -> list[RowKey]:
    """Return a row's converted key, and then its key in an unchanged file if that differs.

    Another row may get the same key.
    """
    if old == new:
        return [row]
    match, priority = row
    by_name = {each.name: (part, each) for part, each in zip(match, old, strict=True)}
    if len(by_name) < len(match) or not new:
        raise CannotFollowError("the table has other keys")
    converted, as_written = [], []
    for each in new:
        part, was = by_name.pop(each.name, (None, each))
        converted.append(_converted(part, was, each))
        is_left_alone = each.kind == was.kind and each.kind in ("ternary", "range") and was.bits < each.bits
        as_written.append(part if part and is_left_alone else converted[-1])
    for part, gone in by_name.values():
        if part != _everything(gone):
            raise CannotFollowError(f"the table has no key {gone.name!r}")
    if not _has_priorities(new):
        return [(tuple(converted), 0)]
    ranked = priority if _has_priorities(old) else _prefix_length(match, old) + 1
    if (converted, ranked) == (as_written, priority):
        return [(tuple(converted), ranked)]
    return [(tuple(converted), ranked), (tuple(as_written), priority)]


def _converted(part: Match | None, old: KeySignature, new: KeySignature) -> Match:
    """Convert one key's match. A key that is new has no `part`."""
    if part is not None and old == new:
        return part
    if part is None or part == _everything(old):
        if new.kind == "exact":
            raise CannotFollowError(f"it has no value for the exact key {new.name!r}")
        return _everything(new)
    if old.mask != new.mask:
        raise CannotFollowError(f"key {new.name!r} has another mask")
    old_ones, new_ones = (1 << old.bits) - 1, (1 << new.bits) - 1
    if isinstance(part, Range) and new.kind != "range" and part.low == part.high:
        part = Masked(part.low, old_ones)
    elif isinstance(part, Masked) and new.kind == "range" and part.mask == old_ones:
        part = Range(part.value, part.value)
    if isinstance(part, Masked):  # A mask that reaches the top bit goes on to the new top bit.
        above = new_ones & ~old_ones if part.mask > old_ones >> 1 else 0
        part = Masked(part.value, (part.mask | above) & new_ones)
    if fault := fault_in_match(part, new):
        raise CannotFollowError(f"key {new.name!r}: {fault}")
    return part


def _everything(key: KeySignature) -> Match:
    return Range(0, (1 << key.bits) - 1) if key.kind == "range" else Masked(0, 0)


def _prefix_length(match: Sequence[Match], keys: Sequence[KeySignature]) -> int:
    parts = zip(match, keys, strict=True)
    return sum(m.mask.bit_count() for m, key in parts if key.kind == "lpm" and isinstance(m, Masked))


def _has_priorities(keys: Keys) -> bool:
    return any(key.kind in PRIORITY_KINDS for key in keys)
