"""Every message in a node's queue reaches each listener or is counted, whatever becomes of their streams."""

import itertools
from collections import Counter
from dataclasses import dataclass, field
from random import Random

import pytest

from tasuki.forwarding import controller_queue
from tasuki.forwarding.controller_queue import PACKET_IN, ControllerQueue, Message, QueueReading, position_key
from tasuki.forwarding.cpu_port import UNREAD, Origin
from tasuki.forwarding.node import DIGEST_CHANGED

STAMPS = ((1, serial) for serial in itertools.count(1))


def messages(*marks: int, kind: str = PACKET_IN) -> list[Message]:
    return [Message(kind, Origin(), mark.to_bytes(4)) for mark in marks]


def listened_to_by(*roles: str) -> ControllerQueue:
    queue = ControllerQueue("queue")
    queue.set_listeners(frozenset(roles), next(STAMPS))
    return queue


def read(queue, role="a", stream="stream", *, confirmed=None, **keys) -> list[int]:
    positions = {position_key("queue", kind): number for kind, number in (confirmed or {}).items()}
    batch = queue.read(QueueReading(role, stream, "queue", confirmed=positions, **keys), next(STAMPS))
    return [int.from_bytes(message.data) for _, message in batch.messages]


@pytest.fixture
def room_for_ten(monkeypatch):
    monkeypatch.setattr(controller_queue, "ROOM_BYTES", 10 * messages(0)[0].size_bytes)


def test_a_role_that_is_away_loses_nothing_however_much_time_passes():
    queue = listened_to_by("a", "late")
    queue.put(messages(1, 2, 3), now_s=0)
    assert read(queue) == [1, 2, 3] and read(queue, confirmed={PACKET_IN: 3}) == []
    queue.expire_packet_ins(came_before_s=1e9)
    assert (read(queue, "late"), queue.take_losses()) == ([1, 2, 3], {})


def test_only_packet_ins_expire_and_only_while_no_role_listens():
    packets, digests = listened_to_by(), listened_to_by()
    for now_s in range(3):
        packets.put(messages(now_s), now_s)
        digests.put(messages(now_s, kind="table"), now_s)
    for queue in (packets, digests):
        queue.expire_packet_ins(came_before_s=1.5)
        queue.set_listeners(frozenset("a"), next(STAMPS))
    assert (read(packets), packets.take_losses()) == ([2], {UNREAD: 2})
    assert (read(digests), digests.take_losses()) == ([0, 1, 2], {})


def test_a_full_queue_costs_only_the_roles_that_are_behind_and_counts_each_message_once(room_for_ten):
    queue, heard = listened_to_by("a", "slow", "slower"), []
    for mark in range(1, 16):
        queue.put(messages(mark), 0)
        heard += read(queue, confirmed={PACKET_IN: mark - 1})
    assert queue.read(QueueReading("a", "stream"), next(STAMPS)).overrun == {"slow", "slower"}
    assert (heard, read(queue, "slow")) == (list(range(1, 16)), list(range(6, 16)))
    assert queue.take_losses() == {UNREAD: 5}


def test_another_stream_is_given_unconfirmed_digests_again_but_no_packet_in_twice():
    for kind, again, lost in ((PACKET_IN, [], {UNREAD: 2}), ("table", [2, 3], {})):
        queue = listened_to_by("a")
        queue.put(messages(1, 2, 3, kind=kind), 0)
        read(queue)
        assert read(queue, confirmed={kind: 1}) == [2, 3]
        assert (read(queue, stream="another"), queue.take_losses()) == (again, lost)


def test_a_stream_that_says_how_far_it_came_leaves_the_rest_to_the_next():
    queue = listened_to_by("a")
    queue.put(messages(1, 2, 3), 0)
    read(queue)
    read(queue, confirmed={PACKET_IN: 1}, fetched_through=None, is_final=True)
    assert (read(queue, stream="another"), queue.take_losses()) == ([2, 3], {})


def test_an_order_that_comes_late_changes_nothing():
    queue, old = listened_to_by("a"), next(STAMPS)
    queue.put(messages(1), 0)
    queue.set_listeners(frozenset("ab"), next(STAMPS))
    read(queue)
    queue.set_listeners(frozenset("a"), old)
    assert not queue.read(QueueReading("a", "ended"), old).messages
    assert (read(queue), read(queue, "b"), queue.take_losses()) == ([1], [1], {})


