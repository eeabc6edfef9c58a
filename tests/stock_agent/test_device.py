"""An agent and its rack in the test's own process, so that a test decides what happens in which turn."""

import asyncio
import os
from contextlib import asynccontextmanager
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import pytest
from msgspec import structs

from tasuki import p4
from tasuki.emulator.device import Device
from tasuki.emulator.loader import parcels
from tasuki.emulator.process import serving
from tasuki.entries import Catalog, Contents, Schema, TableEntry, Transaction, Update, Verb
from tasuki.fabric import Endpoint, Fabric, Port, StockSwitch, Switch, needs_of, pack
from tasuki.forwarding import (
    Binding,
    Deliver,
    Ingress,
    LoadedSegment,
    NextHop,
    NodeRoutes,
    Phase,
    Pipeline,
    RouteEntry,
    Run,
)
from tasuki.forwarding.feeds import Feed
from tasuki.forwarding.packets import record
from tasuki.stock_agent.device import AgentDevice
from tasuki.wire.p4runtime.externs import BankKey, DeviceConfig, NodeChange
from tasuki.writes.log import record_of
from tests.control.domain.rig import BLOBS, MODEL, bank, directory_of, keep, program
from tests.support.stock import one_switch
from tests.support.waiting import until

BOOT, NAME, MANY_ROWS = "boot", "marker", 600
FRAME = bytes(12) + b"\x08\x00" + bytes(50)
FABRIC = Fabric(
    "one",
    48,
    1514,
    {"only": Switch("only", MODEL, "only", StockSwitch("unused:1", 1, ()))},
    (),
    {"rack": Endpoint("rack", ("only",))},
)
ENTRIES = {
    "only": (RouteEntry(Run(0, 1), {2: (NextHop("rack", 1),)}, ("rack",)),),
    "rack": (
        RouteEntry(Ingress(1, (1.0,)), {0: (NextHop("only", 0),)}, ()),
        RouteEntry(Deliver(2), {}, ("only",)),
    ),
}


class LoaderInThisProcess:
    """A real loader would fork, which gRPC's threads do not allow."""

    def run(self, _segment, work, *arguments):
        with parcels.pack(work(*arguments)) as parcel:
            return parcels.unpack(parcel)


def program_without_registers(max_size):
    whole = program(max_size)
    table = whole.tables()["marks"]
    table = structs.replace(table, actions=tuple(replace(a, body=a.body[:-1]) for a in table.actions))
    ingress = p4.ControlFlow("marks", {"marks": table})
    return replace(whole, ingress=ingress, arrays={"hits": whole.arrays["hits"]})


@dataclass
class Pair:
    """`revision` also numbers the pipelines and the generations."""

    agent: AgentDevice
    rack: Device
    revision: int = 0

    async def reprogram(self, max_size=4):
        self.revision += 1
        own = program_without_registers(max_size)
        segment = LoadedSegment(NAME, keep(p4.dump_program(own)), pack(needs_of(own), MODEL))
        config = DeviceConfig(BOOT, self.revision, Pipeline(self.revision, (segment,)), BLOBS)
        await self.agent.reprogram(config, lambda: None)

    async def change(self, device, **changes):
        self.revision += 1
        await device.apply(NodeChange(BOOT, self.revision, **changes), lambda: None)

    async def install(self, entries):
        """Return the new generation's number. Its first tag is twice that."""
        number = self.revision + 1
        tags, ports = dict.fromkeys(ENTRIES, 2 * number), (Port(1, "rack", 101), Port(2, "rack", 102))
        on_switch = NodeRoutes(NAME, number, ENTRIES["only"], tags, {0: Binding(NAME, entries)}, (), 1500)
        on_rack = NodeRoutes(NAME, number, ENTRIES["rack"], tags, {}, ports, 1500)
        banks = {BankKey(NAME, entries): BLOBS[entries]}
        await self.change(self.agent, add_banks=banks, add_routes=(msgspec.msgpack.encode(on_switch),))
        await self.change(self.rack, add_routes=(msgspec.msgpack.encode(on_rack),))
        return number

    async def serve(self, entries):
        number, both = await self.install(entries), (self.agent, self.rack)
        await until(lambda: all(each.node.progress()[number].phase is Phase.READY for each in both))
        for each in both:
            await self.change(each, commits={NAME: (number,)})
        return number

    def send(self, generation, packets):
        node = self.agent.node
        node.packet_loop.process(node._machine.link_numbers["rack"], record(2 * generation, FRAME) * packets)


