"""Refuses the unsupported features that would change a packet, and warns about the others."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.split.result import Split

_MOST_NAMED = 8

_EFFECTS: dict[p4.OmissionKind, str] = {
    "hash_parameters": "These hashes are not in `crc_entries`, so they keep their default parameters",
    "hash_key": "A Toeplitz hash cannot be given its key, and is always 0 without one",
    "log_messages": "Messages are not logged",
}


def with_omissions(
    split: Split, omissions: Iterable[p4.Omission], *, is_deployed: bool = False
) -> Split | Refusal:
    """Add one warning for each kind, which names the places in the source.

    A program that `is_deployed` already is never refused, so it can still be moved and given other entries.
    """
    places = defaultdict(list)
    for omission in omissions:
        places[omission.kind].append(str(omission))
    warnings = list(split.warnings)
    for kind, named in places.items():
        others = f", and {len(named) - _MOST_NAMED} more" if len(named) > _MOST_NAMED else ""
        message = f"{_EFFECTS[kind]}: {', '.join(named[:_MOST_NAMED])}{others}."
        if kind == "hash_key" and not is_deployed:
            return Refusal((Reason("unsupported", message, remedy="Use another hash, such as crc32."),))
        warnings.append(Reason(kind, message))
    return replace(split, warnings=tuple(warnings))
