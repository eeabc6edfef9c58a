"""When digests are gathered, sent and held back, and when a row counts as idle."""

import itertools
from random import Random

import pytest
from finsy.proto import p4i, p4r, p4t

from tasuki import p4
from tasuki.entries import Contents, Kind, Schema, Space, TimedRow, View, items
from tasuki.p4runtime.digests import Digest, DigestLists
from tasuki.p4runtime.idle import IdleWatch, WatchedRow, note_counts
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


def test_a_row_is_reported_idle_once_for_each_time_out_in_which_its_count_is_unchanged():
    row = WatchedRow(b"", TimedRow(b"", 0), cell=7, timeout_s=3)
    counts = {10: 0, 12: 5, 14: 5, 15: 5, 16: 5, 17: 5, 19: 5, 20: 2, 22: 2}
    idle_at = [now_s for now_s, count in counts.items() if note_counts([row], {7: count}, now_s, now_s + 0.5)]
    assert idle_at == [16, 19]


def test_all_of_a_programs_digests_share_one_limit_on_held_back_messages():
    lists, config = DigestLists(itertools.count(1)), p4.DigestConfig(SECOND_NS, ack_timeout_ns=SECOND_NS)
    lists.sharers = 1 << 15
    assert sent(lists, config, 0, A, B) == {1: [A, B]}
    assert sent(lists, config, 0, A, C) == {2: [A, C]}


@pytest.mark.parametrize("shape", ["struct", "tuple"])
def test_plain_digests_are_encoded_as_the_protobuf_library_would(shape):
    random, digest, messages = Random(1), Digest(1, "d", "t", shape, {}, frozenset()), []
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
        return Digest.of(p4i.Digest(type_spec={"struct": {"name": "d_t"}}), types, ()).layout

    assert layout("port") == layout("port") != layout("address")


def test_a_short_time_out_is_read_at_every_turn_beside_many_long_ones():
    def item(key: int, timeout_s: int) -> tuple[bytes, bytes]:
        return items.item_of(p4.Entry((p4.Masked(key, 0xFFFF),), (), 0, timeout_s * SECOND_NS), 0)

    space, schema, (short, _) = Space(Kind.ROW, "big"), Schema.of(large_program(1000)), item(500, 1)
    contents = Contents({space: dict(item(key, 1 if key == 500 else 3600) for key in range(1000))})
    view, watch = View(schema, contents), IdleWatch(schema.tables["big"])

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
