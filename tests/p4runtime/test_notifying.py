"""When digests are gathered, sent and held back, and when a row counts as idle."""

import asyncio
import itertools
from random import Random

import pytest
from finsy.proto import p4i, p4r, p4t

from tasuki import p4
from tasuki.emulator.engine.direct import DirectCounter, RowCounters
from tasuki.entries import Contents, ContentsView, ItemKind, Schema, Space, TimedRow, items
from tasuki.p4runtime.data_types import DataType, DataTypes
from tasuki.p4runtime.digests import DigestInfo, DigestLists
from tasuki.p4runtime.idle import HitCounter, IdleWatch, WatchedRow
from tests.emulator.engine.test_direct import count
from tests.support.programs.large_tables import large_program

SECOND_NS = 10**9
A, B, C = ((8,), b"a"), ((8,), b"b"), ((8,), b"c")


def sent(lists: DigestLists, config: p4.DigestConfig, now_s: float, *added) -> dict:
    for values in added:
        lists.add(values, config, now_s)
    return dict(lists.take_due(config, now_s))


def test_a_list_is_sent_when_it_is_full_or_its_first_message_has_waited():
    lists, config = DigestLists(itertools.count(1)), p4.DigestConfig(SECOND_NS, max_list_size=2)
    assert not sent(lists, config, 0, A, A)
    assert sent(lists, config, 0.5, B, C) == {1: [A, B]}
    assert lists.due_s(config) == 1.5 and not sent(lists, config, 1.4)
    assert sent(lists, config, 1.5) == {2: [C]}


def test_a_message_is_held_back_until_its_list_is_acknowledged_or_too_old():
    lists, config = DigestLists(itertools.count(1)), p4.DigestConfig(ack_timeout_ns=2 * SECOND_NS)
    assert sent(lists, config, 0, A, B) == {1: [A], 2: [B]}
    lists.acknowledge(2)
    lists.acknowledge(99)
    assert sent(lists, config, 1, A, B) == {3: [B]}
    assert sent(lists, config, 2, A, B) == {4: [A]}


class Replica:
    """Counts on a switch for as long as it exists."""

    def __init__(self, switch: DirectCounter) -> None:
        self.rows = RowCounters([], remembers=False)
        switch.add_replica(self, self.rows)

    def hit(self) -> None:
        count(self.rows, 7)


class OneRow:
    """A watch of one row with a time-out of 3 s, and the counters of two switches."""

    def __init__(self) -> None:
        self.switches = {"a": DirectCounter(), "b": DirectCounter()}
        self.watch = IdleWatch(Schema.of(large_program(1)).tables["big"])
        self._row = self.watch._rows[b""] = WatchedRow(b"", TimedRow(b"", 0), cell=7, timeout_s=3)

    def is_idle(self, now_s: float, hosts: str = "a", generation: int = 1) -> bool:
        async def read(counter, cells):
            return self.switches[counter.switch].hits(cells)

        async def read_last(counter, replica):
            return self.switches[counter.switch].hits((), replica).packets.get(replica)

        counters = [HitCounter(name, "", "") for name in hosts]
        times_s = itertools.chain([now_s], itertools.repeat(now_s + 0.5))
        finding = self.watch.find_idle(
            [self._row], {generation}, counters, read=read, read_last=read_last, clock=times_s.__next__
        )
        return bool(asyncio.run(finding))


def test_a_row_is_reported_idle_once_for_each_time_out_in_which_its_count_is_unchanged():
    row, idle_at = OneRow(), []
    replica = Replica(row.switches["a"])
    for now_s in (10, 12, 14, 15, 16, 17, 19, 20, 22):
        if now_s in (12, 20):
            replica.hit()
        idle_at += [now_s] * row.is_idle(now_s)
    assert idle_at == [16, 19]


@pytest.mark.parametrize("host", "ab")
@pytest.mark.parametrize("hit_at", ["old", "new", "neither"])
def test_a_replaced_replica_hides_no_hit_and_delays_no_idle_row(host, hit_at):
    row = OneRow()
    replicas = {"old": Replica(row.switches["a"])}
    if hit_at != "old":
        replicas["old"].hit()
    assert not row.is_idle(10)
    replicas["new"] = Replica(row.switches[host])
    if hit_at in replicas:
        replicas[hit_at].hit()  # The sum over the replicas that run is now as it was.
    del replicas["old"]
    assert not row.is_idle(12, host)
    assert [row.is_idle(14, host), row.is_idle(16, host)] == [hit_at == "neither", hit_at != "neither"]


@pytest.mark.parametrize("is_hit", [False, True])
@pytest.mark.parametrize("host", "ab")
def test_edits_that_end_between_two_reads_hide_no_hit_and_delay_no_idle_row(host, is_hit):
    row = OneRow()
    replicas = [Replica(row.switches["a"])]
    assert not row.is_idle(10)
    if is_hit:
        replicas[0].hit()
    for _ in range(3):
        replicas[0] = Replica(row.switches[host])
    row.watch.follow({2})
    assert [row.is_idle(now_s, host, generation=2) for now_s in (12, 14, 16)] == [False, not is_hit, is_hit]


