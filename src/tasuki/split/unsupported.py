"""Warns of whatever a program asks for and will not get."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason
from tasuki.split.result import Split

_MOST_NAMED = 8

_EFFECTS: dict[p4.OmissionKind, str] = {
    "meter_rates": "These meters are not in `meter_entries`, so every packet is green",
    "direct_meters": "Direct meters cannot be given rates, so every packet is green",
    "digests": "Digests are not sent to a controller",
    "idle_timeouts": "Entries of these tables never time out",
    "queue_depths": "Queue depths and delays always read 0",
    "value_sets": "These value sets are not in `value_set_entries`, so they match nothing",
    "hash_parameters": "These hashes keep simple_switch's default parameters, which cannot be changed",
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
