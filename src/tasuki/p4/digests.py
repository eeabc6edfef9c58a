"""Digests, rewritten as one table each at the end of ingress, where simple_switch sends them.

    the program's own ingress, which notes its last `digest` ─▶ that call's fields ─▶ the digest's table

The table has one row while the digest is turned on, whose action runs `Learn`. The row's arguments are the
digest's config, so the config is stored, written and versioned like any entry. A switch keeps what `Learn`
gave it until it is fetched. So nothing travels with the packet, and the table may be on any switch of the
chain.

Only the digests that the entries name are rewritten. The others cost nothing.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Annotated, NamedTuple

import msgspec

from tasuki.errors import UnsupportedError
from tasuki.p4.entries import Call, Entry, Masked, TableEntries
from tasuki.p4.expressions import Const, Field, op
from tasuki.p4.program import (
    ADDED_PREFIX,
    DIGEST_PREFIX,
    Action,
    FieldType,
    Header,
    Key,
    Parameter,
    Program,
    Table,
)
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.p4.statements import Assign, Learn, Statement

_NOTES = f"{ADDED_PREFIX}digests"
_LAST_CALL, _LEFT_INGRESS = Field(_NOTES, "last_call"), Field(_NOTES, "left_ingress")
_SEND, _IGNORE = "send", "ignore"
_PARAMETERS = (
    Parameter("max_timeout_ns", 63),
    Parameter("max_list_size", 31),
    Parameter("ack_timeout_ns", 63),
)

_Nanoseconds = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class DigestConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How digests are gathered into lists, as in P4Runtime. With all 0, each is sent as soon as it comes."""

    max_timeout_ns: _Nanoseconds = 0
    max_list_size: Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)] = 0
    ack_timeout_ns: _Nanoseconds = 0

    @property
    def merges_repeats(self) -> bool:
        """Whether an equal digest may be left out: it could be in the same list, or in the cache."""
        return bool(self.ack_timeout_ns or (self.max_timeout_ns and self.max_list_size != 1))


class DigestEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An entry that turns a digest on.

    A null `config` only names the digest, so that a controller can turn it on.
    """

    digest: str
    config: DigestConfig | None = DigestConfig()


class LearnList(NamedTuple):
    """What one call of `digest` sends, and under which names. Calls with the same type have the same ones."""

    names: Container[str]
    fields: tuple[Field, ...]


def unnamed_digest(widths: Iterable[int]) -> str:
    """Name a digest that has no named type. p4c's own names for it change with unrelated edits."""
    return "_".join(["unnamed", *map(str, widths)])


def digest_table(digest: str) -> str:
    return f"{DIGEST_PREFIX}{digest}"


def digest_row(config: DigestConfig) -> Entry:
    return Entry((Masked(1, 1),), (Call(_SEND, msgspec.structs.astuple(config)),))


def digest_config_in(calls: Sequence[Call]) -> DigestConfig | None:
    return DigestConfig(*calls[0].arguments) if calls[0].action == _SEND else None


def digest_entries(given: Iterable[DigestEntry]) -> dict[str, TableEntries]:
    return {
        digest_table(each.digest): TableEntries((digest_row(each.config),)) for each in given if each.config
    }


def ask_for_digest(number: int) -> Statement:
    """Return what a call becomes. Calls are numbered from 1, and a later one replaces an earlier one."""
    return Assign(_LAST_CALL, Const(number))


def rewrite_digests(program: Program, lists: Sequence[LearnList], named: Iterable[str]) -> Program:
    """Add the tables of the digests that are named. `lists` are in the order of the calls' numbers."""
    editor, ending = PipelineEditor("digests"), None
    notes = {_LAST_CALL.name: FieldType(len(lists).bit_length()), _LEFT_INGRESS.name: FieldType(1)}
    headers = {**program.headers, _NOTES: Header(_NOTES, notes, metadata=True)}
    for digest in named:
        calls = {number: each.fields for number, each in enumerate(lists, 1) if digest in each.names}
        header = headers[digest_table(digest)] = _header_for(digest, calls, program)
        is_wanted, *values = header.all_fields()[:-1]
        table = editor.add(_table(header.name, is_wanted, values, ending))
        ending = editor.branch(is_wanted, table, ending)
        for number, fields in calls.items():
            copying = [Assign(is_wanted, Const(1)), *map(Assign, values, fields)]
            ending = editor.do_if(op("==", _LAST_CALL, number), copying, ending)
    start = editor.embed(program.ingress, lambda statement: [statement], _LEFT_INGRESS, ending)
    return replace(program, headers=headers, ingress=editor.finish(start))


def _header_for(digest: str, calls: Mapping[int, tuple[Field, ...]], program: Program) -> Header:
    """Return the metadata in which a digest is put together: whether it is wanted, and then its values."""
    if any(program.type_of(field).varbit for fields in calls.values() for field in fields):
        raise UnsupportedError(f"digest {digest!r} has a varbit, which is not supported")
    widths, *other_widths = {tuple(map(program.bits, fields)) for fields in calls.values()}
    if other_widths:
        raise UnsupportedError(f"the calls of digest {digest!r} send fields of different widths")
    values = {f"value_{position}": FieldType(bits) for position, bits in enumerate(widths)}
    return Header(digest_table(digest), {"is_wanted": FieldType(1), **values}, metadata=True)


def _table(name: str, is_wanted: Field, values: Sequence[Field], following: str | None) -> Table:
    return Table(
        name=name,
        keys=(Key(is_wanted.name, is_wanted, "exact"),),
        actions=(Action(_IGNORE), Action(_SEND, _PARAMETERS, (Learn(name, tuple(values)),))),
        default=Call(_IGNORE),
        next=following,
        max_size=1,
        const_default=True,
    )
