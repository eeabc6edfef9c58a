"""What is known while a program is drawn: its fields and their domains, its arrays, and what is unread."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.p4 import Field
from tasuki.workload.programs import headers
from tasuki.workload.programs.control import AppliedRows, Block, Branch

NOTHING = p4.Action("NoAction")

_WIDTHS = (1, 2, 3, 4, 6, 8, 8, 10, 12, 14, 16, 16, 24, 32)
_DOMAIN_SIZE = 3
_MOST_ROWS = 12
_LARGEST_TCAM_BITS = 7 * 44 * 2048
_RECENT = 6

Keys = Mapping[Field, p4.MatchKind]


class ProgramDraft:
    """`context` may be read anywhere. `results` are the present module's, and `unread` lack a reader."""

    def __init__(self, ports: tuple[int, ...], random: Random) -> None:
        self.ports = ports
        self.random = random
        self.metadata_bits = dict(headers.PARSED_BITS)
        self.domains = headers.header_domains(ports)
        self.arrays: dict[str, p4.Array] = {}
        self.context: list[Field] = []
        self.results: list[Field] = []
        self.unread: list[Field] = []
        self._serial = 0

    def name(self, stem: str) -> str:
        self._serial += 1
        return f"{stem}_{self._serial}"

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def bits(self, field: Field) -> int:
        if field.header == p4.STANDARD_METADATA:
            return p4.DROP_PORT.bit_length()
        return {**headers.LAYOUTS, headers.META: self.metadata_bits}[field.header][field.name]

    def declare(self, name: str, bits: int) -> Field:
        """A field of metadata. A field that is declared again, as temporaries are, stays as it is."""
        field = Field(headers.META, name)
        if name not in self.metadata_bits:
            self.metadata_bits[name] = bits
            values = range(1 << bits)
            self.domains[field] = tuple(self.random.sample(values, min(len(values), _DOMAIN_SIZE)))
        return field

    def result(self, stem: str, bits: int | None = None) -> Field:
        field = self.declare(self.name(stem), bits or self.random.choice(_WIDTHS))
        self.results.append(field)
        self.unread.append(field)
        return field

    def temporary(self, bits: int) -> Field:
        """Returns one of the few temporaries that a whole program reuses."""
        return self.declare(f"tmp{bits}_{self.random.randrange(2)}", bits)

    def operand(self) -> Field:
        """Something computed earlier, most often by the present module."""
        if self.unread and self.chance(0.45):
            return self.unread.pop(0)
        if self.results and self.chance(0.3):
            return self.random.choice(self.results)
        return self.random.choice(self.context[-_RECENT:] if self.chance(0.7) else self.context)

    def array(self, stem: str, kind: p4.ArrayKind, size: int, bits: int = 0) -> str:
        array = p4.Array(self.name(stem), kind, size, bits)
        self.arrays[array.name] = array
        return array.name

    def setter(self, name: str, *targets: Field, also: Sequence[p4.Statement] = ()) -> p4.Action:
        """An action with a parameter for each target."""
        parameters = tuple(p4.Parameter(target.name, self.bits(target)) for target in targets)
        body = (p4.Assign(target, p4.Param(index)) for index, target in enumerate(targets))
        return p4.Action(name, parameters, (*body, *also))

    def step(self, stem: str, *body: p4.Statement) -> AppliedRows:
        """Statements in an apply block, which p4c wraps in a table with no key."""
        name = self.name(stem)
        return AppliedRows(
            p4.Table(name, (), (p4.Action(name, (), body),), p4.Call(name), None, const_default=True)
        )

    def branch(self, condition: p4.Expression, then: Block, otherwise: Block = ()) -> Branch:
        return Branch(self.name("node"), condition, then, otherwise)

    def table(self, stem: str, keys: Keys, *actions: p4.Action, **arms: Block) -> AppliedRows:
        """With drawn rows, which take the given actions. A miss does nothing."""
        name = self.name(stem)
        table = p4.Table(
            name,
            tuple(p4.Key(str(field), field, kind) for field, kind in keys.items()),
            (*actions, NOTHING),
            p4.Call(NOTHING.name),
            None,
            direct_counter=f"{name}_stats" if self.chance(0.3) else None,
        )
        table = self.sized(table, 64 << int(self.random.triangular(0, 11, 2)))
        return AppliedRows(table, self.rows(table), arms)

    def sized(self, table: p4.Table, wanted: int) -> p4.Table:
        """A TCAM is small, so nobody asks for many wide ternary entries."""
        if any(key.kind != "exact" for key in table.keys):
            wanted = min(wanted, 4096, _LARGEST_TCAM_BITS // sum(self.bits(key.field) for key in table.keys))
        return replace(table, max_size=wanted)

    def rows(self, table: p4.Table) -> tuple[p4.Entry, ...]:
        actions = [action for action in table.actions if action.parameters]
        drawn = {}
        for number in range(_MOST_ROWS):
            match = tuple(self._match(key) for key in table.keys)
            call = self._call(self.random.choice(actions))
            drawn[match] = p4.Entry(match, (call,), number + 1 if table.has_priorities else 0)
        return tuple(drawn.values())

    def _match(self, key: p4.Key) -> p4.Match:
        bits, value = self.bits(key.field), self.random.choice(self.domains[key.field])
        ones = (1 << bits) - 1
        match key.kind:
            case "exact":
                return p4.Masked(value, ones)
            case "range":
                return p4.Range(value, min(ones, value + self.random.choice((0, 10, 1000))))
            case "lpm":
                mask = ones & -1 << self.random.choice((0, bits // 4, bits // 2))
            case "ternary":
                mask = self.random.choice((0, 0, ones))
        return p4.Masked(value & mask, mask)

    def _call(self, action: p4.Action) -> p4.Call:
        arguments = [self.random.getrandbits(parameter.bits) for parameter in action.parameters]
        for statement in action.body:
            match statement:
                case p4.Assign(target, p4.Param(index)) if target in self.domains:
                    arguments[index] = self.random.choice(self.domains[target])
        return p4.Call(action.name, tuple(arguments))
