"""Turns a program into data flow, in which only true dependencies are left. Start at `terms.py`."""

from tasuki.split.dataflow.actions import EXITED
from tasuki.split.dataflow.demand import UseTracker, needed_operands, operand_uses
from tasuki.split.dataflow.lowering import lower
from tasuki.split.dataflow.model import (
    Dataflow,
    FinalChanges,
    Growth,
    HashInput,
    HashTerm,
    TableStep,
    TermUse,
    Unit,
)
from tasuki.split.dataflow.parsed import REMEMBERED
from tasuki.split.dataflow.terms import NO_FACTS, Facts, Term, all_bits, clash, in_order, validity_facts

__all__ = [
    "EXITED",
    "NO_FACTS",
    "REMEMBERED",
    "Dataflow",
    "Facts",
    "FinalChanges",
    "Growth",
    "HashInput",
    "HashTerm",
    "TableStep",
    "Term",
    "TermUse",
    "Unit",
    "UseTracker",
    "all_bits",
    "clash",
    "in_order",
    "lower",
    "needed_operands",
    "operand_uses",
    "validity_facts",
]
