"""A world whose edits move, swap and renumber ports, and whose upgrades restart racks too.

Some links crawl, so that old routes still have packets when new ones begin. Where no node fails, each host
must get each flow in order.
"""

import math
from dataclasses import replace
from functools import partial

from tasuki.fabric import Port
from tasuki.forwarding import Binding, PacketBatch
from tasuki.rollout import Build
from tasuki.rollout.model.records import HomeRecord
from tasuki.wire.process_probe import LONGEST_STAY_S
from tests.simulator import tenants
from tests.simulator.nodes import Process, Wiring
from tests.simulator.promises import Promises
from tests.simulator.refits import RefittingWorld
from tests.simulator.world import World

UPGRADES, CRAWLS = 0.03, 0.3
"""Chances in each tick."""
MOST_PORT_NUMBER = 5


class HostPromises(Promises):
    """A packet is meant for a host, and each version's entries know that host's port."""

    def __init__(self) -> None:
        super().__init__()
        self._hosts: dict[str, list[Port]] = {}

    def propose(self, build: Build) -> None:
        super().propose(build)
        self._hosts[build.banks[-1]] = sorted(build.chain.service.ports, key=lambda port: port.vni)

    def run(self, binding: Binding, cells, frame: bytes) -> tuple[int, bytes, int]:
        if hosts := self._hosts.get(binding.bank):
            packet = self._packet(frame)
            packet.to_port = hosts[packet.to_port].port
        return super().run(binding, cells, frame)


def say_goodbye(wiring: Wiring, rack: Process) -> None:
    """Does what `Node.leave` does: each link's last packets cross it, and the rack delivers all it holds."""
    rack.machine.send_backlogs()
    wiring.act(rack)
    for name, session in rack.sessions.items():
        session.queues[name].extend(rack.machine.take(name, math.inf))
        ends = (name, rack), (rack.name, wiring.processes.get(name))
        for sender, receiver in () if session.ended_by else ends:
            while queue := session.queues[receiver.name]:
                if isinstance(item := queue.popleft(), PacketBatch):
                    wiring.promises.arrived(item.records, receiver.sighting())
                    receiver.machine.receive_packets(sender, item.records)
                else:
                    receiver.machine.receive(sender, item)
    wiring.act(rack)
    while not rack.machine.deliver_all():
        rack.machine.next_turn()
        wiring.act(rack)
    for name in list(rack.sessions):
        rack.leave(name)
        if switch := wiring.processes.get(name):
            switch.leave(rack.name)
            switch.machine.end_session(rack.name)


class PortMovingWorld(RefittingWorld):
    promises_type = HostPromises

    def __init__(self, *args, **options) -> None:
        super().__init__(*args, **options)
        self.weather = replace(self.weather, edits=0.25, storm_s=12)
        self.homes = {name: HomeRecord(f"m{int(name in self.fabric.endpoints)}", 1) for name in self.homes}
        self._told_to_leave_s: dict[str, float] = {}

    def storm(self) -> None:
        World.storm(self)
        for _ in range(3):
            self.send_packets()
        if self.rng.random() < UPGRADES:
            self.inherited.update(each.boot for each in self._nodes_of("m1"))
        if self.rng.random() < CRAWLS:
            link = self.rng.choice(self.fabric.links)
            self.wiring.crawling.add(ends := frozenset((link.a, link.b)))
            self.after(self.rng.uniform(1, 5), partial(self.wiring.crawling.discard, ends))

    # Edits

    def send_version(self, deployment: str, build: Build) -> int:
        """The first host keeps its port, so that it can always send."""
        service = build.chain.service
        first, *others = service.ports
        if len(others) == 1:
            others.append(replace(others[0], port=3 if others[0].port == 2 else 2, vni=others[0].vni + 1))
        second, third = self._changed(*others)
        there, back = service.demand
        demand = replace(there, to_port=second.port), replace(back, from_port=second.port)
        chain = replace(build.chain, service=replace(service, ports=(first, second, third), demand=demand))
        return super().send_version(deployment, tenants.build_of(self.rng, chain, [*build.banks[:-1], None]))

    def _changed(self, one: Port, other: Port) -> tuple[Port, Port]:
        free = sorted(set(range(2, MOST_PORT_NUMBER + 1)) - {one.port, other.port})
        number, rack = self.rng.choice(free), self.rng.choice(sorted(self.fabric.endpoints))
        return self.rng.choice(
            [
                (one, other),
                (one, replace(other, endpoint=rack)),
                (one, replace(other, port=number)),
                (replace(one, port=number, endpoint=rack), other),
                (replace(one, port=other.port), replace(other, port=one.port)),
                (replace(one, endpoint=other.endpoint), replace(other, endpoint=one.endpoint)),
            ]
        )

    # Upgrades

    def _nodes_of(self, machine: str) -> list[Process]:
        return [each for each in self.wiring.processes.values() if self.homes[each.name].machine == machine]

    def _is_outdated(self, process: Process) -> bool:
        return process.boot in self.inherited

    def _restart(self, name: str) -> None:
        """A rack takes no session while it hands in its last report. Its successor gets its sockets.

        As in `Node.leave`, it serves on while it buffers packets, for `LONGEST_STAY_S` at most.
        """
        rack = self.wiring.processes[name]
        told_s = self._told_to_leave_s.setdefault(rack.boot, self.now_s)
        stays = rack.machine.buffers_packets and self.now_s <= told_s + LONGEST_STAY_S
        if not (stays or rack.has_left or rack.paused or name in self.out_of_reach):
            self.note(f"! {name} leaves")
            say_goodbye(self.wiring, rack)
            rack.has_left = rack.stirred = True
            self.after(self.rng.uniform(0.3, 1), partial(self._succeed, rack))

    def _succeed(self, rack: Process) -> None:
        if self.wiring.processes.get(rack.name) is not rack:
            return
        if self.stored.generations.keys() & rack.routes.keys() - set(self.stored.tallies[rack.name].left):
            self.after(0.1, partial(self._succeed, rack))
            return
        super()._restart(rack.name)
        self.wiring.processes[rack.name].datagrams = rack.datagrams