def test_many_replicas_that_are_collected_together_delay_no_idle_row():
    row = OneRow()
    replicas = [Replica(row.switches["a"]) for _ in range(5)]
    assert not row.is_idle(10)
    del replicas[:4]
    replicas.append(Replica(row.switches["a"]))
    assert [row.is_idle(12), row.is_idle(14)] == [False, True]


@pytest.mark.parametrize("loss", ["restart", "quick edits", "unseen detour"])
def test_a_row_counts_as_hit_when_hits_may_have_gone_unread(loss):
    row = OneRow()
    replicas = [Replica(row.switches["a"])]
    assert not row.is_idle(10)
    if loss == "restart":
        row.switches["a"] = DirectCounter()
    for _ in range({"restart": 1, "quick edits": 4}.get(loss, 0)):
        replicas[0] = Replica(row.switches["a"])
    generation = 3 if loss == "unseen detour" else 1
    for each in range(1, generation + 1):
        row.watch.follow({each})
    assert [row.is_idle(now_s, generation=generation) for now_s in (12, 14, 16)] == [False, False, True]


def test_all_of_a_programs_digests_share_one_limit_on_held_back_messages():
    lists, config = DigestLists(itertools.count(1)), p4.DigestConfig(SECOND_NS, ack_timeout_ns=SECOND_NS)
    lists.sharers = 1 << 15
    assert sent(lists, config, 0, A, B) == {1: [A, B]}
    assert sent(lists, config, 0, A, C) == {2: [A, C]}


@pytest.mark.parametrize("shape", ["struct", "tuple"])
def test_plain_digests_are_encoded_as_the_protobuf_library_would(shape):
    random, digest, messages = Random(1), DigestInfo(1, "d", "t", DataType(shape)), []
    for _ in range(200):
        widths = tuple(random.choices([1, 9, 32, 64, 65, 1100, 3000], k=random.randrange(8)))
        values = (random.getrandbits(random.choice([0, 1, bits // 2, bits])) for bits in widths)
        words = (
            value.to_bytes(8 * -(-bits // 64), "little") for value, bits in zip(values, widths, strict=True)
        )
        messages.append((widths, b"".join(words)))
    digest.add_to(listed := p4r.DigestList(), messages)
    assert digest.is_plain and list(listed.data) == list(map(digest.write_data, messages))


def test_a_digest_has_another_layout_if_its_members_have_other_names():
    def layout(member: str) -> str:
        types = p4t.P4TypeInfo(structs={"d_t": {"members": [{"name": member}]}})
        return DigestInfo.of(p4i.Digest(type_spec={"struct": {"name": "d_t"}}), DataTypes(types), ()).layout

    assert layout("port") == layout("port") != layout("address")


def test_a_short_time_out_is_read_at_every_turn_beside_many_long_ones():
    def item(key: int, timeout_s: int) -> tuple[bytes, bytes]:
        return items.item_of(p4.Entry((p4.Masked(key, 0xFFFF),), (), 0, timeout_s * SECOND_NS), 0)

    space, schema, (short, _) = Space(ItemKind.ROW, "big"), Schema.of(large_program(1000)), item(500, 1)
    contents = Contents({space: dict(item(key, 1 if key == 500 else 3600) for key in range(1000))})
    view, watch = ContentsView(schema, contents), IdleWatch(schema.tables["big"])

    def read_at(now_s: float) -> list[bytes]:
        watch.find_rows(view, now_s)
        parts = (
            watch.next_rows(view, cohort_number=n, most=100, now_s=now_s) for n in watch.due_cohorts(now_s)
        )
        return [row.key for rows in parts for row in rows]

    turns = [read_at(now_s) for now_s in range(10)]
    assert all(keys[0] == short for keys in turns)
    assert set().union(*turns) == contents.spaces[space].keys()
    contents.put(space, short, None)
    assert short not in read_at(10)


def test_a_row_keeps_its_time_when_only_its_member_changes():
    schema, space = Schema.of(large_program(10)), Space(ItemKind.ROW, "big")
    key, member = (
        items.row_key((p4.Masked(1, 1),), 0),
        items.CallSource(Space(ItemKind.MEMBER, "profile"), b"1", 1),
    )

    def watched(argument: int, now_s: float) -> WatchedRow:
        body = items.Body((member,), items.pack_calls([p4.Call("show", (argument,))]), b"", SECOND_NS)
        view = ContentsView(schema, Contents({space: {key: items.value_of(1, items.encode_body(body))}}))
        watch.find_rows(view, now_s)
        (row,) = watch.next_rows(view, cohort_number=watch.due_cohorts(now_s)[0], most=1, now_s=now_s)
        assert row.written == view.timed_row("big", key)
        return row

    watch = IdleWatch(schema.tables["big"])
    assert watched(1, 0) is watched(2, 1)
