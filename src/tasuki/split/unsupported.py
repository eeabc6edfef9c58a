"""Warns about features that a program uses and Tasuki does not support."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason
from tasuki.split.result import Split

_MOST_NAMED = 8

_EFFECTS: dict[p4.OmissionKind, str] = {
    "hash_parameters": "These hashes are not in `crc_entries`, so they keep their default parameters",
    "assertions": "Assertions are not checked",
    "log_messages": "Messages are not logged",
}


def with_omissions(split: Split, omissions: Iterable[p4.Omission]) -> Split:
    """Add one warning for each kind, which names the places in the source."""
    places = defaultdict(list)
    for omission in omissions:
        places[omission.kind].append(str(omission))
    warnings = list(split.warnings)
    for kind, named in places.items():
        others = f", and {len(named) - _MOST_NAMED} more" if len(named) > _MOST_NAMED else ""
        warnings.append(Reason(kind, f"{_EFFECTS[kind]}: {', '.join(named[:_MOST_NAMED])}{others}."))
    return replace(split, warnings=tuple(warnings))
