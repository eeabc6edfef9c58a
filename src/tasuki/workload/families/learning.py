"""Fills a program's tables with entries that its flows hit, by watching the flows go through it.

Where a flow misses, it may get a row of its own. No row may match a key that an earlier flow missed with, so
no later flow changes an earlier flow's path, and one pass is enough.

Flows reach the port that their demand names because of how the programs name their parameters. `port` is the
flow's port, `dst` an address at that port's site, and `_SITE_IDENTIFIERS` differ from site to site. A table
that sets one of these matches on another, so flows that share its row share their site.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from random import Random

from tasuki import p4
from tasuki.workload.programs import ExpectedFlow, headers

_SITE_IDENTIFIERS = ("next_hop", "pool", "backend")
_IDENTIFIERS_PER_SITE = 8
_ADDRESS_BITS = 32
_HIGHEST_PRIORITY = 1000
_SHARE_OF_WILDCARDS = 0.4

_Key = tuple[int, ...]


def learn_entries(
    program: p4.Program,
    flows: Sequence[ExpectedFlow],
    *,
    seed: int,
    salts: Mapping[str, int],
    hit_rate: float,
) -> p4.Entries:
    """The same arguments give the same entries. Another salt gives that table other rows.

    Only the last flow may be denied.
    """
    learner = _Learner(program, seed, salts, hit_rate)
    for flow in flows:
        learner.learn(flow, may_deny=flow is flows[-1])
    return learner.entries


def resalted(salts: Mapping[str, int], program: p4.Program, random: Random) -> dict[str, int]:
    """Salts for an edit of entries: a few tables anywhere in the program get new rows."""
    keyed = [name for name, table in program.tables().items() if table.keys]
    return {**salts, **{name: random.getrandbits(32) for name in random.sample(keyed, random.randint(1, 4))}}


def _denies(action: p4.Action) -> bool:
    return action.name.endswith("deny") or p4.Drop() in action.body


def _matches(row: p4.Entry, key: _Key) -> bool:
    return all(match.matches(value) for match, value in zip(row.match, key, strict=True))


class _Learner(p4.Interpreter):
    def __init__(self, program: p4.Program, seed: int, salts: Mapping[str, int], hit_rate: float) -> None:
        self._held: dict[str, p4.TableEntries] = {}
        super().__init__(program, p4.Entries(self._held))
        self._seed, self._salts, self._hit_rate = seed, salts, hit_rate
        self._missed: dict[str, set[_Key]] = defaultdict(set)
        self._to_port, self._may_deny = 0, False

    def learn(self, flow: ExpectedFlow, *, may_deny: bool) -> None:
        self._to_port, self._may_deny = flow.to_port, may_deny
        self.process(*flow.packet)

    def look_up(self, table: p4.Table, key: _Key) -> p4.Entry | None:
        found = super().look_up(table, key)
        if found or not table.keys or key in self._missed[table.name]:
            return found
        random = Random(f"{self._seed} {self._salts.get(table.name)} {table.name} {key}")
        if not self._wants_row(table, key, random):
            self._missed[table.name].add(key)
            return None
        rows = self.entries.of(table.name).rows
        row = self._draw_row(table, key, _HIGHEST_PRIORITY - len(rows), random)
        self._held[table.name] = p4.TableEntries(
            p4.by_precedence([*rows, row], priorities=table.has_priorities)
        )
        return row

    def _wants_row(self, table: p4.Table, key: _Key, random: Random) -> bool:
        """Always where a miss drops, and never for an address of 0, which is how an absent header reads."""
        if table.default and _denies(table.action(table.default.action)):
            return True
        for part, value in zip(table.keys, key, strict=True):
            is_address = (
                part.field.header in ("ipv4", "ipv6") and self.program.bits(part.field) >= _ADDRESS_BITS
            )
            if is_address and not value:
                return False
        has_room_for_two_banks = 2 * len(self.entries.of(table.name).rows) + 2 <= table.max_size
        return has_room_for_two_banks and random.random() < self._hit_rate

    def _draw_row(self, table: p4.Table, key: _Key, priority: int, random: Random) -> p4.Entry:
        calls, parts = (self._draw_call(table, random),), list(zip(table.keys, key, strict=True))
        priority = priority if table.has_priorities else 0
        wide = p4.Entry(tuple(self._around(part, value, random) for part, value in parts), calls, priority)
        if not any(_matches(wide, missed) for missed in self._missed[table.name]):
            return wide
        return p4.Entry(tuple(self._exactly(part, value) for part, value in parts), calls, priority)

    def _exactly(self, key: p4.Key, value: int) -> p4.Match:
        ones = (1 << self.program.bits(key.field)) - 1
        return p4.Range(value, value) if key.kind == "range" else p4.Masked(value, ones)

    def _around(self, key: p4.Key, value: int, random: Random) -> p4.Match:
        """A match for this value and others. A prefix is never shorter than a site's."""
        bits = self.program.bits(key.field)
        ones = (1 << bits) - 1
        if key.kind == "lpm":
            mask = ones & -1 << bits // 4
            return p4.Masked(value & mask, mask)
        if key.kind == "exact" or random.random() > _SHARE_OF_WILDCARDS:
            return self._exactly(key, value)
        return p4.Range(value, min(ones, value + 1000)) if key.kind == "range" else p4.Masked(0, 0)

    def _draw_call(self, table: p4.Table, random: Random) -> p4.Call:
        on_miss = table.default.action if table.default else None
        others = [action for action in table.actions if action.name != on_miss] or table.actions
        action = random.choice([action for action in others if self._may_deny or not _denies(action)])
        return p4.Call(action.name, tuple(self._draw_argument(p, random) for p in action.parameters))

    def _draw_argument(self, parameter: p4.Parameter, random: Random) -> int:
        if parameter.name == "port":
            return self._to_port
        if parameter.name == "dst":
            version = "ipv4" if parameter.bits == _ADDRESS_BITS else "ipv6"
            return headers.address(version, self._to_port, host=random.getrandbits(16))
        if parameter.name in _SITE_IDENTIFIERS:
            return self._to_port * _IDENTIFIERS_PER_SITE + random.randrange(_IDENTIFIERS_PER_SITE)
        return random.getrandbits(parameter.bits)
