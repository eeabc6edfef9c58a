"""Brings packet-ins and digests from the nodes' queues to the stream of one role's primary.

Nodes send nothing by themselves. The next batch is fetched once the last is written, so a controller sets its
own pace, holds up no other role, and costs the leader one batch for each node. Each fetch also tells the node
what the controller has confirmed. The leader never needs to remember anything: see
`forwarding/controller_queue.py`.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Collection, Iterable

from tasuki.control.p4runtime.gathering import Fetched, Gatherer
from tasuki.control.p4runtime.outbox import Outbox, Response
from tasuki.control.p4runtime.switch import PASSING_ERRORS, Switch
from tasuki.control.pacing import Pace
from tasuki.forwarding.controller_queue import PACKET_IN, Batch, Reading, position_key
from tasuki.p4.program import DIGEST_PREFIX
from tasuki.rollout import Generation

_LONGEST_WAIT_S = 0.5
_AGAIN_AFTER_S = 0.05
_WAIT_FOR_FORMER_NODES_S = 10.0
"""Limits a wait that keeps messages in order. Reaching the limit loses no message."""


class Reader:
    """Reads the nodes' queues for one stream.

    `stream` is a relay's name for its session, which outlasts leaders, or else a name made for this reader.
    """

    def __init__(self, switch: Switch, role: str, stream: str, outbox: Outbox) -> None:
        self._switch, self._role, self._stream, self._outbox = switch, role, stream, outbox
        self.gatherer = Gatherer(switch, outbox)
        self._fetched = defaultdict[str, Fetched](Fetched)  # by node
        self._wanted: set[str] = set()
        self._caught_up: set[str] = set()

    async def run(self) -> None:
        """Run until cancelled."""
        state, following = self._switch.leader.state, dict[str, asyncio.Task[None]]()
        former = self._nodes_to_ask() - self._nodes_of([state.current(self._switch.found.id)])
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.gatherer.send_as_they_fall_due())
            while True:
                self._wanted = self._nodes_to_ask()
                for node in self._wanted:
                    if node not in following or following[node].done():
                        following[node] = tasks.create_task(self._follow(node, former))
                await asyncio.sleep(_AGAIN_AFTER_S)

    async def tell_the_nodes(self) -> None:
        """Once `run` has ended, say how far the stream came, and who listens now.

        A node that does not hear this, or a relay's acknowledgement, counts the packet-ins that are in doubt.
        """
        orders = (self._ask(node, has_ended=True) for node in list(self._fetched))
        for outcome in await asyncio.gather(*orders, return_exceptions=True):
            if isinstance(outcome, BaseException) and not isinstance(outcome, PASSING_ERRORS):
                raise outcome

    def _nodes_to_ask(self) -> set[str]:
        """A node that has left the routes is asked for as long as it reports that anything waits."""
        state, deployment = self._switch.leader.state, self._switch.found.id
        return {*self._nodes_of(state.generations_of(deployment)), *state.tallies.queues.get(deployment, ())}

    def _nodes_of(self, generations: Iterable[Generation | None]) -> set[str]:
        nodes = set()
        for generation in filter(None, generations):
            release = self._switch.leader.state.release(generation.release)
            if release and (port := release.chain.service.cpu_port):
                nodes.add(port.endpoint)
            hosts = self._switch.hosts_in(generation, lambda table: table.startswith(DIGEST_PREFIX))
            nodes.update(host.switch for host in hosts)
        return nodes

    async def _follow(self, node: str, former: Collection[str]) -> None:
        if node not in former:
            await self._wait_for(
                [each for each in former if self._is_endpoint(each) == self._is_endpoint(node)]
            )
        wait_s = 0.0
        while True:
            is_wanted = node in self._wanted
            try:
                batch = await self._ask(node, wait_s=wait_s)
                await self._pass_on(node, batch)
            except PASSING_ERRORS:
                batch = Batch("")
                await asyncio.sleep(_AGAIN_AFTER_S)
            else:
                if batch.is_last:
                    self._caught_up.add(node)
            if not is_wanted and batch.is_last and not batch.messages:
                return
            self._give_up_on(batch.overrun)
            is_owed_news = batch.must_confirm or not self._outbox.is_all_confirmed
            wait_s = _AGAIN_AFTER_S if is_owed_news else _LONGEST_WAIT_S

    async def _wait_for(self, former: Collection[str]) -> None:
        """Wait for the queues of nodes that have left the routes, whose messages are older and go first."""
        deadline_s = time.monotonic() + _WAIT_FOR_FORMER_NODES_S
        while (
            behind := self._wanted.intersection(former) - self._caught_up
        ) and time.monotonic() < deadline_s:
            if behind <= self._switch.leader.situation().observed.down.keys():
                return
            await asyncio.sleep(_AGAIN_AFTER_S)

    async def _ask(self, node: str, *, wait_s: float = 0.0, has_ended: bool = False) -> Batch:
        leader, deployment, fetched = self._switch.leader, self._switch.found.id, self._fetched[node]
        unusable = frozenset(fetched.unusable)
        reading = Reading(
            self._role,
            self._stream,
            fetched.queue,
            fetched_through=None if has_ended else fetched.through,
            confirmed=self._outbox.confirmed,
            unusable=unusable,
            is_final=has_ended and self._outbox.is_all_confirmed,
        )
        listeners = leader.entries.listeners(deployment)
        batch = await leader.fleet.read_queue(node, deployment, listeners, reading, wait_s)
        fetched.unusable -= unusable
        if batch.queue != fetched.queue:
            self.gatherer.forget(fetched)
            self._fetched[node] = Fetched(batch.queue)
        return batch

    async def _pass_on(self, node: str, batch: Batch) -> None:
        fetched = self._fetched[node]
        if not self._is_endpoint(node):
            await self.gatherer.take(fetched, batch)
        elif batch.messages:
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

    def _is_endpoint(self, node: str) -> bool:
        return node in self._switch.leader.network.fabric.endpoints
