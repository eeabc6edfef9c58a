"""Builds a pipeline from a straight run of glue and guarded tables."""

from collections.abc import Mapping, Sequence
from itertools import count

from msgspec.structs import replace

from tasuki import p4
from tasuki.split.parsing import PREFIX
from tasuki.values.records import Record

Body = tuple[p4.Statement, ...]


class When(Record, frozen=True):
    """Glue behind a conditional."""

    condition: p4.Expression
    then: Body
    otherwise: Body = ()


class ArithmeticStep(Record, frozen=True):
    """A statement that is not glue, and so has a table to itself."""

    statement: p4.Statement


class ApplyTable(Record, frozen=True):
    """Where `guard` holds: `before`, the table, and then the glue for its hit or for its action."""

    table: p4.Table
    guard: p4.Expression
    before: Sequence["Item"] = ()
    on_hit: Body = ()
    on_action: Mapping[str, Body] = {}


class GlueGroup(Record, frozen=True):
    """Glue that shares no table with its neighbours, since a table waits for all that it reads."""

    items: Sequence["Item"]


Item = p4.Statement | When | ArithmeticStep | ApplyTable | GlueGroup


class NodeChain:
    """Names the nodes that it makes by number, from the end of the last pipeline back."""

    def __init__(self) -> None:
        self._numbers = count()
        self._nodes: dict[str, p4.Node] = {}

    def pipeline(self, items: Sequence[Item]) -> p4.ControlFlow:
        self._nodes = {}
        start = self._run(items, None)
        return p4.ControlFlow(start, dict(reversed(self._nodes.items())))

    def _run(self, items: Sequence[Item], following: str | None) -> str | None:
        glue: list[p4.Statement] = []
        for item in reversed(items):
            if not isinstance(item, (When, ArithmeticStep, ApplyTable, GlueGroup)):
                glue.append(item)
                continue
            following, glue = self._table(tuple(reversed(glue)), following), []
            match item:
                case When(condition, then, otherwise):
                    following = self._branch(
                        condition, self._table(then, following), self._table(otherwise, following)
                    )
                case ArithmeticStep(statement):
                    following = self._table((statement,), following, "sum")
                case ApplyTable():
                    following = self._branch(item.guard, self._apply(item, following), following)
                case GlueGroup(members):
                    following = self._run(members, following)
        return self._table(tuple(reversed(glue)), following)

    def _apply(self, apply: ApplyTable, following: str | None) -> str | None:
        onward: str | p4.ByHit | p4.ByAction | None = following
        if apply.on_hit:
            onward = p4.ByHit(self._table(apply.on_hit, following), following)
        elif apply.on_action:
            tables = {body: self._table(body, following) for body in dict.fromkeys(apply.on_action.values())}
            onward = p4.ByAction(
                tuple((name, tables[body]) for name, body in apply.on_action.items()), following
            )
        self._nodes[apply.table.name] = replace(apply.table, next=onward)
        return self._run(apply.before, apply.table.name)

    def _branch(self, condition: p4.Expression, then: str | None, otherwise: str | None) -> str | None:
        if isinstance(condition, p4.Const) and condition.value:
            return then
        name = f"{PREFIX}if_{next(self._numbers)}"
        self._nodes[name] = p4.Conditional(name, condition, then, otherwise)
        return name

    def _table(self, body: Body, following: str | None, kind: str = "glue") -> str | None:
        if not body:
            return following
        name = f"{PREFIX}{kind}_{next(self._numbers)}"
        actions = (p4.Action(name, (), body),)
        self._nodes[name] = p4.Table(
            name, (), actions, p4.Call(name), following, max_size=1, const_default=True
        )
        return name
