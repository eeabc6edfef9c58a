"""The two tables that stand for each of a tenant's tables which has rows to write or to count.

    find   (the tenant's keys, replica, revision) ─▶ which call, which counter, and whether that is a hit
    call   (which call) ─▶ the tenant's action

So one `find` holds the rows of several versions and revisions side by side, and each packet meets those of
one. A default action is a row that matches everything and is no hit. A group is a run of calls, of which
`find` picks one by the selector's hash. `rows.py` makes the rows.
"""

from dataclasses import dataclass

from tasuki import p4
from tasuki.entries.groups import most_stock_members
from tasuki.stock import base
from tasuki.stock.memory import MemoryRegion

NO_CALL, NO_CELL = 0, (1 << base.NUMBER_BITS) - 1
"""Without a call, the program's own default action runs."""

ROWS_IN_A_STEP = 100
"""Of one P4Runtime write. While they are cut short, that many rows are on the switch twice."""
REPLICAS = 2
"""A table has room for that many full replicas, as the old and the new version of an edit are."""
_SPARE_ROWS = 256
_PARAMETERS = (
    *(p4.Parameter(name, base.NUMBER_BITS) for name in ("call", "choices", "cell")),
    p4.Parameter("hit", 1),
)
_CALL, _CHOICES, _CELL, _HIT = map(p4.Param, range(len(_PARAMETERS)))


def is_fixed(table: p4.Table) -> bool:
    """Say whether nothing could be written or counted in a table, so that it is linked as it is."""
    return (
        table.const_default and bool(table.const_entries or not table.keys) and table.direct_counter is None
    )


def most_rows(table: p4.Table) -> int:
    """Return one replica's room: for a full table, and for a write that replaces all its rows."""
    return 2 * max(table.max_size if table.keys else 0, len(table.const_entries)) + _SPARE_ROWS


def most_calls(table: p4.Table) -> int:
    """Return one replica's room, as `most_rows` does."""
    return most_rows(table) + (2 * most_stock_members(table.max_size) if table.selector else 0)


@dataclass(frozen=True, slots=True)
class LinkedTable:
    """`source` is the segment's table, `name` that of its `find`, and `counts` its direct counter."""

    name: str
    source: p4.Table
    key_bits: tuple[int, ...]
    counts: MemoryRegion | None

    @property
    def calls_name(self) -> str:
        return f"{self.name}$call"

    def found(
        self, call: int = NO_CALL, choices: int = 0, cell: int = NO_CELL, *, hit: bool = False
    ) -> p4.Call:
        return p4.Call(f"{self.name}$found", (call, choices, cell, int(hit)))

    def finding(self, renamed: p4.Table, amount: p4.Expression) -> p4.Table:
        """Return `find`, given the table with its fields renamed, and what a packet adds to a counter."""
        body: list[p4.Statement] = [p4.Assign(base.HIT, _HIT), p4.Assign(base.CALL, _CALL)]
        if renamed.selector:
            body.append(p4.If(_CHOICES, (p4.Hash(base.CALL, _CALL, renamed.selector, _CHOICES),)))
        if self.counts:
            body += self.counts.add(_CELL, amount)
        if renamed.direct_meter:
            body.append(p4.If(_HIT, (p4.Assign(renamed.direct_meter.target, p4.Const(0)),)))
        keys = (
            *(
                p4.Key(f"key_{number}", key.field, "range" if key.kind == "range" else "ternary", key.mask)
                for number, key in enumerate(renamed.keys)
            ),
            p4.Key("replica", base.REPLICA, "exact"),
            p4.Key("revision", base.REVISION, "range"),
        )
        action = p4.Action(self.found().action, _PARAMETERS, tuple(body))
        return p4.Table(
            self.name,
            keys,
            (action,),
            self.found(),
            self.calls_name,
            REPLICAS * most_rows(self.source) + ROWS_IN_A_STEP,
            const_default=True,
        )

    def calling(self, renamed: p4.Table, following: str | p4.ByAction) -> p4.Table:
        keys = (p4.Key("call", base.CALL, "exact"),)
        return p4.Table(
            self.calls_name,
            keys,
            renamed.actions,
            renamed.default,
            following,
            REPLICAS * most_calls(self.source),
            const_default=True,
        )