def test_the_numbers_of_a_queue_from_before_a_restart_confirm_nothing():
    queue = listened_to_by("a")
    queue.put(messages(1, 2), 0)
    stale = QueueReading("a", "stream", "earlier", 9, {position_key("earlier", PACKET_IN): 9}, frozenset({1}))
    for _ in range(2):
        assert len(queue.read(stale, next(STAMPS)).messages) == 2


def test_a_digest_is_queued_once_until_it_is_taken_and_each_kind_is_confirmed_apart():
    queue = listened_to_by("a")
    queue.put([*messages(1, 1, kind="gathered"), *messages(2, 3, kind="sent")], 0, merges=True)
    assert read(queue) == [1, 2, 3]
    queue.put(messages(1, kind="gathered"), 0, merges=True)
    assert read(queue, confirmed={"sent": 2}, unusable=frozenset({3})) == [1, 1]
    assert queue.take_losses() == {DIGEST_CHANGED: 1}


def test_a_listener_that_confirms_nothing_is_given_a_bounded_amount():
    queue, through = listened_to_by("a"), 0
    queue.put(messages(*range(1, 10_000)), 0)
    while heard := read(queue, fetched_through=through):
        through = heard[-1]
    assert through == -(-controller_queue.MOST_UNCONFIRMED_BYTES // messages(0)[0].size_bytes)
    assert queue.read(QueueReading("a", "stream", "queue", through), next(STAMPS)).must_confirm


@dataclass
class Role:
    """Its controller has `heard` some packet-ins, and the leader holds more `in_hand`."""

    stream: int = 0
    confirmed: int = 0
    through: int = 0
    in_hand: list[int] = field(default_factory=list)
    heard: list[int] = field(default_factory=list)


@pytest.mark.parametrize("seed", range(200))
def test_each_packet_in_reaches_each_role_once_and_in_order_or_else_is_counted(seed, room_for_ten):
    """Leaders die and answers are lost. At odd seeds relays die too, and the count is only an upper bound."""
    random, queue, roles = Random(seed), listened_to_by("a", "b"), {"a": Role(), "b": Role()}
    sent, counted = 0, Counter()

    def fetch(name: str, *, is_answered: bool = True) -> None:
        role = roles[name]
        keys = {"confirmed": {PACKET_IN: role.confirmed}, "fetched_through": role.through}
        if (given := read(queue, name, str(role.stream), **keys)) and is_answered:
            role.in_hand, role.through = role.in_hand + given, given[-1]

    def deliver(role: Role, most: int) -> None:
        role.heard += role.in_hand[:most]
        role.confirmed = max([role.confirmed, *role.in_hand[:most]])
        del role.in_hand[:most]

    for _ in range(300):
        name, step = random.choice("ab"), random.random()
        if step < 0.3:
            queue.put(messages(*range(sent + 1, (sent := sent + random.randint(1, 4)) + 1)), 0)
        elif step < 0.65:
            fetch(name, is_answered=random.random() < 0.8)
        elif step < 0.9:
            deliver(roles[name], random.randint(1, 8))
        elif step < 0.95 or not seed % 2:
            for role in roles.values():
                role.in_hand, role.through = [], 0
        else:
            roles[name] = Role(roles[name].stream + 1, heard=roles[name].heard)
        counted += queue.take_losses()
    for name in "abababab":
        fetch(name)
        deliver(roles[name], sent)
    counted += queue.take_losses()
    missed = {mark for role in roles.values() for mark in set(range(1, sent + 1)) - set(role.heard)}
    assert all(role.heard == sorted(set(role.heard)) for role in roles.values()) and not queue
    assert len(missed) <= counted[UNREAD] <= sent if seed % 2 else len(missed) == counted[UNREAD]


def test_a_saved_queue_goes_on_for_each_role_where_that_role_was():
    queue = listened_to_by("a", "away")
    queue.put(messages(1, 2, 3), now_s=0)
    assert read(queue) == [1, 2, 3]
    queue.put(messages(4), now_s=0)
    queue = ControllerQueue.load(queue.save(), now_s=0)
    assert read(queue, confirmed={PACKET_IN: 2}) == [3, 4]
    assert (read(queue, "away"), queue.take_losses()) == ([1, 2, 3, 4], {})


def test_a_saved_queue_counts_no_message_a_second_time():
    queue = listened_to_by("a", "b")
    queue.put(messages(1), now_s=0)
    assert read(queue, "a") == read(queue, "b") == [1]
    assert (read(queue, "a", "next stream"), queue.take_losses()) == ([], {UNREAD: 1})
    queue = ControllerQueue.load(queue.save(), now_s=0)
    assert (read(queue, "b", "next stream"), queue.take_losses()) == ([], {})
