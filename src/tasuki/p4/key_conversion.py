"""Converts a row's key for a table whose keys have changed. `entries/following.py` lists the rules."""

from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import replace

from tasuki.p4.entries import Masked, Match, Range
from tasuki.p4.faults import shown
from tasuki.p4.program import PRIORITY_KINDS
from tasuki.p4.signatures import KeySignature, TableSignature
from tasuki.p4.types.description import Types, key_holder
from tasuki.p4.types.recoding import Recoding, recoding_between

Keys = tuple[KeySignature, ...]
RowKey = tuple[tuple[Match, ...], int]
"""A row's match and its priority."""


class CannotFollowError(Exception):
    """An item has no counterpart in the other version. The message says why."""


class MeaningLostError(CannotFollowError):
    """An item would mean something else in the other version, whose types differ."""


def recoded(number: int, recoding: Recoding, holder: str) -> int:
    if why := recoding.why_lost(number):
        raise MeaningLostError(f"{holder}: {why}")
    return recoding.new_number(number)


def with_recodings(
    old: TableSignature,
    new: TableSignature,
    types: tuple[Types, Types],
    *,
    keeps_unknown_members: bool = False,
    is_written: bool = False,
) -> tuple[TableSignature, TableSignature]:
    """Pair two versions of a table, so that `spellings_of` converts between the types of their keys."""
    before, forth, back = {key.name: key for key in old.keys}, {}, {}
    for key in (key for key in new.keys if key.name in before):
        holders = key_holder(old.name, key.name), key_holder(new.name, key.name)
        bits = before[key.name].bits, key.bits
        if recoding := recoding_between(
            *types, holders, bits, keeps_unknown_members=keeps_unknown_members, is_written=is_written
        ):
            forth[key.name] = recoding
            back[key.name] = recoding_between(
                types[1], types[0], (holders[1], holders[0]), (bits[1], bits[0]), is_written=is_written
            )
    if not forth:
        return old, new
    return (
        replace(old, keys=tuple(replace(key, recoding=back.get(key.name) or UNSET) for key in old.keys)),
        replace(new, keys=tuple(replace(key, recoding=forth.get(key.name, UNSET)) for key in new.keys)),
    )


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
        as_written.append(part if part and is_left_alone and not each.recoding else converted[-1])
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
    if new.recoding:
        part = _recoded_match(part, new.recoding, old_ones, new_ones, f"key {new.name}")
    if isinstance(part, Masked):  # A mask that reaches the top bit goes on to the new top bit.
        above = new_ones & ~old_ones if part.mask > old_ones >> 1 else 0
        part = Masked(part.value, (part.mask | above) & new_ones)
    if fault := fault_in_match(part, new):
        raise CannotFollowError(f"key {new.name!r}: {fault}")
    return part


def _recoded_match(part: Match, recoding: Recoding, old_ones: int, new_ones: int, holder: str) -> Match:
    """Convert a match's numbers. A match for several follows only if none is a member that changes."""
    if isinstance(part, Masked) and part.mask == old_ones:
        return Masked(recoded(part.value, recoding, holder), part.mask)
    if isinstance(part, Range) and part.low == part.high:
        return Range(*[recoded(part.low, recoding, holder)] * 2)
    if any(map(part.matches, recoding.changed_members)):
        raise MeaningLostError(f"{holder}: it matches several numbers, of an enum that has changed")
    if isinstance(part, Range):
        low, high = (recoded(each, recoding, holder) for each in (part.low, part.high))
        if high - low != part.high - part.low:
            raise MeaningLostError(f"{holder}: its range runs from positive numbers on to negative ones")
        return Range(low, high)
    sign_bit = (min(old_ones, new_ones) + 1) >> 1
    if part.mask < sign_bit and not recoding.retyped:  # A cast leaves the low bits alone.
        return part
    if recoding.signs != (False, False) and part.mask | sign_bit - 1 != old_ones:
        raise MeaningLostError(f"{holder}: its mask has only some of the bits that give a number's sign")
    return Masked(recoded(part.value, recoding, holder), part.mask)


def _everything(key: KeySignature) -> Match:
    return Range(0, (1 << key.bits) - 1) if key.kind == "range" else Masked(0, 0)


def _prefix_length(match: Sequence[Match], keys: Sequence[KeySignature]) -> int:
    parts = zip(match, keys, strict=True)
    return sum(m.mask.bit_count() for m, key in parts if key.kind == "lpm" and isinstance(m, Masked))


def _has_priorities(keys: Keys) -> bool:
    return any(key.kind in PRIORITY_KINDS for key in keys)
