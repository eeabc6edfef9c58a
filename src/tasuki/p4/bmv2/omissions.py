"""Finds the features that a program uses and Tasuki ignores, so that its author can be warned.

A `Program` has no trace of these things, so this reads p4c's JSON itself.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from msgspec import Raw, Struct

from tasuki.p4.bmv2.pipelines import source_line
from tasuki.p4.bmv2.schema import SourceInfo
from tasuki.p4.faults import Document, decode, shown
from tasuki.p4.hashes import CUSTOM_CRCS
from tasuki.p4.settings import read_settings

OmissionKind = Literal["hash_parameters", "hash_key", "log_messages"]


@dataclass(frozen=True, slots=True)
class Omission:
    """One use of something unsupported. `source` is its file and line, where p4c has noted them."""

    kind: OmissionKind
    name: str
    source: str

    def __str__(self) -> str:
        return f"{shown(self.name)} ({self.source})" if self.source else shown(self.name)


class _Part(Struct):
    """A calculation, an action profile or a primitive."""

    name: str = ""
    source_info: SourceInfo | None = None
    op: str = ""
    algo: str = ""
    selector: "_Part | None" = None


class _ActionOutline(Struct):
    """An action or a deparser."""

    primitives: list[_Part] = []


class _ParserStep(Struct):
    """A step that calls a primitive has that call as its only parameter."""

    op: str = ""
    parameters: list[Raw] = []


class _StateOutline(Struct):
    parser_ops: list[_ParserStep] = []


class _ParserOutline(Struct):
    parse_states: list[_StateOutline] = []


class _PipelineOutline(Struct):
    action_profiles: list[_Part] = []


class _ProgramOutline(Struct):
    parsers: list[_ParserOutline] = []
    actions: list[_ActionOutline] = []
    deparsers: list[_ActionOutline] = []
    pipelines: list[_PipelineOutline] = []
    calculations: list[_Part] = []


def find_omissions(document: Document, entries: Document | None = None) -> tuple[Omission, ...]:
    """Return each use once, although p4c repeats an action for every table that has it."""
    program, found = decode(document, _ProgramOutline), []
    hashes = [
        *program.calculations,
        *(each for pipeline in program.pipelines for each in pipeline.action_profiles),
    ]
    configurable = [each for each in hashes if (each.selector or each).algo in CUSTOM_CRCS]
    given = read_settings(entries).crcs if configurable else {}
    for each in configurable:
        if each.name not in given:
            found.append(Omission("hash_parameters", each.name, source_line(each.source_info)))
    for each in hashes:
        if (each.selector or each).algo == "toeplitz":
            found.append(Omission("hash_key", each.name, source_line(each.source_info)))
    for each in _primitives(program):
        if each.op == "log_msg":
            found.append(Omission("log_messages", each.op, source_line(each.source_info)))
    return tuple(dict.fromkeys(found))


def _primitives(program: _ProgramOutline) -> Iterator[_Part]:
    for state in (state for parser in program.parsers for state in parser.parse_states):
        for step in state.parser_ops:
            if step.op == "primitive":
                yield from (decode(bytes(call), _Part) for call in step.parameters)
    for block in (*program.actions, *program.deparsers):
        yield from block.primitives
