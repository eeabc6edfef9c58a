"""Lets a packet go straight to the one shard that can have its row.

Steering needs keys that are all exact, except for at most one prefix. A packet's *coordinate* is a CRC of its
exact keys, then those keys, and then the key of the prefix. Rows are in the order of the least coordinate
that they match, and a small *directory* says at which coordinate each shard begins.

The splitter sees the directory, and one *template* for all shards. It gives the template a segment to itself,
which is then copied for each shard.
"""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import replace

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.shards.outlining import ShardScratch
from tasuki.shards.sharding import TableShards, shard_name

CRC_BITS = 32
_MOST_KEY_BITS = 512
_PORT = p4.Field(f"{ADDED_PREFIX}steering", "port")


def can_be_steered(table: p4.Table, program: p4.Program) -> bool:
    """Egress cannot choose a port, and const entries are in no bank."""
    if table.name not in program.ingress.nodes or table.const_entries or _may_reorder(table, program):
        return False
    return has_keys_to_steer_by(table, program)


def has_keys_to_steer_by(table: p4.Table, program: p4.Program) -> bool:
    others = [key.kind for key in table.keys if key.kind != "exact"]
    is_narrow = 0 < sum(program.bits(key.field) for key in table.keys) <= _MOST_KEY_BITS
    return others in ([], ["lpm"]) and is_narrow


def _may_reorder(table: p4.Table, program: p4.Program) -> bool:
    """Say whether a packet can meet a register of the tenant's after a table of ingress.

    Two packets of a flow may have their rows in different shards, and then overtake each other.
    """
    behind: set[str | None] = {table.name}
    for name, node in program.ingress.nodes.items():
        behind.update(node.successors if name in behind else ())
    has_passes = p4.envelope_bytes(program) > 0
    later = (node for name, node in program.ingress.nodes.items() if has_passes or name in behind)
    used = {name for node in (*later, *program.egress.nodes.values()) for name in p4.arrays(node)}
    return any(
        program.arrays[name].kind == "register" and not p4.is_added(name)
        for name in used & program.arrays.keys()
    )


def directory_name(table: str) -> str:
    return f"{ADDED_PREFIX}directory.{table}"


def to_shard(shards: TableShards, number: int) -> p4.Call:
    """Return a directory's call. Its name says how the table is cut, since its rows depend on that."""
    return p4.Call(f"{ADDED_PREFIX}one_of_{shards.count}_shards_of_{shards.rows_each}", (number,))


