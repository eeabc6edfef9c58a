"""Describes a linked program to a P4Runtime client."""

from finsy.proto import p4i

from tasuki import p4
from tasuki.entries import Schema
from tasuki.p4runtime.p4info import derive_p4info


def p4info_of(linked: p4.Program) -> p4i.P4Info:
    """Only tables are described. State is read by frames, and meters stay green, as in the segments."""
    derived = derive_p4info(linked, Schema.of(linked, {}), p4.ProgramExterns())
    return p4i.P4Info(pkg_info=derived.pkg_info, tables=derived.tables, actions=derived.actions)
