"""Names the sites at which p4c's JSON has a constant that may be a member of an enum with values.

The JSON has only a member's number. A *site* has the same name in two versions of a program, wherever its
line has moved. So if a site has another number after an edit, its member may have been renumbered.
"""

import re
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator

import msgspec

from tasuki.p4.types.shape import ProgramShape
from tasuki.values.digests import digest

NumbersBySite = tuple[tuple[str, tuple[str, ...]], ...]
"""Numbers in hexadecimal, by a digest of their site."""

_DOTTED_NAME = re.compile(r"(?<![\w.\]])[A-Za-z_]\w*\.(\w+)\b(?![.(\[])")
_BARE_NAME = re.compile(r"(?<![\w.])[A-Za-z_]\w*(?![\w.(\[<])")
_CAST = re.compile(r"\(bit<\d+>\)")
_COMPARISON = re.compile(r"(?<![\w.\]])([\w.\[\]]+) *[=!]= *([\w.\[\]]+) *(?=$|[)?]|&&|\|\|)")


def may_name_a_const(quote: str) -> bool:
    return _BARE_NAME.search(quote) is not None


def const_compared_with(name: str, quote: str) -> str:
    """Return the bare name that a quote compares a field or a parameter with, if it compares it just once."""
    own = name.rpartition(".")[2]
    others = [
        other
        for sides in _COMPARISON.findall(_CAST.sub("", quote))
        for one, other in (sides, sides[::-1])
        if one.rpartition(".")[2] == own
    ]
    return others[0] if len(others) == 1 and others[0].isidentifier() else ""


def may_name_a_member(quote: str, fields: Container[str]) -> bool:
    """p4c quotes only the first line of a statement, and the rest may have anything."""
    return quote.endswith(" ...") or any(name not in fields for name in _DOTTED_NAME.findall(quote))


def by_site(constants: Iterable[tuple[str, int]], bits: int) -> NumbersBySite:
    found = defaultdict[str, set[str]](set)
    for site, number in constants:
        found[digest(site.encode())[:8]].add(f"{number % (1 << bits):x}")
    return tuple((site, tuple(sorted(each))) for site, each in sorted(found.items()))


def changed_numbers(before: NumbersBySite, after: NumbersBySite) -> Iterator[str]:
    """Yield the old and the new numbers of each site that has both gained and lost some."""
    new_sites = dict(after)
    for site, one in before:
        if (other := new_sites.get(site)) and not ({*one} <= {*other} or {*other} <= {*one}):
            yield from (*one, *other)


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
