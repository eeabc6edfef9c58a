"""A design's next version: what a tenant might change in an hour."""

from collections.abc import Callable
from dataclasses import replace

from tasuki import p4
from tasuki.workload.programs import control
from tasuki.workload.programs.control import AppliedRows
from tasuki.workload.programs.design import Design, Module, draw_module

_LARGEST_GROWN = 1 << 15


def edit_entries(design: Design) -> Design:
    """New rows in a few tables. Denials stay."""

    def redraw(step: AppliedRows, _: Module) -> AppliedRows:
        denials = (row for row in step.rows if not row.calls[0].arguments)
        return replace(step, rows=(*design.draft.rows(step.table), *denials))

    for _ in range(design.draft.random.randint(1, 4)):
        design = _change_a_table(design, redraw)
    return replace(design, version=design.version + 1)


def edit_tables(design: Design) -> Design:
    """Adds or removes a module, resizes a table, or gives one another key."""
    edits = (_add_module, _remove_module, _resize_table, _add_key)
    (edit,) = design.draft.random.choices(edits, weights=(3, 1, 3, 3))
    edited = edit(design)
    return replace(_add_module(design) if edited == design else edited, version=design.version + 1)


def _add_module(design: Design) -> Design:
    draft, modules = design.draft, design.modules
    position = draft.random.choice(_editable(design))
    draft.context = list(modules[position].context)
    module = draw_module(draft, draft.random.randint(1, 6), stateful=design.stateful)
    return replace(design, modules=(*modules[:position], module, *modules[position:]))


def _remove_module(design: Design) -> Design:
    """Removes a module. What it computed for later modules is 0 from now on."""
    if len(positions := _editable(design)) == 1:
        return design
    position = design.draft.random.choice(positions)
    return replace(design, modules=design.modules[:position] + design.modules[position + 1 :])


def _resize_table(design: Design) -> Design:
    def resize(step: AppliedRows, _: Module) -> AppliedRows:
        size = step.table.max_size
        return replace(
            step, table=design.draft.sized(step.table, 2 * size if size < _LARGEST_GROWN else size // 2)
        )

    return _change_a_table(design, resize)


def _add_key(design: Design) -> Design:
    """Adds a key to a ternary table. The table keeps its rows, which ignore the new key."""

    def widen(step: AppliedRows, module: Module) -> AppliedRows:
        field, table = design.draft.random.choice(module.context), step.table
        if not table.has_priorities or field in {key.field for key in table.keys}:
            return step
        table = replace(table, keys=(*table.keys, p4.Key(str(field), field, "ternary")))
        rows = tuple(replace(row, match=(*row.match, p4.Masked(0, 0))) for row in step.rows)
        return replace(step, table=table, rows=rows)

    return _change_a_table(design, widen)


def _change_a_table(design: Design, change: Callable[[AppliedRows, Module], AppliedRows]) -> Design:
    random, modules = design.draft.random, list(design.modules)
    position = random.choice(_editable(design))
    module = modules[position]
    name = random.choice([step.table.name for step in control.applies(module.block) if step.table.keys])
    block = control.rewrite(
        module.block, lambda step: change(step, module) if step.table.name == name else step
    )
    modules[position] = replace(module, block=block)
    return replace(design, modules=tuple(modules))


def _editable(design: Design) -> list[int]:
    return [position for position, module in enumerate(design.modules) if not module.fixed]
