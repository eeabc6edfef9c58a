"""A node's next process recovers exactly the queues that the last one had when it crashed."""

import os
import random

import pytest

from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.emulator.node.queue_log import recover
from tasuki.forwarding.controller_queue import (
    PACKET_IN,
    ROOM_BYTES,
    HandOver,
    Message,
    QueueReading,
    position_key,
)
from tasuki.forwarding.cpu_port import Origin
from tasuki.wire.p4runtime.externs import QueueOrder


class Keeper:
    """Holds the last file that it was given, as a supervisor does."""

    def __init__(self):
        self.descriptor, self.is_busy = os.memfd_create("nothing yet"), False

    def keep(self, descriptor: int) -> None:
        if self.is_busy:
            raise BlockingIOError
        os.dup2(descriptor, self.descriptor)

    def content(self) -> bytes:
        return os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0)

    def start(self, boot: str) -> CpuPorts:
        ports = CpuPorts(lambda *_: None, lambda: None)
        ports.start_log((boot,), self.keep, self.content())
        return ports


def put(ports: CpuPorts, deployment: str, *frames: bytes) -> None:
    ports.put(deployment, [Message(PACKET_IN, Origin(version=1), each) for each in frames], lost={})


def act_at_random(ports: CpuPorts, rng: random.Random, step: int) -> None:
    deployment, draw = rng.choice("ab"), rng.random()
    if draw < 0.5:
        put(ports, deployment, *(rng.randbytes(rng.randrange(9000)) for _ in range(rng.randrange(4))))
    elif draw < 0.94:
        roles, role = frozenset(rng.sample("xy", rng.choice((0, 1, 2, 2, 2)))), rng.choice("xy")
        name = ports.serve(QueueOrder(deployment, (1, step), roles, None)).queue
        confirmed = {position_key(name, PACKET_IN): rng.randrange(30)}
        reading = QueueReading(role, rng.choice("sssst"), name, 0, confirmed)
        ports.serve(QueueOrder(deployment, (1, step), roles, reading))
    elif draw < 0.97:
        ports.hand_over(HandOver(seal=(deployment,)))
    elif draw < 0.99:
        ports.hand_over(HandOver(release=tuple(ports.sealed())[:1]))
    else:
        ports.forget(deployment)


@pytest.mark.parametrize("seed", range(60))
def test_the_queues_are_recovered_as_they_were_even_after_a_second_crash(seed):
    keeper, rng = Keeper(), random.Random(seed)
    first = keeper.start("first")
    for step in range(rng.randrange(400)):
        act_at_random(first, rng, step)
    second, third = keeper.start("second"), keeper.start("third")
    assert not third.queued()  # The leader decides whether anybody may read them.
    had, has = ({each.queue.name: each[:2] for each in ports.bequeath()} for ports in (first, third))
    assert has == had
    second.discard_log()


def test_the_log_names_each_process_that_has_had_its_queues():
    keeper = Keeper()
    put(first := keeper.start("first"), "a", b"one")
    processes = first, keeper.start("second"), keeper.start("third")
    assert recover(keeper.content())[0] == ("third", "second", "first")
    for each in processes:
        each.discard_log()


def test_a_full_queue_brings_back_no_message_that_it_has_dropped():
    keeper = Keeper()
    ports = keeper.start("first")
    for _ in range(21):
        put(ports, "a", bytes(ROOM_BYTES // 16))
    [(_, queue)] = recover(keeper.content())[1]
    assert len(queue) == 15 and queue.save() == ports.bequeath()[0].queue


def test_a_record_that_a_crash_has_cut_short_is_left_out():
    keeper = Keeper()
    ports = keeper.start("first")
    put(ports, "a", b"one")
    whole_bytes = len(keeper.content())
    put(ports, "a", b"two")
    for size_bytes in range(whole_bytes, len(keeper.content())):
        assert [len(queue) for _, queue in recover(keeper.content()[:size_bytes])[1]] == [1]
    ports.discard_log()


def test_a_supervisor_that_misses_a_new_log_passes_on_no_stale_one_and_is_asked_again():
    keeper = Keeper()
    ports = keeper.start("first")
    put(ports, "a", b"one")
    keeper.is_busy = True
    put(ports, "b", b"two")
    assert not keeper.content()
    keeper.is_busy = False
    put(ports, "b", b"three")
    assert {name: len(queue) for name, queue in recover(keeper.content())[1]} == {"a": 1, "b": 2}
    ports.bequeath()
    assert not keeper.content()


def test_a_supervisor_that_was_upgraded_is_given_the_log_again():
    keeper = Keeper()
    put(ports := keeper.start("first"), "a", b"one")
    keeper.descriptor = Keeper().descriptor
    ports.offer_log_again()
    assert [len(queue) for _, queue in recover(keeper.content())[1]] == [1]
    ports.discard_log()
