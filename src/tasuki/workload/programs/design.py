"""A whole program, as modules of features between the parts of the skeleton."""

from dataclasses import dataclass
from random import Random

from tasuki import p4
from tasuki.p4 import Field, op, valid
from tasuki.workload.programs import control, features, headers, skeleton
from tasuki.workload.programs.control import Block
from tasuki.workload.programs.draft import ProgramDraft

_MODULE_TABLES = (8, 30)
_SKELETON_TABLES = 14
_MOST_NESTING = 3
_MARKED_AT_ONCE = 3


@dataclass(frozen=True, slots=True)
class Module:
    """`context` is what it may read of the modules before it. Edits leave a `fixed` one alone."""

    block: Block
    context: tuple[Field, ...] = ()
    fixed: bool = False


@dataclass(frozen=True, slots=True)
class Design:
    """All versions share `draft`, which only ever gains fields and arrays."""

    draft: ProgramDraft
    modules: tuple[Module, ...]
    egress: Block
    stateful: bool
    version: int = 1

    @property
    def counter_at(self) -> int | None:
        return skeleton.COUNTER_AT if self.stateful else None

    @property
    def ingress(self) -> Block:
        return tuple(step for module in self.modules for step in module.block)

    def program(self) -> p4.Program:
        steps = control.applies(self.ingress + self.egress)
        used = {array for step in steps for array in p4.arrays(step.table)}
        return p4.Program(
            headers.declare(self.draft.metadata_bits),
            headers.parser(),
            control.lower(self.ingress),
            control.lower(self.egress),
            deparser=tuple(headers.LAYOUTS),
            arrays={name: array for name, array in self.draft.arrays.items() if name in used},
            checksums=headers.checksums(),
        )

    def entries(self) -> p4.Entries:
        steps = (skeleton.signed(step, self.version) for step in control.applies(self.ingress + self.egress))
        return p4.Entries(
            {
                step.table.name: p4.TableEntries(
                    p4.by_precedence(step.rows, priorities=step.table.has_priorities)
                )
                for step in steps
                if step.rows
            }
        )


def draw_design(tables: int, ports: tuple[int, ...], random: Random, *, stateful: bool) -> Design:
    """Draws a design of about `tables` tables."""
    draft = ProgramDraft(ports, random)
    modules = [Module(skeleton.intake(draft), fixed=True)]
    left = tables - _SKELETON_TABLES
    while left > 0:
        wanted = min(left, random.randint(*_MODULE_TABLES))
        modules.append(draw_module(draft, wanted, stateful=stateful))
        left -= _count_tables(modules[-1].block)
    if stateful:
        modules.insert(random.randint(1, len(modules)), Module(skeleton.count_flows(draft), fixed=True))
    modules.append(Module(skeleton.forward(draft), fixed=True))
    return Design(draft, tuple(modules), skeleton.dispatch(draft), stateful)


def draw_module(draft: ProgramDraft, tables: int, *, stateful: bool) -> Module:
    """Draws a module.

    It leaves a result or two to later modules, and shows its unread results in the packet.
    """
    context = tuple(draft.context)
    draft.results, draft.unread = [], []
    block = _draw_block(draft, tables, _MOST_NESTING)
    if stateful and draft.chance(0.3):
        block += features.sketch(draft)
    draft.context += draft.random.sample(draft.results, min(len(draft.results), draft.random.randint(1, 2)))
    for start in range(0, len(draft.unread), _MARKED_AT_ONCE):
        block += (features.mark(draft, draft.unread[start : start + _MARKED_AT_ONCE]),)
    draft.results, draft.unread = [], []
    return Module(block, context)


def _draw_block(draft: ProgramDraft, tables: int, nesting: int) -> Block:
    block: Block = ()
    while (left := tables - _count_tables(block)) > 0:
        if nesting and left > 3 and draft.chance(0.3):
            condition, inside = _draw_condition(draft), draft.random.randint(3, left)
            then = _draw_block(draft, draft.random.randint(1, inside), nesting - 1)
            otherwise = _draw_block(draft, inside - _count_tables(then), nesting - 1)
            block += (draft.branch(condition, then, otherwise),)
        else:
            (feature,) = draft.random.choices(list(features.STATELESS), list(features.STATELESS.values()))
            block += feature(draft)
    return block


def _draw_condition(draft: ProgramDraft) -> p4.Expression:
    parsed = valid(draft.random.choice(("tcp", "udp", "ipv4", "ipv6")))
    if draft.chance(0.3):
        return parsed
    field = draft.operand()
    differs = op("!=", field, draft.random.choice(draft.domains[field]))
    return op("and", differs, parsed) if draft.chance(0.3) else differs


def _count_tables(block: Block) -> int:
    return sum(1 for _ in control.applies(block))
