"""Finds what a program asks for and will not get, so that its author can be told.

A `Program` has no trace of these things, so this reads p4c's JSON itself.
"""

from collections.abc import Container, Iterator
from dataclasses import dataclass
from typing import Literal

from msgspec import Raw, Struct

from tasuki.p4.bmv2.pipelines import source_line
from tasuki.p4.bmv2.schema import SourceInfo
from tasuki.p4.faults import Document, decode, shown
from tasuki.p4.settings import read_settings

OmissionKind = Literal[
    "meter_rates", "direct_meters", "digests", "idle_timeouts", "queue_depths", "value_sets",
    "hash_parameters", "assertions", "log_messages",
]  # fmt: skip

_QUEUE_FIELDS = ("enq_qdepth", "deq_qdepth", "deq_timedelta")
_CONFIGURABLE_HASHES = frozenset({"crc8_custom", "crc16_custom", "crc32_custom", "crc64_custom", "toeplitz"})
_IDLE_PRIMITIVES: dict[str, OmissionKind] = {
    "assert": "assertions",
    "assume": "assertions",
    "log_msg": "log_messages",
}


@dataclass(frozen=True, slots=True)
class Omission:
    """One use of something unsupported. `source` is its file and line, where p4c has noted them."""

    kind: OmissionKind
    name: str
    source: str

    def __str__(self) -> str:
        return f"{shown(self.name)} ({self.source})" if self.source else shown(self.name)


class _Part(Struct):
    """Any declaration or primitive. Operands stay as text, because they are only searched for a name."""

    name: str = ""
    source_info: SourceInfo | None = None
    op: str = ""
    algo: str = ""
    is_direct: bool = False
    support_timeout: bool = False
    selector: "_Part | None" = None
    parameters: Raw = Raw()
    expression: Raw = Raw()
    key: Raw = Raw()
    input: Raw = Raw()


class _Action(Struct):
    primitives: list[_Part] = []


class _Pipeline(Struct):
    tables: list[_Part] = []
    conditionals: list[_Part] = []
    action_profiles: list[_Part] = []


class _Program(Struct):
    actions: list[_Action] = []
    pipelines: list[_Pipeline] = []
    meter_arrays: list[_Part] = []
    learn_lists: list[_Part] = []
    parse_vsets: list[_Part] = []
    calculations: list[_Part] = []


def find_omissions(document: Document, entries: Document | None = None) -> tuple[Omission, ...]:
    """Return each use once, although p4c repeats an action for every table that has it."""
    settings, found = read_settings(entries), []
    given: dict[OmissionKind, Container[str]] = {
        "meter_rates": set(settings.rated_meters),
        "value_sets": settings.value_sets,
    }
    for kind, name, part in _uses(decode(document, _Program)):
        if name not in given.get(kind, ()):
            found.append(Omission(kind, name, source_line(part.source_info)))
    return tuple(dict.fromkeys(found))


def _uses(program: _Program) -> Iterator[tuple[OmissionKind, str, _Part]]:
    for meter in program.meter_arrays:
        yield "direct_meters" if meter.is_direct else "meter_rates", meter.name, meter
    for digest in program.learn_lists:
        yield "digests", digest.name, digest
    for value_set in program.parse_vsets:
        yield "value_sets", value_set.name, value_set
    for part in _code(program):
        if part.support_timeout:
            yield "idle_timeouts", part.name, part
        if part.op in _IDLE_PRIMITIVES:
            yield _IDLE_PRIMITIVES[part.op], part.op, part
        if (algorithm := (part.selector or part).algo) in _CONFIGURABLE_HASHES:
            yield "hash_parameters", algorithm, part
        operands = b"".join((part.parameters, part.expression, part.key, part.input))
        for field in _QUEUE_FIELDS:
            if _names_standard_field(operands, field):
                yield "queue_depths", field, part


def _code(program: _Program) -> Iterator[_Part]:
    yield from program.calculations
    for action in program.actions:
        yield from action.primitives
    for pipeline in program.pipelines:
        yield from (*pipeline.tables, *pipeline.conditionals, *pipeline.action_profiles)


def _names_standard_field(operands: bytes, field: str) -> bool:
    if field.encode() not in operands:
        return False
    compact = b"".join(operands.split())
    return any(f'["{kind}_metadata","{field}"]'.encode() in compact for kind in ("standard", "queueing"))
