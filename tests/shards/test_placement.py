"""Shards hold any rows that their table could, and the first that has a matching row has the winner."""

from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.entries import Catalog, Contents, ContentsView, ItemChange, ItemKind, Schema, Space, items
from tasuki.entries.packed import PackedRows
from tasuki.shards import Sharding, TableShards, shard_name, sharded_entries
from tasuki.shards.placement import RowOrder
from tasuki.shards.steering import Coordinates, directory_name
from tasuki.writes.log import WriteLog, compact, record_of
from tasuki.writes.sharded import ShardedLog
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.merging import finish

SHARDS = TableShards(4, 10)
ROWS = Space(ItemKind.ROW, "t")
BITS = 4
DIRECTORY = directory_name("t")

Rows = dict[bytes, bytes]


def signature(kind: str) -> p4.TableSignature:
    keys = p4.KeySignature("vpc", "exact", BITS), p4.KeySignature("key", kind, BITS)
    return p4.TableSignature("t", keys, {}, 40, kind in ("ternary", "range"), False, False, False)


def draw_key(table: p4.TableSignature, random: Random, vpcs: int) -> bytes:
    ones, (first, second) = (1 << BITS) - 1, (random.getrandbits(BITS) for _ in range(2))
    masks = {"exact": ones, "lpm": ones & -1 << second % (BITS + 1), "ternary": second}
    mask = masks.get(table.keys[-1].kind)
    match = p4.Range(*sorted((first, second))) if mask is None else p4.Masked(first & mask, mask)
    return items.row_key(
        (p4.Masked(random.randrange(vpcs), ones), match)[-len(table.keys) :],
        random.randrange(3) * table.has_priorities,
    )


def value(order: int, mark: int) -> bytes:
    return value_for([p4.Call("show", (mark,))], order)


def value_for(calls, order: int = 0) -> bytes:
    return items.value_of(order, items.encode_body(items.Body((), items.pack_calls(calls))))


def as_entries(table: p4.TableSignature, rows: dict[bytes, bytes]) -> p4.Entries:
    return ContentsView(Schema({"t": table}), Contents({ROWS: rows})).entries(["t"])


def divided_afresh(table: p4.TableSignature, shards: TableShards, rows: Rows) -> list[Rows]:
    """Return each shard's rows, and then the directory's, as the compiler would give them to the banks."""
    banks = sharded_entries(as_entries(table, rows), {"t": table}, Sharding({"t": shards}))
    own = (banks.of(shard_name("t", number)).rows for number in range(shards.count))
    divided = [{(key := items.row_key(row.match, row.priority)): rows[key] for row in each} for each in own]
    return [
        *divided,
        {items.row_key(r.match, r.priority): value_for(r.calls) for r in banks.of(DIRECTORY).rows},
    ]


def feed(held: list[Rows], log: ShardedLog, through: int) -> None:
    log.extend(records := finish(log.divide(through)), through)
    apply(held, records)


def apply(held: list[Rows], records) -> None:
    for record in records:
        for space, encoded in record.changes.items():
            own = held[-1 if space.name == DIRECTORY else int(space.name.removeprefix("t#"))]
            for change in items.decode_changes(encoded):
                assert change.is_new == (own.pop(change.key, None) is None)
                own.update({change.key: change.value} if change.value else {})


def new_log(table: p4.TableSignature, shards: TableShards, source: WriteLog, base: Rows) -> ShardedLog:
    log = ShardedLog(source=source, tables={"t": shards}, catalog="")
    is_packed = len(source.records) % 2 and not table.has_priorities  # Either form must give the same.
    log.take_base(
        Catalog(Schema({"t": table}), {ROWS: PackedRows(base, table).packed if is_packed else base})
    )
    return log


def visited(
    table: p4.TableSignature, shards: TableShards, held: list[Rows], key: tuple[int, ...]
) -> list[Rows]:
    """Return the shards that a packet looks its key up in."""
    if not shards.is_steered:
        return held[:-1]
    coordinate, directory = Coordinates(table.keys).of(key), map(items.numbers_in, held[-1])
    return [held[max((shard for shard, low, high in directory if low <= coordinate <= high), default=0)]]


