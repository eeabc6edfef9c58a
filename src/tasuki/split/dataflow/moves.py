"""Rewrites a field that has only been moved about as a choice among the places that it may have come from.

Tunnels copy whole headers in and out, and tags set an EtherType to one of a few constants. Such a field's
history is a long chain of selections, but it ends at a few things that every segment has for free: fields of
the frame, and constants. So a cut needs neither the field's bits nor the chain's conditions. It needs one
fact for each of those sources, and fields that have moved together share their facts.
"""

from tasuki import p4
from tasuki.split.dataflow.terms import Term, Terms, in_order

_MOST_SOURCES = 6

_Sources = dict[Term, Term]
"""Each source but 0, with the fact that the term equals it. At most one holds, and else the term is 0."""


class Moves:
    def __init__(self, terms: Terms) -> None:
        self._terms = terms
        self._sources: dict[Term, _Sources | None] = {terms.false: {}}

    def by_source(self, term: Term, label: str, site: str) -> Term | None:
        """An equal term that selects among sources, if this one only moves them. New facts get that name."""
        if term.kind != "?" or not term.origins or term.choices or term.ones == 1:
            return None
        if (sources := self._sources_of(term)) is None:
            return None
        value = self._terms.false
        for source in in_order(sources):
            if (fact := sources[source]).operands and not fact.label:
                fact.label, fact.site = label, site
            value = self._terms.select(fact, source, value)
        self._sources.setdefault(value, sources)
        return value

    def facts_of(self, moved: Term) -> list[Term]:
        """The facts that say which source a term of `by_source` equals."""
        return [fact for fact in (self._sources[moved] or {}).values() if fact.kind != "const"]

    def _sources_of(self, term: Term) -> _Sources | None:
        known, pending = self._sources, [term]
        while pending:
            if (last := pending[-1]) in known:
                pending.pop()
            elif last.kind != "?":
                known[last] = {last: self._where_present(last)} if _is_free(last) else None
            elif unknown := [arm for arm in last.operands[1:] if arm not in known]:
                pending += unknown
            else:
                known[last] = self._merged(last)
        return known[term]

    def _where_present(self, source: Term) -> Term:
        """A field of an absent header is 0, so the facts about it need not hold without the header."""
        field = (source.operands or (source,))[0].source
        valid = field and p4.valid(field.header)
        return next((fact for fact in source.support if valid and fact.source == valid), self._terms.true)

    def _merged(self, selection: Term) -> _Sources | None:
        fact, *arms = selection.operands
        then, otherwise = (self._sources[arm] for arm in arms)
        if then is None or otherwise is None or len(then | otherwise) > _MOST_SOURCES:
            return None
        terms = self._terms
        return {
            source: terms.select(fact, then.get(source, terms.false), otherwise.get(source, terms.false))
            for source in then | otherwise
        }


def _is_free(term: Term) -> bool:
    """Whether every segment can work the term out from the frame alone, in a step at most."""
    parts = term.operands or (term,)
    return term.portable and all(part.kind in ("parsed", "const") for part in parts)