class Coordinates:
    """The coordinates of one table's packets and rows."""

    def __init__(self, keys: Sequence[p4.KeySignature]) -> None:
        self._keys = keys
        self.exact = [(place, key.bits) for place, key in enumerate(keys) if key.kind == "exact"]
        self.prefix = [(place, key.bits) for place, key in enumerate(keys) if key.kind != "exact"]
        self.exact_bits, self.prefix_bits = (
            sum(bits for _, bits in each) for each in (self.exact, self.prefix)
        )
        self.hashed_bytes = -(-self.exact_bits // 8)
        self.key_bits = self.exact_bits + self.prefix_bits
        self.bits = self.key_bits + (CRC_BITS if self.exact_bits else 0)

    def of(self, values: Sequence[int]) -> int:
        """Return the coordinate of some keys' values."""
        number = 0
        for place, bits in self.exact:
            number = number << bits | values[place] & (1 << bits) - 1
        number |= zlib.crc32(number.to_bytes(self.hashed_bytes)) << self.exact_bits
        for place, bits in self.prefix:
            number = number << bits | values[place] & (1 << bits) - 1
        return number

    def matches_at(self, coordinate: int) -> Iterator[list[p4.Match]]:
        """Yield the match of every row that a packet with some coordinate could hit."""
        match: dict[int, p4.Masked] = {}
        for place, bits in reversed(self.exact + self.prefix):
            coordinate, value = divmod(coordinate, 1 << bits)
            match[place] = p4.Masked(value, (1 << bits) - 1)
        for ignored_bits in range(self.prefix_bits + 1):
            for place, _ in self.prefix:
                mask = match[place].mask & -1 << ignored_bits
                match[place] = p4.Masked(match[place].value & mask, mask)
            yield [match[place] for place in range(len(self._keys))]


def add_template(
    editor: PipelineEditor, table: p4.Table, shards: TableShards, program: p4.Program, scratch: ShardScratch
) -> str | None:
    """Add a table's directory and its template, and return their start."""
    coordinates = Coordinates(p4.signature_of(table, program).keys)

    def appended(number: p4.Expression, keys: Sequence[tuple[int, int]]) -> p4.Expression:
        for place, bits in keys:
            number = p4.op("|", p4.op("<<", number, bits), _as_matched(table.keys[place], program))
        return number

    hashing: list[p4.Statement] = []
    crc = scratch.field(f"{table.name}.crc", CRC_BITS)
    if coordinates.exact_bits:
        hashed = scratch.field(f"{table.name}.exact_keys", 8 * coordinates.hashed_bytes)
        hashing.append(p4.Assign(hashed, appended(p4.Const(0), coordinates.exact)))
        hashing.append(p4.Hash(crc, p4.Const(0), p4.Calculation("crc32", (hashed,)), p4.Const(1 << CRC_BITS)))
    coordinate = scratch.field(f"{table.name}.coordinate", coordinates.bits)
    locating = p4.Assign(coordinate, appended(crc, coordinates.exact + coordinates.prefix))
    template = replace(table, name=shard_name(table.name, 0), max_size=shards.rows_each, initial_entries=())
    directory = p4.Table(
        directory_name(table.name),
        (p4.Key("coordinate", coordinate, "range"),),
        (p4.Action(to_shard(shards, 0).action, (p4.Parameter("shard", 8),)),),
        to_shard(shards, 0),
        editor.add(template),
        max_size=2 * shards.count,  # For the banks of two versions.
        const_default=True,
        direct_counter=directory_name(table.name),  # With no effect, the compiler would not work out its key.
    )
    return editor.do([*hashing, locating], editor.add(directory))


def _as_matched(key: p4.Key, program: p4.Program) -> p4.Expression:
    value = p4.op("&", key.field, (1 << program.bits(key.field)) - 1 & (-1 if key.mask is None else key.mask))
    is_always_valid = program.headers[key.field.header].metadata
    return value if is_always_valid else p4.op("?", p4.valid(key.field.header), value, 0)


# Segments


def sending_to_shards(segment: p4.Program, table: str) -> p4.Program:
    """Have the segment with a table's directory send each packet to the port of its shard."""
    editor, nodes = PipelineEditor("steering"), dict(segment.ingress.nodes)
    directory = segment.tables()[directory_name(table)]
    noting = replace(directory.actions[0], body=(p4.Assign(_PORT, p4.Param(0)),))
    nodes[directory.name] = replace(directory, actions=(noting,), direct_counter=None)
    sending = editor.do([p4.Assign(p4.EGRESS_SPEC, _PORT)], None)
    exited = _PORT._replace(name="exited")
    start = editor.embed(
        replace(segment.ingress, nodes=nodes), lambda statement: [statement], exited, sending
    )
    header = p4.Header(
        _PORT.header, {_PORT.name: p4.FieldType(8), exited.name: p4.FieldType(1)}, metadata=True
    )
    return replace(segment, headers={**segment.headers, header.name: header}, ingress=editor.finish(start))


def copy_for_shard(segment: p4.Program, table: str, shards: TableShards, number: int) -> p4.Program:
    """Return the segment of a table's template as that of one shard.

    A shard's rows depend on the number of shards, so its segment must change with that number. An unused
    field encodes it.
    """
    editor, template = PipelineEditor(""), segment.tables()[shard_name(table, 0)]
    own = editor.add(replace(template, name=shard_name(table, number)))
    header = p4.Header(_PORT.header, {f"one_of_{shards.count}": p4.FieldType(1)}, metadata=True)
    ingress = editor.finish_round(segment.ingress, {template.name: own})
    return replace(segment, headers={**segment.headers, header.name: header}, ingress=ingress)