def first_hit(tables: list[p4.Entries], key: tuple[int, int]) -> p4.Entry | None:
    rows = (row for each in tables for row in each.of("t").rows)
    return next((row for row in rows if all(m.matches(k) for m, k in zip(row.match, key, strict=True))), None)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(
    ("table", "cut"),
    [
        *((signature(kind), SHARDS) for kind in ("exact", "lpm", "ternary", "range")),
        (signature("exact"), TableShards(4, 10, is_steered=True)),
        (signature("lpm"), TableShards(4, 10 + BITS, is_steered=True)),
        (
            replace(signature("lpm"), keys=signature("lpm").keys[1:], max_size=24),
            TableShards(3, 8 + BITS, is_steered=True),
        ),
    ],
    ids=["exact", "lpm", "ternary", "range", "steered exact", "steered lpm", "steered by a prefix alone"],
)
def test_after_any_writes_each_shard_has_what_a_fresh_start_would_give_it(table, cut, seed):
    random = Random(seed)
    vpcs = [1, 3, 16][seed % 3]
    keys = dict.fromkeys(draw_key(table, random, vpcs) for _ in range(random.choice([0, 8, 40])))
    ranked = as_entries(table, {key: value(n, n) for n, key in enumerate(keys)}).of("t").rows
    base = {items.row_key(row.match, row.priority): value(n, n) for n, row in enumerate(ranked)}
    rows, source = dict(base), WriteLog()
    shards, log = divided_afresh(table, cut, base), new_log(table, cut, source, base)
    for revision in range(1, 40):
        changes = []
        for place in range(random.randint(1, 8)):
            key = draw_key(table, random, vpcs)
            if rows and (random.random() < 0.25 or len(rows) == table.max_size):
                del rows[key := random.choice(sorted(rows))]
                changes.append(ItemChange(key, None))
            else:
                order = items.order_in(rows[key]) if key in rows else revision << items.ORDER_BITS | place
                changes.append(ItemChange(key, value(order, random.getrandbits(30)), key not in rows))
                rows[key] = changes[-1].value
        source.append(record_of(revision, {ROWS: changes}))
        feed(shards, log, revision)
        assert shards == divided_afresh(table, cut, rows)
        assert max(map(len, shards)) <= cut.rows_each
        if not table.has_priorities:
            assert_divided_alike_if_packed(table, cut, rows)
        for key in ((random.randrange(vpcs), random.getrandbits(BITS))[-len(table.keys) :] for _ in range(4)):
            tried = [as_entries(table, each) for each in visited(table, cut, shards, key)]
            assert first_hit(tried, key) == first_hit([as_entries(table, rows)], key)
        if revision % 7 == 0:
            source.replace(revision - 2, compact(source.through(revision - 2)))
            feed(
                of_a_new_leader := divided_afresh(table, cut, base),
                new_log(table, cut, source, base),
                revision,
            )
            assert of_a_new_leader == shards
            log.replace(revision - 1, compact(log.through(revision - 1)))
            apply(of_a_new_host := divided_afresh(table, cut, base), log.records)
            assert of_a_new_host == shards


@pytest.mark.parametrize("vpcs", [1, 16])
@pytest.mark.parametrize("kind", ["exact", "lpm"])
def test_packed_rows_are_divided_among_shards_like_unpacked_rows(kind, vpcs):
    table, random, cut = signature(kind), Random(0), TableShards(4, 14, is_steered=True)
    assert_divided_alike_if_packed(
        table, cut, {draw_key(table, random, vpcs): value(n, n) for n in range(30)}
    )


def assert_divided_alike_if_packed(table: p4.TableSignature, cut: TableShards, rows: Rows) -> None:
    packed = p4.Entries({"t": p4.TableEntries(PackedRows(rows, table))})
    one, other = (
        sharded_entries(each, {"t": table}, Sharding({"t": cut}))
        for each in (packed, as_entries(table, rows))
    )
    assert one == other


def test_a_table_fills_up_even_if_all_its_keys_have_one_home():
    table, source = signature("exact"), WriteLog()
    keys = (items.row_key((p4.Masked(n >> BITS, 15), p4.Masked(n & 15, 15)), 0) for n in range(256))
    colliding = [key for key in keys if RowOrder(table, SHARDS).home(key) == 2][: table.max_size]
    source.append(record_of(1, {ROWS: [ItemChange(key, value(0, 0), is_new=True) for key in colliding]}))
    feed(shards := [{} for _ in range(SHARDS.count)], new_log(table, SHARDS, source, {}), 1)
    assert list(map(len, shards)) == [SHARDS.rows_each] * SHARDS.count


@known_issue("A write moves the boundary, and no barrier keeps a flow behind its packets at the old shard.")
def test_a_write_leaves_the_flows_of_other_rows_on_their_steered_shards():
    table, cut, source = signature("exact"), TableShards(4, 10, is_steered=True), WriteLog()

    def row_key(key: tuple[int, int]) -> bytes:
        return items.row_key(tuple(p4.Masked(each, 15) for each in key), 0)

    in_order = sorted(((n >> BITS, n & 15) for n in range(256)), key=Coordinates(table.keys).of)
    added, *flows = in_order[: cut.rows_each + 1]  # They have one home, which the flows' rows fill.
    base = {row_key(flow): value(n, n) for n, flow in enumerate(flows)}
    shards, log = divided_afresh(table, cut, base), new_log(table, cut, source, base)

    def steering() -> list[int]:
        met = [visited(table, cut, shards, flow)[0] for flow in flows]
        assert all(row_key(flow) in shard for flow, shard in zip(flows, met, strict=True))
        return [shards.index(shard) for shard in met]

    before = steering()
    source.append(record_of(1, {ROWS: [ItemChange(row_key(added), value(0, 0), is_new=True)]}))
    feed(shards, log, 1)
    expect_once_mended(steering() == before)
