"""A version's source program, and the source's names for objects that the compilers have renamed."""

import re
from collections import Counter
from dataclasses import replace

from tasuki import p4
from tasuki.control.leading.leader import Leader
from tasuki.rollout import Deployment, State, version_key
from tasuki.split import Split, ValueOnCut, names_of_array_users, stable_names, tables_left_out

_REPLICATION = {
    p4.MULTICAST_GROUPS: "multicast groups",
    p4.INGRESS_SESSIONS: "ingress clone sessions",
    p4.EGRESS_SESSIONS: "egress clone sessions",
}
_WORD = re.compile(r"[\w.$]+")
_OUR_PREFIX = re.compile(r"^tasuki[._]")


async def document_of(leader: Leader, state: State, deployment: Deployment, number: int) -> bytes | None:
    """Return the document that was submitted as a version, or None if it is too old to be kept."""
    version = state.versions.get(version_key(deployment.id, number))
    return await leader.blobs.get(version.document) if version else None


def sessions_left_out(split: Split) -> set[str]:
    """Name what the source must be loaded without, to be as it really runs."""
    held = {table for segment in split.segments for table in segment.tables}
    return {p4.INGRESS_SESSIONS, p4.EGRESS_SESSIONS, *tables_left_out(split.warnings)} - held


class SourceNames:
    """Maps compiled names to the source's.

    Only tables that the source declares count as tables. Statements between tables are named by their line.
    """

    def __init__(self, program: p4.Program) -> None:
        tables = program.tables()
        self.tables = [name for name, table in tables.items() if p4.signature_of(table, program).is_declared]
        self.in_segments = stable_names(program) | names_of_array_users(program)
        self._declared = frozenset(self.tables)
        self._labels = dict(_REPLICATION)
        uses: Counter[str] = Counter()
        place = "at the start"
        for name, table in tables.items():
            if name in self._declared:
                place = f"after {name}"
            elif not p4.is_added(name):
                label = table.source or f"statements {place}"
                uses[label] += 1
                self._labels[name] = label if uses[label] == 1 else f"{label} ({uses[label]})"
            elif not table.keys:
                self._labels[name] = "(the switch)"
        for name, stable_name in self.in_segments.items():
            self._labels[stable_name] = self.of(name)

    def is_table(self, name: str) -> bool:
        return name in self._declared

    def of(self, name: str) -> str:
        """Return what to call a node or a field, of the program or of a segment."""
        if name in self._declared:
            return name
        return self._labels.get(name) or _OUR_PREFIX.sub("", name.removeprefix("scalars."))

    def in_text(self, text: str) -> str:
        return _WORD.sub(lambda word: self.of(word[0]), text)

    def renamed(self, split: Split) -> Split:
        """Return a split to show to people. Its segments list only declared tables, and their shards."""
        segments = []
        for segment in split.segments:
            tables = tuple(name for name in segment.tables if self.is_table(split.sharding.whole_name(name)))
            registers = tuple(replace(each, name=self.of(each.name)) for each in segment.registers)
            carried = tuple(map(self._value, segment.carried))
            segments.append(replace(segment, tables=tables, registers=registers, carried=carried))
        return replace(split, segments=tuple(segments))

    def _value(self, value: ValueOnCut) -> ValueOnCut:
        writers = tuple(dict.fromkeys(map(self.of, value.writers)))
        readers = tuple(dict.fromkeys(map(self.of, value.readers)))
        return replace(value, name=self.in_text(value.name), writers=writers, readers=readers)
