"""Gathers the digests that are fetched for one stream into lists, and sends each list as it falls due.

A digest that is being gathered stays unconfirmed in its switch's queue, so it survives a change of leader. A
digest whose members differ from those in the serving version would be misread, so its switch is told to count
it instead.
"""

import asyncio
import itertools
import math
import time
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from finsy.proto import p4r

from tasuki import p4
from tasuki.control.p4runtime.outbox import Response, StreamOutbox
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.forwarding.controller_queue import ListenerBatch, Message, position_key
from tasuki.forwarding.cpu_port import Origin
from tasuki.p4runtime.digests import DigestInfo, DigestLists, weight_of
from tasuki.p4runtime.pipeline import PipelineInfo

MOST_DIGESTS_PER_S, MOST_LISTS_PER_S = 50_000, 4000
_DIGESTS_FOR_A_FETCH = 250
"""The least cost, in digests, of a fetch that returns any digest."""
_TIME_TO_FETCH_S = 0.05
"""So much of the time that has gone by is credited to a batch, or each round trip would lower the rate."""
_DIGESTS_FOR_A_SLOW_ONE = 10
"""The cost, in plain digests, of a digest that is not plain or whose program translates types to strings."""
_DIGESTS_IN_A_STEP = 200
_LOOK_AGAIN_S = 0.1


@dataclass(eq=False, slots=True)
class Fetched:
    """What one stream has fetched from one queue. Its node has yet to hear of the `unusable` messages."""

    queue: str = ""
    through: int = 0
    unusable: set[int] = field(default_factory=set)
    kinds: set[str] = field(default_factory=set)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


@dataclass(slots=True)
class _Gathering:
    """The list that is being gathered for one digest.

    `places` has the queue and the number of each message in it, in order.
    """

    digest: DigestInfo
    lists: DigestLists
    pipeline: PipelineInfo
    places: deque[tuple[Fetched, int]] = field(default_factory=deque)


