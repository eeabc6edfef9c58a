"""Brings packet-ins and digests from the nodes' queues to the stream of one role's primary.

Nodes send nothing by themselves. The next batch is fetched once the last is written, so a controller sets its
own pace, holds up no other role, and costs the leader one batch for each node. Each fetch also tells the node
what the controller has confirmed. The leader never needs to remember anything: see
`forwarding/controller_queue.py`. A queue that its node has handed to the store is read in the same way.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Collection, Iterable
from dataclasses import replace
from typing import NamedTuple

from cachetools import LRUCache

from tasuki.control.leading.leader import Leader
from tasuki.control.p4runtime.gathering import Fetched, Gatherer
from tasuki.control.p4runtime.outbox import Response, StreamOutbox
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.forwarding.controller_queue import PACKET_IN, ListenerBatch, QueueReading, position_key
from tasuki.p4.program import DIGEST_PREFIX
from tasuki.rollout import Generation, State

_LONGEST_WAIT_S = 0.5
_AGAIN_AFTER_S = 0.05
_WAIT_FOR_FORMER_NODES_S = 10.0
"""Limits a wait that keeps messages in order. Reaching the limit loses no message."""
_MOST_QUEUES = 4096


class QueueSource(NamedTuple):
    """Where a queue is: on a node, or in the store since the serial `stored_at`."""

    name: str
    has_packet_ins: bool
    stored_at: float = math.inf

    @property
    def is_stored(self) -> bool:
        return self.stored_at < math.inf

    async def read(
        self, leader: Leader, deployment: str, reading: QueueReading | None, wait_s: float = 0.0
    ) -> ListenerBatch:
        """Tell the queue which roles listen now, and fetch the next messages of one of them."""
        listeners = leader.entries.listeners(deployment)
        if self.is_stored:
            return await leader.stored_queues.read(self.name, listeners, reading, wait_s)
        return await leader.fleet.read_queue(self.name, deployment, listeners, reading, wait_s)


def sources_with_messages(state: State, deployment: str) -> set[QueueSource]:
    tallies, stored = state.tallies.queues.get(deployment, {}), state.stored_queues_of(deployment)
    sources = {QueueSource(node, bool(tally.queued_packet_ins)) for node, tally in tallies.items()}
    return sources | {
        QueueSource(name, each.summary.has_packet_ins, each.serial) for name, each in stored.items()
    }


class QueueReader:
    """Reads the nodes' queues for one stream.

    `stream` is a relay's name for its session, which outlasts leaders, or else a name made for this reader.
    """

    def __init__(self, switch: TenantSwitch, role: str, stream: str, outbox: StreamOutbox) -> None:
        self._switch, self._role, self._stream, self._outbox = switch, role, stream, outbox
        self.gatherer = Gatherer(switch, outbox)
        self._fetched: dict[QueueSource, Fetched] = {}
        # What a stream has fetched from a queue still holds once that queue has moved to the store.
        self._by_queue: LRUCache[str, Fetched] = LRUCache(_MOST_QUEUES)
        self._wanted: set[QueueSource] = set()
        self._caught_up: set[QueueSource] = set()

    async def run(self) -> None:
        """Run until cancelled."""
        state, following = self._switch.leader.state, dict[QueueSource, asyncio.Task[None]]()
        former = self._sources() - self._nodes_of([state.current(self._switch.found.id)])
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.gatherer.send_as_they_fall_due())
            while True:
                self._wanted = self._sources()
                for source in self._wanted:
                    if source not in following or following[source].done():
                        following[source] = tasks.create_task(self._follow(source, former))
                await asyncio.sleep(_AGAIN_AFTER_S)

    async def tell_the_nodes(self) -> None:
        """Once `run` has ended, say how far the stream came, and who listens now.

        A node that does not hear this, or a relay's acknowledgement, counts the packet-ins that are in doubt.
        """
        orders = (self._ask(source, has_ended=True) for source in list(self._fetched))
        for outcome in await asyncio.gather(*orders, return_exceptions=True):
            if isinstance(outcome, BaseException) and not isinstance(outcome, PASSING_ERRORS):
                raise outcome

    def _sources(self) -> set[QueueSource]:
        """A node that has left the routes is asked for as long as it reports that anything waits."""
        state, deployment = self._switch.leader.state, self._switch.found.id
        return self._nodes_of(state.generations_of(deployment)) | sources_with_messages(state, deployment)

    def _nodes_of(self, generations: Iterable[Generation | None]) -> set[QueueSource]:
        nodes = set()
        for generation in filter(None, generations):
            release = self._switch.leader.state.release(generation.release)
            if release and (port := release.chain.service.cpu_port):
                nodes.add(QueueSource(port.endpoint, has_packet_ins=True))
            hosts = self._switch.hosts_in(generation, lambda table: table.startswith(DIGEST_PREFIX))
            nodes.update(QueueSource(host.switch, has_packet_ins=False) for host in hosts)
        return nodes

    async def _follow(self, source: QueueSource, former: Collection[QueueSource]) -> None:
        older = {each for each in self._wanted if each.stored_at < source.stored_at}
        older.update(() if source in former or source.is_stored else former)
        await self._wait_for([each for each in older if each.has_packet_ins == source.has_packet_ins])
        wait_s = 0.0
        while True:
            is_wanted = source in self._wanted
            try:
                batch = await self._ask(source, wait_s=wait_s)
                await self._pass_on(source, batch)
            except PASSING_ERRORS:
                batch = ListenerBatch("")
                await asyncio.sleep(_AGAIN_AFTER_S)
            else:
                if batch.is_last:
                    self._caught_up.add(source)
            if not is_wanted and batch.is_last and not batch.messages:
                return
            self._give_up_on(batch.overrun)
            is_owed_news = batch.must_confirm or not self._outbox.is_all_confirmed
            wait_s = _AGAIN_AFTER_S if is_owed_news else _LONGEST_WAIT_S

    async def _wait_for(self, older: Collection[QueueSource]) -> None:
        """Wait for stored queues, and for nodes that have left the routes. Their messages go first."""
        deadline_s = time.monotonic() + _WAIT_FOR_FORMER_NODES_S
        while (
            behind := self._wanted.intersection(older) - self._caught_up
        ) and time.monotonic() < deadline_s:
            if {each.name for each in behind} <= self._switch.leader.situation().observed.down.keys():
                return
            await asyncio.sleep(_AGAIN_AFTER_S)

    async def _ask(
        self, source: QueueSource, *, wait_s: float = 0.0, has_ended: bool = False
    ) -> ListenerBatch:
        if (fetched := self._fetched.get(source)) is None:
            fetched = self._fetched[source] = self._from(source.name) if source.is_stored else Fetched()
        unusable = frozenset(fetched.unusable)
        reading = QueueReading(
            self._role,
            self._stream,
            fetched.queue,
            fetched_through=None if has_ended else fetched.through,
            confirmed=self._outbox.confirmed,
            unusable=unusable,
            is_final=has_ended and self._outbox.is_all_confirmed,
        )
        batch = await source.read(self._switch.leader, self._switch.found.id, reading, wait_s)
        if batch.queue == fetched.queue:
            fetched.unusable -= unusable
        else:
            self.gatherer.forget(fetched)
            self._fetched[source] = self._from(batch.queue)
        return batch

    def _from(self, queue: str) -> Fetched:
        return self._by_queue.setdefault(queue, Fetched(queue))

    async def _pass_on(self, source: QueueSource, batch: ListenerBatch) -> None:
        """A node's last batch may come beside the first from the store, and have the same messages."""
        fetched = self._fetched[source]
        async with fetched.turn:
            batch = replace(
                batch, messages=tuple(each for each in batch.messages if each[0] > fetched.through)
            )
            if not source.has_packet_ins:
                await self.gatherer.take(fetched, batch)
            elif batch.messages:
                await self._deliver_packet_ins(fetched, batch)

    async def _deliver_packet_ins(self, fetched: Fetched, batch: ListenerBatch) -> None:
        origins = {message.origin for _, message in batch.messages}
        pipelines = {origin: await self._switch.pipeline_of(origin) for origin in origins}
        translators = {origin: self._switch.translator(each) for origin, each in pipelines.items()}
        key, parts, pace = position_key(batch.queue, PACKET_IN), [], Pace()
        for number, message in batch.messages:
            packet = pipelines[message.origin].packet_in.to_packet_in(message.data)
            translators[message.origin].to_strings(packet)
            parts.append(([Response(packet=packet)], {key: number}))
            await pace.step()
        fetched.through = number
        await self._outbox.deliver(parts)

    def _give_up_on(self, overrun: Collection[str]) -> None:
        """Forget the roles that a queue has no more room for, once their primaries are no longer awaited.

        Otherwise a primary that never returns would have every later message counted as lost.
        """
        controllers, entries = self._switch.controllers, self._switch.leader.entries
        if overrun and time.monotonic() > max(controllers.inherited_until_s, controllers.awaited_until_s):
            gone = set(overrun) - controllers.arbiter.receivers().keys()
            with contextlib.suppress(*PASSING_ERRORS):
                entries.note_listeners(self._switch.found.id, entries.listeners(self._switch.found.id) - gone)
