"""Brings packet-ins and digests from the nodes' queues to the stream of one role's primary.

Nodes send nothing by themselves. The next batch is fetched once the last is written, so a controller sets its
own pace, holds up no other role, and costs the leader one batch for each node. Each fetch also tells the node
what the controller has confirmed. The leader never needs to remember anything: see
`forwarding/controller_queue.py`. A queue that its node has handed to the store is read in the same way.

Packet-ins may wait in several queues, since the CPU port can move and a rack can hand its queue to the store.
They are merged by generation: none is passed on while a queue that answers may still have an older one.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import groupby
from typing import NamedTuple

from cachetools import LRUCache

from tasuki.control.leading.leader import Leader
from tasuki.control.p4runtime.gathering import Fetched, Gatherer
from tasuki.control.p4runtime.outbox import Response, StreamOutbox
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.forwarding.controller_queue import PACKET_IN, ListenerBatch, Message, QueueReading, position_key
from tasuki.forwarding.cpu_port import Origin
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


@dataclass(slots=True)
class _SourceProgress:
    """How far a stream has read one source.

    Its further packet-ins are of `generation` or later. All that it had at `emptied_s` has been passed on.
    """

    generation: int = 0
    emptied_s: float = -math.inf
    unanswered_since_s: float = math.inf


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
        self._progress = defaultdict[QueueSource, _SourceProgress](_SourceProgress)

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
        if not source.has_packet_ins:
            await self._wait_for_older_digests(source, former)
        wait_s, progress = 0.0, self._progress[source]
        while True:
            is_wanted, asked_s = source in self._wanted, time.monotonic()
            progress.unanswered_since_s = min(progress.unanswered_since_s, asked_s)
            try:
                batch = await self._ask(source, wait_s=wait_s)
                progress.unanswered_since_s = math.inf
                await (self._pass_on_packet_ins if source.has_packet_ins else self._gather)(source, batch)
            except PASSING_ERRORS:
                batch = ListenerBatch("")
                await asyncio.sleep(_AGAIN_AFTER_S)
            else:
                if batch.is_last:
                    progress.emptied_s = asked_s
            if not is_wanted and batch.is_last and not batch.messages:
                del self._progress[source]
                return
            self._give_up_on(batch.overrun)
            is_owed_news = batch.must_confirm or not self._outbox.is_all_confirmed
            is_awaited = source.has_packet_ins and sum(each.has_packet_ins for each in self._wanted) > 1
            wait_s = _AGAIN_AFTER_S if is_owed_news or is_awaited else _LONGEST_WAIT_S

    async def _wait_for_older_digests(self, source: QueueSource, former: Collection[QueueSource]) -> None:
        """Wait for stored queues, and for nodes that have left the routes. Their digests go first."""
        older = {each for each in self._wanted if each.stored_at < source.stored_at}
        older.update(() if source in former or source.is_stored else former)
        deadline_s = time.monotonic() + _WAIT_FOR_FORMER_NODES_S
        while time.monotonic() < deadline_s:
            with_digests = (each for each in older & self._wanted if not each.has_packet_ins)
            if not self._any_is_up(each for each in with_digests if self._progress[each].emptied_s < 0):
                return
            await asyncio.sleep(_AGAIN_AFTER_S)

    def _may_have_older_packet_ins(self, source: QueueSource, generation: int, fetched_s: float) -> bool:
        """Say whether another source must go first. Within a generation, the earlier stored queue does."""
        state, deployment = self._switch.leader.state, self._switch.found.id
        earlier = (each for each in state.generations_of(deployment) if each.number < generation)
        others = (self._nodes_of(earlier) | sources_with_messages(state, deployment)) - {source}
        silent_s = time.monotonic() - _WAIT_FOR_FORMER_NODES_S

        def goes_first(other: QueueSource) -> bool:
            progress = self._progress[other]
            is_older = (progress.generation, other.stored_at) < (generation, source.stored_at)
            return is_older and progress.emptied_s < fetched_s and progress.unanswered_since_s > silent_s

        return self._any_is_up(each for each in others if each.has_packet_ins and goes_first(each))

    def _any_is_up(self, sources: Iterable[QueueSource]) -> bool:
        return any(each.name not in self._switch.leader.situation().observed.down for each in sources)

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

    async def _gather(self, source: QueueSource, batch: ListenerBatch) -> None:
        fetched = self._fetched[source]
        async with fetched.turn:
            await self.gatherer.take(fetched, replace(batch, messages=_new_to(fetched, batch.messages)))

    async def _pass_on_packet_ins(self, source: QueueSource, batch: ListenerBatch) -> None:
        fetched, fetched_s = self._fetched[source], time.monotonic()
        for origin, messages in groupby(batch.messages, key=lambda numbered: numbered[1].origin):
            self._progress[source].generation = origin.generation
            while self._may_have_older_packet_ins(source, origin.generation, fetched_s):  # noqa: ASYNC110
                await asyncio.sleep(_AGAIN_AFTER_S)
            async with fetched.turn:
                if new := _new_to(fetched, messages):
                    await self._deliver_packet_ins(fetched, origin, new)

    async def _deliver_packet_ins(
        self, fetched: Fetched, origin: Origin, messages: Sequence[tuple[int, Message]]
    ) -> None:
        """If no version says any more where their header ends, their node is told to count them."""
        if (pipeline := await self._switch.pipeline_of(origin)) is None:
            fetched.unusable.update(number for number, _ in messages)
            fetched.through = messages[-1][0]
            return
        translator = self._switch.translator(pipeline)
        key, parts, pace = position_key(fetched.queue, PACKET_IN), [], Pace()
        for number, message in messages:
            packet = pipeline.packet_in.to_packet_in(message.data)
            translator.to_strings(packet)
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


def _new_to(fetched: Fetched, messages: Iterable[tuple[int, Message]]) -> tuple[tuple[int, Message], ...]:
    """A node's last batch may come beside the first from the store, and have the same messages."""
    return tuple(each for each in messages if each[0] > fetched.through)