class Gatherer:
    def __init__(self, switch: TenantSwitch, outbox: StreamOutbox) -> None:
        self._switch, self._outbox = switch, outbox
        self._list_ids = itertools.count(time.time_ns())  # An earlier leader's are not used again.
        self._gatherings: dict[str, _Gathering] = {}  # by the digest's table
        self._queues: set[Fetched] = set()
        self._delivered: dict[str, int] = {}
        self._counter_epoch = 0
        self._turn = asyncio.Lock()
        self._has_gathered = asyncio.Event()
        self._due_s, self._next_fetch_s = math.inf, 0.0

    def acknowledge(self, digest_id: int, list_id: int) -> None:
        for gathering in self._gatherings.values():
            if gathering.digest.id == digest_id:
                gathering.lists.acknowledge(list_id)

    def forget(self, fetched: Fetched) -> None:
        """Note that a queue is no longer on its node. If it is in the store, the next `take` says so."""
        self._queues.discard(fetched)

    async def take(self, fetched: Fetched, batch: ListenerBatch) -> None:
        """Gather a switch's digests, and return once more may be fetched.

        If this raises, no digest was taken.
        """
        async with self._turn:
            layouts = await self._layouts_of([message for _, message in batch.messages])
            configs = await self._follow_the_program({message.kind for _, message in batch.messages})
            self._queues.add(fetched)
            now_s, charge = time.monotonic(), self._weigh(batch)
            for (number, message), layout in zip(batch.messages, layouts, strict=True):
                gathering, values = self._gatherings.get(message.kind), (message.widths, message.data)
                if gathering and gathering.digest.layout == layout:
                    if gathering.lists.add(values, configs[message.kind], now_s):
                        gathering.places.append((fetched, number))
                else:
                    fetched.unusable.add(number)
                fetched.through = number
                fetched.kinds.add(message.kind)
            await self._send_lists(configs, at_once=batch.must_confirm)
        if charge:
            self._has_gathered.set()
            self._next_fetch_s += max(_DIGESTS_FOR_A_FETCH, charge) / MOST_DIGESTS_PER_S
            await asyncio.sleep(self._next_fetch_s - time.monotonic())

    def _weigh(self, batch: ListenerBatch) -> int:
        """Tell each list how much its messages weigh, and say for how many usual digests a batch counts."""
        charge = 0
        for (kind, widths), count in Counter((each.kind, each.widths) for _, each in batch.messages).items():
            weight = weight_of(widths)
            if gathering := self._gatherings.get(kind):
                gathering.lists.weight = weight
                if not gathering.digest.is_plain or gathering.pipeline.strings:
                    weight *= _DIGESTS_FOR_A_SLOW_ONE
            charge += count * weight
        return charge

    async def send_as_they_fall_due(self) -> None:
        while True:
            self._has_gathered.clear()
            if self._due_s == math.inf:
                await self._has_gathered.wait()
                continue
            await asyncio.sleep(min(self._due_s - time.monotonic(), _LOOK_AGAIN_S))
            try:
                async with self._turn:
                    await self._send_lists(await self._follow_the_program(set()), at_once=False)
            except PASSING_ERRORS:
                await asyncio.sleep(_LOOK_AGAIN_S)

    async def _layouts_of(self, messages: Sequence[Message]) -> list[str | None]:
        """Say which members each was made with. If its segment serves, they are the serving version's."""
        switch, serving = self._switch, self._switch.serving
        served = {segment.id: serving.version for segment in serving.chain.segments} if serving else {}
        versions = [served.get(message.segment, message.origin.version) for message in messages]
        layouts = {}
        for version in set(versions):
            if pipeline := await switch.pipeline_of(Origin(version=version)):
                for digest in pipeline.digests.values():
                    layouts[version, digest.table] = digest.layout
        return [layouts.get((version, each.kind)) for version, each in zip(versions, messages, strict=True)]

    async def _follow_the_program(self, arriving: set[str]) -> dict[str, p4.DigestConfig]:
        """Return the configs of the digests that arrive or are gathered. Give up any that have changed."""
        tables = arriving | {table for table, each in self._gatherings.items() if each.places}
        if not tables:
            return {}
        pipeline = await self._switch.serving_pipeline()
        digests = {each.table: each for each in pipeline.digests.values()}
        configs = {}
        for table in tables & digests.keys():
            if table and (config := await self._switch.look(digests[table].config_in)):
                configs[table] = config
        for table, gathering in list(self._gatherings.items()):
            is_off = table in tables and table not in configs
            if is_off or table not in digests or digests[table].layout != gathering.digest.layout:
                for fetched, number in self._gatherings.pop(table).places:
                    fetched.unusable.add(number)
        self._follow_fresh_starts()
        for table in configs:
            new = _Gathering(digests[table], DigestLists(self._list_ids), pipeline)
            gathering = self._gatherings.setdefault(table, new)
            gathering.digest, gathering.pipeline = digests[table], pipeline
        for gathering in self._gatherings.values():
            gathering.lists.sharers = len(self._gatherings) * len(
                self._switch.controllers.arbiter.receivers()
            )
        return configs

    def _follow_fresh_starts(self) -> None:
        """A pipeline that starts with no entries or counts suppresses none of the last one's digests."""
        if (serving := self._switch.serving) and serving.build.counter_epoch != self._counter_epoch:
            self._counter_epoch = serving.build.counter_epoch
            for gathering in self._gatherings.values():
                gathering.lists.acknowledge_all()

    async def _send_lists(self, configs: dict[str, p4.DigestConfig], *, at_once: bool) -> None:
        responses, pace, began_s, self._due_s = [], Pace(), time.monotonic(), math.inf
        for table, config in configs.items():
            gathering = self._gatherings[table]
            for list_id, messages in list(
                gathering.lists.take_due(config, time.monotonic(), at_once=at_once)
            ):
                listed = p4r.DigestList(
                    digest_id=gathering.digest.id, list_id=list_id, timestamp=time.time_ns()
                )
                count = max(1, _DIGESTS_IN_A_STEP // gathering.lists.weight)
                for start in range(0, len(messages), count):
                    gathering.digest.add_to(listed, messages[start : start + count])
                    await pace.step()
                for _ in messages:
                    gathering.places.popleft()
                self._switch.translator(gathering.pipeline).to_strings(listed)
                responses.append(Response(digest=listed))
            self._due_s = min(self._due_s, gathering.lists.due_s(config))
        self._next_fetch_s = max(self._next_fetch_s, began_s - _TIME_TO_FETCH_S)
        self._next_fetch_s += len(responses) / MOST_LISTS_PER_S
        positions = self._positions()
        reached = {key: number for key, number in positions.items() if number != self._delivered.get(key)}
        if responses or reached:
            self._delivered = positions
            await self._outbox.deliver([(responses, reached)])

    def _positions(self) -> dict[str, int]:
        """No position passes a digest that is still being gathered, or whose loss is yet to be counted."""
        positions = {
            (fetched, kind): min(fetched.unusable, default=fetched.through + 1) - 1
            for fetched in self._queues
            for kind in fetched.kinds
        }
        for kind, gathering in self._gatherings.items():
            for fetched, number in gathering.places:
                if (fetched, kind) in positions:
                    positions[fetched, kind] = min(positions[fetched, kind], number - 1)
        return {position_key(fetched.queue, kind): number for (fetched, kind), number in positions.items()}
