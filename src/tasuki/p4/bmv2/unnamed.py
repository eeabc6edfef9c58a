"""Names the direct counters and the action profiles that a source leaves unnamed.

p4c calls each such counter `counter`, and numbers such profiles in order, so its names move when an edit adds
a table. Counts and members are stored by name. So **an unnamed extern is named after its table**, unless its
deployment had it before Tasuki 0.7.0: a document's `kept_names` then has the name that it was stored under.
"""

import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

from tasuki.p4.bmv2 import schema
from tasuki.p4.faults import ErrorContext, decode

_COUNTER, _PROFILE = "counter", "action_profile"
_NUMBERED_PROFILE = re.compile(rf"{_PROFILE}(_\d+)?")

KeptNames = Mapping[str, str]
"""By the name that an unnamed extern would get today, the name that it keeps."""


def name_direct_counters(counters: Sequence[schema.ArrayJson]) -> None:
    """Rename in place. Counters that share a name are told apart by their tables too."""
    uses = Counter(each.name for each in counters)
    for each in counters:
        if each.is_direct and (each.name == _COUNTER or uses[each.name] > 1):
            each.name = each.kept_name or f"{each.binding}.{each.name}"


def profile_name(name: str, tables: Sequence[str]) -> str:
    """Name a profile, given p4c's name for it and the tables that use it."""
    return f"{tables[0]}.{_PROFILE}" if len(tables) == 1 and _NUMBERED_PROFILE.fullmatch(name) else name


def names_of_p4c(program: bytes) -> dict[str, str]:
    """Return the `KeptNames` of a program that Tasuki 0.6.0 has stored."""
    document = _decoded(program)
    unnamed = {name: str(extern["name"]) for name, extern in _unnamed_externs(document)}
    has_several = [each["name"] for each in document.get("counter_arrays", ())].count(_COUNTER) > 1
    return {name: own for name, own in unnamed.items() if not (has_several and own == _COUNTER)}


def with_kept_names(program: bytes, kept: KeptNames) -> bytes:
    if not kept:
        return program
    for name, extern in _unnamed_externs(document := _decoded(program)):
        if name in kept:
            extern["kept_name"] = kept[name]
    return msgspec.json.encode(document)


class _NamedPart(msgspec.Struct):
    name: str
    action_profile: str | None = None


class _PipelineNames(msgspec.Struct):
    tables: list[_NamedPart] = []
    action_profiles: list[_NamedPart] = []


class _Shape(msgspec.Struct):
    pipelines: list[_PipelineNames] = []
    counter_arrays: list[_NamedPart] = []


def _decoded(program: bytes) -> dict[str, Any]:
    with ErrorContext("program"):
        decode(program, _Shape)
        return decode(program, dict[str, Any])


def _unnamed_externs(document: Mapping[str, Any]) -> Iterable[tuple[str, dict[str, Any]]]:
    for counter in document.get("counter_arrays", ()):
        if counter.get("is_direct") and counter["name"] == _COUNTER:
            yield f"{counter.get('binding')}.{_COUNTER}", counter
    for pipeline in document.get("pipelines", ()):
        users: dict[str | None, list[str]] = {}
        for table in pipeline.get("tables", ()):
            users.setdefault(table.get("action_profile"), []).append(table["name"])
        for profile in pipeline.get("action_profiles", ()):
            if (name := profile_name(profile["name"], users.get(profile["name"], ()))) != profile["name"]:
                yield name, profile