@asynccontextmanager
async def pair_on(switch):
    bell, directory = os.eventfd(0, os.EFD_NONBLOCK), directory_of(tuple(ENTRIES), ())
    directory.nodes["only"] = replace(directory.nodes["only"], vxlan=None)
    serve = partial(serving, fabric=FABRIC, directory=directory, boot=BOOT, loader=LoaderInThisProcess())
    async with serve("only", new_device=partial(AgentDevice, switch, bell)) as agent, serve("rack") as rack:
        yield Pair(agent, rack)
    os.close(bell)


@pytest.fixture
def switch(new_lab):
    with one_switch(new_lab) as connected:
        yield connected


def test_a_report_has_the_last_counts_of_an_entry_that_closed_in_its_own_turn(switch):
    async def report():
        async with pair_on(switch) as pair:
            await pair.reprogram()
            number, node = await pair.serve(bank(7)), pair.agent.node
            with node.exclusive():
                pair.send(number, 3)
                node.packet_loop.settle()
                node.commit(NAME, (number, number + 1), frozenset())
                node._machine.end_session("rack")  # That closes the entry, and nothing has read the counts.
                node._machine.advance()
                return pair.agent.report()

    assert asyncio.run(report()).idle_counters[NAME]["hits"] == {1: (3, 3 * len(FRAME))}


def test_what_a_switchs_queue_drops_is_counted_while_its_routes_stay(switch):
    async def drop_three():
        async with pair_on(switch) as pair:
            await pair.reprogram()
            number, node = await pair.serve(bank(7)), pair.agent.node
            with node.exclusive():
                pair.send(number, 5)
                switch.settle()
                for _ in range(3):  # As a full queue of the CPU port does.
                    switch.frames.pop()
            await until(lambda: node.counts().get(NAME))
            return node.counts()[NAME]

    assert asyncio.run(drop_three()) == {"link_overload": 3}


def insertion_of(kinds):
    """Return the record of a first write."""
    own = program_without_registers(MANY_ROWS)
    schema = Schema.of(own)
    transaction = Transaction(Contents(Catalog.of(own, schema, p4.Entries()).base))
    for kind in kinds:
        row = TableEntry("marks", (p4.Masked(kind, 0xFFFF),), calls=(p4.Call("stamp", (kind,)),))
        transaction.apply(schema.check(Update(Verb.INSERT, row)), schema, 1)
    return record_of(1, transaction.changes())


def test_a_write_that_is_under_way_does_not_go_on_into_the_next_pipeline(switch):
    async def outcomes():
        async with pair_on(switch) as pair:
            answers, written = [], (insertion_of(range(MANY_ROWS)),)
            for is_deleted in (True, False):
                await pair.reprogram(MANY_ROWS)
                number = await pair.install(bank(7, ()))
                pair.agent.replicas.feed(Feed(0, number, 0, 0, 1, written), answers.append)
                replica = pair.agent.node.runner(number, 0).replica
                while not replica.segment.rooms["marks"].rows:  # noqa: ASYNC110
                    await asyncio.sleep(0)  # Each round of the event loop takes one step of the write.
                # The switch goes down at once, and with the write still under way, if it has no routes.
                await pair.change(pair.agent, remove_generations=frozenset({number} if is_deleted else ()))
            await until(lambda: len(answers) == 2)
            return [each.has_failed for each in answers]

    assert asyncio.run(outcomes()) == [True, False]


def test_the_rows_of_an_old_version_are_deleted_in_short_steps(switch, monkeypatch):
    async def deletions_in_each_round():
        async with pair_on(switch) as pair:
            await pair.reprogram(MANY_ROWS)
            number = await pair.install(bank(7, range(MANY_ROWS)))
            await pair.change(pair.agent, remove_generations=frozenset({number}))
            deleted, write = [0], switch._stub.Write

            def counting(request):
                deleted[-1] += len(request.updates)
                return write(request)

            monkeypatch.setattr(switch._stub, "Write", counting)
            await pair.change(pair.agent)
            while sum(deleted) < MANY_ROWS:
                deleted.append(0)
                await asyncio.sleep(0)
            return deleted

    assert max(asyncio.run(deletions_in_each_round())) <= MANY_ROWS // 2
