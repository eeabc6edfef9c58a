"""One table with many rows, for each way in which keys are spread in practice or could be in malice."""

from random import Random

from tasuki import p4
from tasuki.p4 import Field, Masked, Range
from tests.support.programs import samples

# A 5-tuple, with a field in front so that some keys straddle two words.
WIDTHS = {"skip": 40, "source": 32, "target": 32, "protocol": 8, "ports": 32}
KEYS = ("source", "target", "protocol", "ports")
KINDS = {
    "exact": ("exact", "exact", "exact", "exact"),
    "lpm": ("lpm",),
    "acl": ("ternary", "ternary", "ternary", "range"),
    "firewall": ("ternary", "ternary", "ternary", "range"),
    "ternary": ("ternary", "ternary", "ternary", "ternary"),
    "range": ("range",),
}


def program_with_a_table(widths: dict[str, int], keys: tuple[p4.Key, ...], size: int) -> p4.Program:
    """The keys are fields of the header `flow`. The action `answer` writes its argument to `samples.OUT`."""
    answer = p4.Action("answer", (p4.Parameter("row", 32),), (p4.Assign(samples.OUT, p4.Param(0)),))
    table = p4.Table("table", keys, (answer,), p4.Call("answer", (0,)), None, max_size=size)
    program = samples.program([table])
    start = p4.ParserState("start", (p4.Extract("h"), p4.Extract("flow")))
    headers = {name: header for name, header in program.headers.items() if header.metadata or name == "h"}
    return p4.Program(
        headers | {"flow": samples.header("flow", **widths)},
        p4.Parser("start", {"start": start}),
        program.ingress,
        program.egress,
        ("h", "flow"),
    )


def full_table(
    kind: str, size: int, random: Random, *, frame_count: int | None = None
) -> tuple[p4.Program, p4.Entries, list[bytes]]:
    """A row writes its number, from 1, to `samples.OUT`. Half of the frames are made to match some row."""
    keys = tuple(
        p4.Key(name, Field("flow", name), match) for name, match in zip(KEYS, KINDS[kind], strict=False)
    )
    program = program_with_a_table(WIDTHS, keys, size)
    table = program.tables()["table"]
    drawn = list(dict.fromkeys(_row(kind, keys, random) for _ in range(size)))
    rows = [
        p4.Entry(match, (p4.Call("answer", (row,)),), table.has_priorities * (size + 1 - row))
        for row, match in enumerate(drawn, 1)
    ]
    entries = p4.Entries({"table": p4.TableEntries(p4.by_precedence(rows, priorities=table.has_priorities))})
    frames = [
        _frame(random.choice(drawn) if number % 2 else (), random)
        for number in range(frame_count or min(4 * size, 4096))
    ]
    return program, entries, frames


def _row(kind: str, keys: tuple[p4.Key, ...], random: Random) -> tuple[p4.Match, ...]:
    """An `acl` soon has a row that matches any key. Each row of a `firewall` names a small subnet."""
    if kind != "firewall":
        return tuple(_match(kind, key, random) for key in keys)
    lengths = random.sample([random.randint(24, 32), random.choice([0, 8, 16, 24, 32])], 2)
    masks = [(1 << 32) - (1 << 32 - length) for length in lengths]
    addresses = (Masked(random.getrandbits(32) & mask, mask) for mask in masks)
    return *addresses, *(_match("acl", key, random) for key in keys[2:])


def _match(kind: str, key: p4.Key, random: Random) -> p4.Match:
    bits = WIDTHS[key.name]
    value, ones = random.getrandbits(bits), (1 << bits) - 1
    if key.kind == "range":
        span = (
            ones if kind == "acl" and random.random() < 0.5 else random.getrandbits(random.randrange(1, 26))
        )
        return Range(max(0, value - span), min(ones, value + span))
    prefix = ones & -1 << random.randrange(bits * 3 // 4)
    masks = {
        "exact": ones,
        "lpm": prefix,
        "acl": random.choice([0, prefix, prefix]),
        "ternary": random.getrandbits(bits),
    }
    return Masked(value & masks[kind], masks[kind])


def _frame(row: tuple[p4.Match, ...], random: Random) -> bytes:
    values = {name: random.getrandbits(bits) for name, bits in WIDTHS.items()}
    for name, match in zip(KEYS, row, strict=False):
        if isinstance(match, Range):
            edges = [match.low, match.high, max(0, match.low - 1), random.randint(match.low, match.high)]
            values[name] = random.choice(edges)
        else:
            values[name] = values[name] & ~match.mask | match.value
    return samples.frame(rest=b"".join(values[name].to_bytes(bits // 8) for name, bits in WIDTHS.items()))
