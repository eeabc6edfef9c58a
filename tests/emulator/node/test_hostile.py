"""Strangers at a link's port, and fuzzed input from hosts and neighbours.

TASUKI_FUZZ_INPUTS=100000 makes the longer run.
"""

import asyncio
import contextlib
import dataclasses
import os
import random

import pytest

from tasuki.emulator.datapath import frames
from tasuki.emulator.engine import Cells
from tasuki.emulator.node.handshake import Handshake
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.errors import InputError
from tasuki.forwarding import NO_DEPLOYMENT, NodeMachine, PacketBatch, Phase
from tasuki.forwarding.messages import (
    Bind,
    Broken,
    CellsReceipt,
    CellsUpdate,
    CellWrites,
    Close,
    Commit,
    Confirm,
    Grant,
    LeaseProbe,
    LeaseReply,
    Pair,
    Rebind,
    Recall,
    StampOffer,
    Status,
    Unbind,
)
from tasuki.forwarding.packets import record
from tasuki.forwarding.terms import Stamp, Standing, Vote
from tests.emulator.node.rig import Packet, counting_segment
from tests.support.graphs import COUNT, VNI, square, stateful, stateless
from tests.support.keyrings import keyring
from tests.support.network import datagram
from tests.support.waiting import until

INPUTS = int(os.environ.get("TASUKI_FUZZ_INPUTS", 3000))


def mutated(data, rng):
    data = bytearray(data)
    for _ in range(rng.randrange(4)):
        at = rng.randrange(len(data) + 1)
        data[at : at + rng.choice([0, 1, 1, 1, 2, 1000])] = rng.randbytes(rng.choice([0, 1, 1, 1, 2, 40]))
    return bytes(data)


@pytest.mark.parametrize(("name", "secret"), [("a", b"a guess"), ("west", b"secret")])
async def test_only_a_neighbour_with_the_secret_can_open_a_session(start_rig, name, secret):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    with pytest.raises(OSError, match=r"secret|closed"):
        await Handshake(name, "b", dataclasses.replace(rig.directory, keyring=keyring(secret))).dial("b")
    await rig.traffic(3)
    await rig.all_delivered()


async def test_noise_at_a_links_port_disturbs_nothing(start_rig):
    rig, rng = await start_rig(), random.Random(1)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    address, hello = rig.directory.nodes["b"].link, rig.directory.nodes["a"].device_id.to_bytes(8, "big")
    for _ in range(INPUTS // 50):
        reader, writer = await asyncio.open_connection(address.host, address.port)
        writer.write(mutated(hello + rng.randbytes(48), rng))
        writer.write_eof()
        with contextlib.suppress(ConnectionResetError):
            await reader.read()
        writer.close()
    await rig.traffic(3)
    await rig.all_delivered()
    assert not any(progress.cut for progress in rig.progress(1).values())


async def test_every_fuzzed_datagram_is_accounted_for_and_changes_no_route(start_rig):
    rig, rng = await start_rig(), random.Random(2)
    await rig.flip(stateful(1, "b"))
    headers = [bytes(12) + kind for kind in (b"\x08\x00\x45", b"\x86\xdd\x60", b"\x81\x00\0\0\x08\x00\x4f")]
    for sent in range(1, INPUTS + 1):
        data = mutated(rng.choice(headers) + rng.randbytes(rng.choice([0, 5, 19, 60, 1500])), rng)
        answer_too_big(data, rng.randrange(1500))
        rig.send_datagram(mutated(datagram(VNI, data), rng))
        if sent % 50 == 0:
            await until(
                lambda n=sent: (
                    (rig.counts() + rig.counts(NO_DEPLOYMENT)).total() - rig.counts()["entered"] == n
                )
            )
    assert {(progress.phase, progress.cut) for progress in rig.progress(1).values()} == {
        (Phase.AWAKE, frozenset())
    }


def random_item(rng):
    generation, entry = rng.choice([1, 1, 1, 2]), rng.randrange(-1, 5)
    cells = rng.randrange(70).to_bytes(4, "little") + rng.randbytes(4)

    def flip():
        return rng.random() < 0.5

    def stamp():
        return Stamp(rng.randrange(3), rng.randrange(3), rng.randrange(9))

    address = 100 + entry, generation, flip()
    offers = {COUNT.id: StampOffer(stamp(), {generation: Standing(rng.randrange(3), flip(), flip(), flip())})}
    pair = Pair(rng.randrange(3), *(flip() for _ in range(5)), stamp(), rng.choice([None, stamp()]), flip())
    lease = generation, 100, 0, rng.random(), rng.randrange(3), (rng.randrange(6),) * rng.randrange(3)
    rare = [
        LeaseProbe(*lease, 100 + entry, flip()),
        LeaseReply(*lease, flip()),
        Unbind(generation),
        Commit("tenant", (1, generation)),
        Recall(generation),
        Rebind(generation, rng.randrange(-9, 9)),
        Close(generation, entry),
        Broken(*address, flip()),
        Grant(*address, Vote(rng.randrange(3), rng.choice("bd"))),
    ]
    usual = [
        Bind(generation),
        Confirm(generation),
        CellWrites(*address, (CellsUpdate(COUNT.id, rng.choice([None, stamp()]), stamp(), cells),)),
        CellsReceipt(*address, stamp()),
        Status(*address, rng.choice("bd"), offers, rng.randrange(3), rng.randrange(3), flip(), flip(), pair),
        PacketBatch(record(100 + entry, Packet(rng.randrange(70), 0).frame()), b""),
    ]
    return rng.choice(rare if rng.random() < 0.1 else usual)


def awake_machine(name):
    machine = NodeMachine(name, square(), segments=counting_segment, new_cells=Cells)
    machine.install(stateful(1, "b")[name])
    for neighbour in square().neighbours[name]:
        machine.receive(neighbour, Bind(1))
    machine.commit("tenant", (1,))
    return machine


def receive_frames(machine, neighbour, data):
    stream = bytearray(data)
    while len(stream) >= frames.HEADER.size:
        kind, body = frames.split_frame(stream)
        if body is None:
            return
        del stream[: frames.HEADER.size + len(body)]
        if kind == frames.PACKETS:
            machine.receive_packets(neighbour, body)
        elif kind == frames.STREAM:
            machine.receive(neighbour, frames.decode_stream(body))
        elif kind == frames.LEASE:
            machine.receive(neighbour, frames.decode_lease(body))
        elif kind == frames.MESSAGE:
            machine.receive(neighbour, frames.decode_message(body))


def test_a_garbled_stream_at_worst_ends_its_session_and_never_keeps_a_generation_open():
    rng = random.Random(3)
    for _ in range(INPUTS // 20):
        machine = awake_machine(name := rng.choice("abcd"))
        neighbours = square().neighbours[name]
        for _ in range(20):
            with contextlib.suppress(InputError):
                receive_frames(
                    machine, rng.choice(neighbours), mutated(frames.encode([random_item(rng)])[0], rng)
                )
            machine.advance()
        for neighbour in neighbours:
            machine.end_session(neighbour)
        machine.commit("tenant", (1, 1 << 64))
        machine.advance()
        machine.sweep("tenant", -1)
        assert machine.progress()[1].phase == Phase.CLOSED
