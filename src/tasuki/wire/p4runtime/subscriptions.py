"""Serves a gNMI subscription from a deployment's ports, as they change.

A leader takes the ports from its state, and a relay from whichever orchestrator leads. So what a subscriber
has been told is kept in the process that it is connected to, and a change of leader is invisible to the
subscriber.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterable, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass

from finsy.proto import gnmi

from tasuki.p4runtime import interfaces
from tasuki.p4runtime.interfaces import Selection
from tasuki.p4runtime.values import invalid
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call

SHORTEST_INTERVAL_NS = 50_000_000
_REST_AFTER_A_NOTIFICATION_S, _REST_FOR_A_VALUE_S = 0.001, 5e-6
"""Pauses, so that a subscription with many paths leaves an orchestrator time for other work."""

_EVERY_INDEX = gnmi.Path(elem=[gnmi.PathElem(name="..."), gnmi.PathElem(name=interfaces.INDEX)])
OF_EVERY_PORT = gnmi.SubscribeRequest(
    subscribe=gnmi.SubscriptionList(subscription=[gnmi.Subscription(path=_EVERY_INDEX)])
).SerializeToString()
"""What a relay asks of each leader."""


class PortNumbers:
    """`numbers` is None until they are first known."""

    def __init__(self) -> None:
        self.numbers: frozenset[int] | None = None
        self.have_changed = asyncio.Event()
        self.times_noted = 0

    def note(self, numbers: frozenset[int]) -> None:
        self.times_noted += 1
        if numbers != self.numbers:
            self.numbers = numbers
            self.have_changed.set()

    async def follow(self, responses: AsyncIterable[bytes]) -> None:
        """Note what one leader answers to `OF_EVERY_PORT`."""
        numbers, is_whole = set[int](), False
        async for encoded in responses:
            response = gnmi.SubscribeResponse.FromString(encoded)
            numbers.update(interfaces.port_in(update.path) for update in response.update.update)
            numbers.difference_update(map(interfaces.port_in, response.update.delete))
            if is_whole := is_whole or response.sync_response:
                self.note(frozenset(numbers))

    async def present(self) -> frozenset[int]:
        while self.numbers is None:
            await self.have_changed.wait()
        self.have_changed.clear()
        return self.numbers


@dataclass(slots=True)
class _WatchedPath:
    """One path of a stream. Changes are sent every `sample_s`, or at once if that is None.

    All values are sent every `repeat_s`. `told` has the ports that the subscriber knows of.
    """

    selection: Selection
    sample_s: float | None
    repeat_s: float
    told: frozenset[int] = frozenset()
    next_sample_s: float = math.inf
    next_repeat_s: float = math.inf

    @classmethod
    def of(cls, selection: Selection, asked: gnmi.Subscription) -> "_WatchedPath":
        heartbeat_s = _seconds(asked.heartbeat_interval) if asked.heartbeat_interval else math.inf
        if asked.mode != gnmi.SubscriptionMode.SAMPLE:
            return cls(selection, None, heartbeat_s)
        sample_s = _seconds(asked.sample_interval or SHORTEST_INTERVAL_NS)
        return cls(selection, sample_s, heartbeat_s if asked.suppress_redundant else sample_s)

    def begin(self, ports: frozenset[int], now_s: float) -> None:
        self.told = self.selection.among(ports)
        self.next_sample_s, self.next_repeat_s = now_s + (self.sample_s or math.inf), now_s + self.repeat_s

    def news(self, ports: frozenset[int], now_s: float) -> Iterator[gnmi.Notification]:
        """A port goes down before it is deleted, since a controller may watch only its status."""
        is_sampled, is_repeated = now_s >= self.next_sample_s, now_s >= self.next_repeat_s
        if self.sample_s is not None and not (is_sampled or is_repeated):
            return
        if is_sampled and self.sample_s is not None:
            self.next_sample_s = max(self.next_sample_s + self.sample_s, now_s)
        if is_repeated:
            self.next_repeat_s = max(self.next_repeat_s + self.repeat_s, now_s)
        before, self.told = self.told, self.selection.among(ports)
        if gone := before - self.told:
            if interfaces.STATUS in self.selection.leaves:
                yield self.selection.values(gone, status="DOWN")
            yield self.selection.deletion(gone)
        if shown := self.told if is_repeated else self.told - before:
            yield self.selection.values(shown)


async def serve(call: Call, keep_current: Callable[[PortNumbers], Coroutine[None, None, None]]) -> None:
    """`keep_current` notes the ports whenever they change, until it is cancelled or raises."""
    request = calls.parse(gnmi.SubscribeRequest, await calls.receive_request(call))
    if not request.subscribe.subscription:
        raise invalid("A subscription begins with a list of paths.")
    asked, ports = request.subscribe, PortNumbers()
    selections = interfaces.select(asked.prefix, [each.path for each in asked.subscription], asked.encoding)
    mode, updates_only = asked.mode, asked.updates_only
    is_a_stream = mode == gnmi.SubscriptionList.STREAM
    watches = list(map(_WatchedPath.of, selections, asked.subscription)) if is_a_stream else []
    del request, asked  # The call may last, and a parsed message is large.
    try:
        async with asyncio.TaskGroup() as tasks:
            keeping = tasks.create_task(keep_current(ports))
            first = await ports.present()
            await _send_all(call, () if updates_only else selections, first)
            if is_a_stream:
                await _stream(call, watches, ports, first)
            while mode == gnmi.SubscriptionList.POLL and (encoded := await calls.receive(call)) is not None:
                if not calls.parse(gnmi.SubscribeRequest, encoded).HasField("poll"):
                    raise invalid("After its list of paths, a subscription that polls sends only polls.")
                keeping.cancel()  # What it has noted may be from before an edit that is live by now.
                keeping = tasks.create_task(keep_current(ports := PortNumbers()))
                await _send_all(call, () if updates_only else selections, await ports.present())
            keeping.cancel()
    except ExceptionGroup as errors:
        raise calls.first_of(errors) from None


async def _stream(
    call: Call, watches: Sequence[_WatchedPath], ports: PortNumbers, first: frozenset[int]
) -> None:
    now_s = time.monotonic()
    for watch in watches:
        watch.begin(first, now_s)
    while True:
        due_s = min(min(watch.next_sample_s, watch.next_repeat_s) for watch in watches)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if due_s == math.inf else due_s - time.monotonic()):
                await ports.have_changed.wait()
        numbers, now_s = await ports.present(), time.monotonic()
        for watch in watches:
            for news in watch.news(numbers, now_s):
                await _notify(call, news)
        await asyncio.sleep(_REST_FOR_A_VALUE_S * len(watches))


async def _send_all(call: Call, selections: Sequence[Selection], ports: frozenset[int]) -> None:
    for selection in selections:
        if selected := selection.among(ports):
            await _notify(call, selection.values(selected))
    await calls.send(call, gnmi.SubscribeResponse(sync_response=True))


async def _notify(call: Call, news: gnmi.Notification) -> None:
    await calls.send(call, gnmi.SubscribeResponse(update=news))
    values = len(news.update) + len(news.delete)
    await asyncio.sleep(_REST_AFTER_A_NOTIFICATION_S + values * _REST_FOR_A_VALUE_S)


def _seconds(interval_ns: int) -> float:
    if interval_ns < SHORTEST_INTERVAL_NS:
        raise invalid(f"An interval is in nanoseconds, and at least {SHORTEST_INTERVAL_NS}.")
    return interval_ns / 1e9
