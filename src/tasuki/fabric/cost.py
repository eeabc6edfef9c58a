"""What a program costs on a switch: blocks for tables and arrays, and the order of their stages.

Sets of nodes are integers, in which bit `i` stands for the `i`th node in program order.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence

from tasuki import p4
from tasuki.fabric.needs import ArrayNeed, Needs, TableNeed

SRAM_BLOCK_BITS = 131_072
TCAM_BLOCK_ENTRIES = 512
TCAM_BLOCK_WIDTH_BITS = 44
_ENTRY_OVERHEAD_BITS = 8
_CELL_BITS = {"counter": 64, "meter": 128}


def table_blocks(table: p4.Table, program: p4.Program) -> tuple[int, int]:
    """(SRAM blocks, TCAM blocks)."""
    if not table.keys:
        return 0, 0
    key_bits = sum([program.bits(key.field) for key in table.keys])
    widest_action_bits = max([sum([p.bits for p in a.parameters]) for a in table.actions], default=0)
    data_bits = widest_action_bits + _ENTRY_OVERHEAD_BITS
    if all(key.kind == "exact" for key in table.keys):
        return _blocks(table.max_size * (key_bits + data_bits), SRAM_BLOCK_BITS), 0
    tcam_blocks = _blocks(key_bits, TCAM_BLOCK_WIDTH_BITS) * _blocks(table.max_size, TCAM_BLOCK_ENTRIES)
    return _blocks(table.max_size * data_bits, SRAM_BLOCK_BITS), tcam_blocks


def array_need(array: p4.Array) -> ArrayNeed:
    return ArrayNeed(array.name, array_blocks(array.size, _CELL_BITS.get(array.kind, array.bits)))


def array_blocks(cells: int, cell_bits: int) -> int:
    return _blocks(cells * max(1, cell_bits), SRAM_BLOCK_BITS)


def needs_of(program: p4.Program) -> Needs:
    """What the program needs of one switch, as it is written."""
    nodes, successors = control_flow(program)
    tables = {i: node for i, node in enumerate(nodes) if isinstance(node, p4.Table)}
    staged = {i: table for i, table in tables.items() if not p4.is_glue(table)}
    position = {node: index for index, node in enumerate(staged)}
    staged_set = sum(1 << i for i in staged)

    waits: dict[int, tuple[int, int]] = {}
    for i, later_than, not_before in table_dependencies(program, nodes, successors):
        for glue in members((later_than | not_before) & ~staged_set):
            later_than |= waits[glue][0]
            not_before |= waits[glue][1]
        waits[i] = (later_than & staged_set, not_before & staged_set)

    after = without_implied_gaps({i: waits[i] for i in staged})
    used_arrays = sorted({name for table in staged.values() for name in p4.arrays(table)})
    return Needs(
        tuple(
            TableNeed(table.name, *table_blocks(table, program), tuple((position[a], g) for a, g in after[i]))
            for i, table in staged.items()
        ),
        tuple(array_need(program.arrays[name]) for name in used_arrays if name in program.arrays),
    )


def members(bitset: int) -> Iterator[int]:
    """The bits that are set, highest first."""
    while bitset:
        highest = bitset.bit_length() - 1
        yield highest
        bitset ^= 1 << highest


def without_implied_gaps(waits: dict[int, tuple[int, int]]) -> dict[int, list[tuple[int, int]]]:
    """Turns each table's sets (gap 1, gap 0) into (table, gap) pairs, less those that chains imply."""
    ancestors: dict[int, tuple[int, int]] = {}
    after = {}
    for table, (later_than, not_before) in waits.items():
        edges = []
        by_a_stage = by_order = 0
        for other in members(later_than | not_before):
            gap = later_than >> other & 1
            if (by_a_stage if gap else by_order) >> other & 1:
                continue
            edges.append((other, gap))
            its_by_a_stage, its_by_order = ancestors[other]
            by_order |= its_by_order | 1 << other
            by_a_stage |= its_by_order | 1 << other if gap else its_by_a_stage
        ancestors[table] = (by_a_stage, by_order)
        after[table] = edges[::-1]
    return after


def _blocks(amount: int, per_block: int) -> int:
    return -(-amount // per_block)


def control_flow(program: p4.Program) -> tuple[list[p4.Node], list[list[int]]]:
    """The reachable nodes, each before its successors. Ingress runs into egress, and that to `len(nodes)`."""
    by_name = {node.name: node for node in program.nodes()}
    following = {
        node.name: list(dict.fromkeys(name or end for name in node.successors))
        for pipeline, end in ((program.ingress, program.egress.start), (program.egress, None))
        for node in pipeline.nodes.values()
    }
    finished: dict[str, None] = {}
    path = [name for name in [program.ingress.start or program.egress.start] if name]
    while path:
        pending = [name for name in following[path[-1]] if name and name not in finished]
        if pending:
            path.append(pending[-1])
        else:
            finished[path.pop()] = None
    names = list(reversed(finished))
    index = {name: i for i, name in enumerate([*names, None])}
    return [by_name[name] for name in names], [[index[s] for s in following[name]] for name in names]


def earlier_nodes(successors: Sequence[Sequence[int]]) -> list[int]:
    """For each node, the nodes that can run before it in one packet."""
    earlier = [0] * (len(successors) + 1)
    for i, following in enumerate(successors):
        for successor in following:
            earlier[successor] |= earlier[i] | 1 << i
    return earlier


def deciding_nodes(successors: Sequence[Sequence[int]]) -> list[int]:
    """For each node, the nodes that decide whether it runs, at any depth of nesting."""
    end = len(successors)
    always_after = [0] * end + [1 << end]
    deciders = [0] * (end + 1)
    for i in reversed(range(end)):
        on_every_branch, on_some_branch = -1, 0
        for successor in successors[i]:
            on_every_branch &= always_after[successor]
            on_some_branch |= always_after[successor]
        always_after[i] = on_every_branch | 1 << i
        for decided in members(on_some_branch & ~on_every_branch):
            deciders[decided] |= 1 << i
    for i in range(end):
        for decider in members(deciders[i]):
            deciders[i] |= deciders[decider]
    return deciders


def table_dependencies(
    program: p4.Program, nodes: Sequence[p4.Node], successors: Sequence[Sequence[int]]
) -> Iterator[tuple[int, int, int]]:
    """(table, tables that it starts after, tables in whose last stage it may start), glue included."""
    earlier, deciders = earlier_nodes(successors), deciding_nodes(successors)
    writers: dict[Hashable, int] = defaultdict(int)
    readers: dict[Hashable, int] = defaultdict(int)
    array_users: dict[Hashable, int] = defaultdict(int)
    feeds_condition: dict[int, int] = {}
    tables = 0
    for i, node in enumerate(nodes):
        reads = p4.reads(node, program)
        if isinstance(node, p4.Conditional):
            feeds_condition[i] = _union(writers, reads) & earlier[i]
            continue
        writes, arrays = p4.writes(node, program), p4.arrays(node)
        later_than = _union(writers, reads | writes) & earlier[i]
        for conditional in members(deciders[i] & ~tables):
            later_than |= feeds_condition[conditional]
        not_before = _union(readers, writes) | _union(array_users, arrays) | deciders[i] & tables
        yield i, later_than, not_before & earlier[i]
        tables |= 1 << i
        for users, touched in ((writers, writes), (readers, reads), (array_users, arrays)):
            for name in touched:
                users[name] |= 1 << i


def _union(users: dict[Hashable, int], names: Iterable[Hashable]) -> int:
    found = 0
    for name in names:
        found |= users[name]
    return found
