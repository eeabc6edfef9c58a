"""Names the sites at which p4c's JSON has a constant that may be a member of an enum with values.

The JSON has only a member's number. A *site* has the same name in two versions of a program, wherever its
line has moved. So if a site has another number after an edit, its member may have been renumbered.
"""

import re
from collections import defaultdict
from collections.abc import Container

import msgspec

from tasuki.p4.types.shape import ProgramShape

_DOTTED_NAME = re.compile(r"(?<![\w.\]])[A-Za-z_]\w*\.(\w+)\b(?![.(\[])")


def may_name_a_member(quote: str, fields: Container[str]) -> bool:
    """p4c quotes only the first line of a statement, and the rest may have anything."""
    return quote.endswith(" ...") or any(name not in fields for name in _DOTTED_NAME.findall(quote))


def guards_of_statements(raw: ProgramShape) -> dict[int, str]:
    """Say what leads to each action that p4c has made of statements outside actions, by its id."""
    leading_to, guards = defaultdict[str | None, list[str]](list), dict[int, str]()
    for pipeline in raw.pipelines:
        for test in pipeline.conditionals:
            expression = msgspec.json.encode(test.expression).decode()
            leading_to[test.true_next].append(f"if {expression}")
            leading_to[test.false_next].append(f"unless {expression}")
        for table in (each for each in pipeline.tables if not each.name.startswith("tbl_")):
            for outcome, following in table.next_tables.items():
                leading_to[following].append(f"{table.name} {outcome}")
        for table in (each for each in pipeline.tables if each.name.startswith("tbl_")):
            guards |= dict.fromkeys(table.action_ids or (), " ".join(sorted(leading_to[table.name])))
    return guards
