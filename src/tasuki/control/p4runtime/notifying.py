"""Brings a deployment's digests and idle time-outs from the switches that run it to its controllers.

The leader asks for both, and only while some controller would get them. So switches send nothing by
themselves, the leader sets the pace, and no tenant's traffic can take more than its share of it.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import Counter
from collections.abc import Callable, Container, Hashable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from cachetools import LRUCache
from finsy.proto import p4r

from tasuki.control.p4runtime.switch import Switch
from tasuki.control.pacing import Pace
from tasuki.entries import Kind, Space, TableEntry, TimedRow, View, items
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.forwarding.cpu_port import LONGEST_ABSENCE_S
from tasuki.forwarding.epochs import in_epoch
from tasuki.p4runtime import tables
from tasuki.p4runtime.digests import Digest, DigestLists, Values, weight_of
from tasuki.p4runtime.idle import IdleWatch, WatchedRow, note_counts
from tasuki.p4runtime.pipeline import Pipeline, Table
from tasuki.rollout import version_key

MOST_DIGESTS_PER_S = 2000
MOST_ROWS_READ_PER_S = 20_000
_DIGESTS_FOR_A_FETCH = 10
"""What each fetch that finds any is charged besides."""
_ROWS_IN_A_READ = 1000
_BYTES_IN_A_NOTIFICATION, _NOTIFIED_BYTES_PER_S = 256 << 10, 8 << 20
_KEYS_OF_A_USUAL_ROW = 4
"""A row with more counts as so many rows."""
_SCAN_PAUSE_S = 5e-6
"""After a sweep, for each row that it passed over. So a large table is swept less often."""
_LOOK_AGAIN_S = 0.1
_LINGER_S = 4.0
"""For how long a host is still asked for its last digests, once it has left the routes, beside the time that
they are gathered. A later leader is given those of the 3 s before the last question, so this is longer."""
_WAIT_FOR_FORMER_HOSTS_S = 1.0
_REMEMBERED_HOSTS = 4096
_PASSING_ERRORS = (ConflictError, NotFoundError, UnavailableError)

Found = TypeVar("Found")
Offer = Callable[[Sequence[p4r.StreamMessageResponse]], None]


class _Host(NamedTuple):
    switch: str
    segment: str


async def watch(switch: Switch, offer: Offer) -> None:
    """Run until cancelled."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_DigestPump(switch, offer, tasks).run())
        tasks.create_task(_watch_idle_rows(switch, offer))


async def _look(switch: Switch, pick: Callable[[View], Found]) -> Found:
    """Read the entries that packets meet. The tenant's read rate must neither delay nor end its stream."""
    entries = switch.leader.entries
    while True:
        serving = switch.serving
        try:
            return (await entries.read(switch.found.name, pick, of=serving, is_charged=False)).found
        except UnavailableError:
            if switch.serving == serving:
                raise


async def _pipeline(switch: Switch) -> Pipeline:
    """Return that of the version that serves, since a later one makes no digests and ages no rows."""
    serving = switch.serving
    return (await switch.config(serving.version if serving else None)).pipeline


def _hosts_of(switch: Switch, table_names: Container[str | None]) -> set[_Host]:
    """Find the copies that packets may meet now, of the segments that have any of some tables."""
    state, hosts = switch.leader.state, set[_Host]()
    for generation in state.generations.by_deployment.get(switch.found.id, ()):
        release = state.release(generation.release)
        for segment, copies in zip(release.chain.segments if release else (), generation.hosts, strict=False):
            if any(table.name in table_names for table in segment.needs.tables):
                hosts.update(_Host(copy, segment.id) for copy in copies if copy in generation.routing.lasting)
    return hosts


# Digests


class _DigestPump:
    """Keeps a fetch waiting at each host of a digest's table, and sends the lists as they fall due.

    A digest with other members than it has in the version that serves is dropped, since it would be misread.
    """

    def __init__(self, switch: Switch, offer: Offer, tasks: asyncio.TaskGroup) -> None:
        self._switch, self._offer, self._tasks = switch, offer, tasks
        self._lists = switch.controllers.digest_lists
        self._list_ids = itertools.count(time.time_ns())  # An earlier leader's are not used again.
        self._receivers: list[Hashable] = []
        self._read_since_s = 0.0
        self._looked_s = -math.inf
        """When it last looked at the routes for a controller. A host that joins was not missed before."""
        self._fetches: dict[_Host, asyncio.Task[None]] = {}
        self._unasked: set[_Host] = set()
        """Former hosts that have yet to answer. Their digests are older, and so are to be sent first."""
        self._wanted_s: dict[_Host, float] = {}
        self._fetched_through_us: LRUCache[_Host, int] = LRUCache(_REMEMBERED_HOSTS)
        """A host that returns to the routes still has the digests that it gave before."""
        self._fetched: dict[tuple[str | None, str], list[Values]] = {}  # by the digest's table and layout
        self._layouts: dict[str, dict[str | None, str]] = {}  # by segment, and then by table
        self._has_fetched = asyncio.Event()
        self._next_fetch_s = self._longest_gathering_s = 0.0

    async def run(self) -> None:
        while True:
            self._has_fetched.clear()
            wake_s = time.monotonic() + _LOOK_AGAIN_S
            digests = await self._wanted_digests()
            if digests:
                await self._switch.controllers.wait_for_other_roles()
                await self._learn_layouts(self._former_hosts())
            hosts = _hosts_of(self._switch, {digest.table for digest in digests}) if digests else set()
            former = self._former_hosts().keys() - hosts if digests else set()
            self._unasked |= {host for host in former if host.segment in self._layouts}
            self._fetch_from({host for host in hosts | former if host.segment in self._layouts})
            fetched, self._fetched = self._fetched, {}
            for gone in self._lists.keys() - {digest.id for digest in digests} if digests else ():
                del self._lists[gone]
            for digest in digests:
                with contextlib.suppress(*_PASSING_ERRORS):
                    wake_s = min(
                        wake_s, await self._send(digest, fetched.get((digest.table, digest.layout), []))
                    )
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wake_s - time.monotonic()):
                    await self._has_fetched.wait()

    async def _wanted_digests(self) -> list[Digest]:
        receivers = self._switch.controllers.arbiter.receivers()
        if any(each not in self._receivers for each in receivers):  # It has not seen what is unacknowledged.
            for lists in self._lists.values():
                lists.forget_sent()
        if not self._receivers:
            controllers, now_s = self._switch.controllers, time.monotonic()
            has_returned = controllers.has_inherited and now_s < controllers.inherited_until_s
            self._read_since_s = -math.inf if has_returned or controllers.were_cut_off(now_s) else now_s
        self._receivers = receivers
        if not receivers:
            return []
        return [digest for digest in (await _pipeline(self._switch)).digests.values() if digest.table]

    def _former_hosts(self) -> dict[_Host, int]:
        """Find those that may have left the routes while it was not looking, each with its version."""
        if self._looked_s > -math.inf:
            return {}
        found = self._switch.leader.former_hosts.of(self._switch.found.id)
        return {_Host(*host): version for host, version in found.items()}

    async def _learn_layouts(self, former: Mapping[_Host, int]) -> None:
        """Note those of each segment that is routed or still asked. The version that serves wins."""
        switch, state = self._switch, self._switch.leader.state
        layouts = {host.segment: self._layouts[host.segment] for host in self._fetches}
        routed = [state.release(each.release) for each in state.generations_of(switch.found.id)]
        versions = [(host.segment, version) for host, version in former.items()]
        for release in filter(None, (*routed, switch.serving)):
            versions += [(segment.id, release.version) for segment in release.chain.segments]
        by_version: dict[int, dict[str | None, str]] = {}
        for segment, version in versions:
            if (
                version not in by_version
                and version_key(switch.found.id, version) in switch.leader.state.versions
            ):
                digests = (await switch.config(version)).pipeline.digests.values()
                by_version[version] = {digest.table: digest.layout for digest in digests}
            if version in by_version:
                layouts[segment] = by_version[version]
        self._layouts = layouts

    async def _send(self, digest: Digest, fetched: list[Values]) -> float:
        """Send the lists that are due, and say when the next one is."""
        lists = self._lists.get(digest.id)
        if lists is None or lists.layout != digest.layout:
            lists = self._lists[digest.id] = DigestLists(self._list_ids, digest.layout)
        if not (fetched or lists.is_gathering):
            return math.inf
        config = await _look(self._switch, digest.config_in)
        if config is None:
            self._lists.pop(digest.id, None)
            return math.inf
        gathering_s = min(config.max_timeout_ns / 1e9, LONGEST_ABSENCE_S)
        self._longest_gathering_s = max(self._longest_gathering_s, gathering_s)
        lists.sharers = len(self._lists)
        now_s, responses, pace = time.monotonic(), [], Pace()
        for values in fetched:
            lists.add(values, config, now_s)
        for list_id, messages in list(lists.take_due(config, now_s)):
            message = p4r.DigestList(digest_id=digest.id, list_id=list_id, timestamp=time.time_ns())
            for values in messages:
                message.data.append(digest.write_data(values))
                await pace.step()
            responses.append(p4r.StreamMessageResponse(digest=message))
        self._offer(responses)
        return lists.due_s(config)

    def _fetch_from(self, hosts: set[_Host]) -> None:
        now_s = time.monotonic()
        self._wanted_s.update(dict.fromkeys(hosts, now_s))
        for host in self._fetches.keys() - hosts:
            if not self._receivers or now_s > self._wanted_s[host] + _LINGER_S + self._longest_gathering_s:
                self._fetches.pop(host).cancel()
                del self._wanted_s[host]
                self._unasked.discard(host)
        for host in hosts - self._fetches.keys():
            self._fetches[host] = self._tasks.create_task(self._keep_fetching(host, self._looked_s))
        self._looked_s = now_s if self._receivers else -math.inf

    async def _gathering_times_us(self) -> dict[str, int]:
        """Say, by table, for how long an earlier leader may have held a digest without sending it."""
        times_us = {}
        for digest in (await _pipeline(self._switch)).digests.values():
            if digest.table and (config := await _look(self._switch, digest.config_in)):
                times_us[digest.table] = config.max_timeout_ns // 1000
        return times_us

    async def _keep_fetching(self, host: _Host, joined_s: float) -> None:
        deadline_s = time.monotonic() + _WAIT_FOR_FORMER_HOSTS_S
        while self._unasked and host not in self._unasked and time.monotonic() < deadline_s:  # noqa: ASYNC110
            await asyncio.sleep(_LOOK_AGAIN_S)
        while True:
            await self._switch.controllers.outlast_doubt()
            after_us = self._fetched_through_us.get(host, 0)
            try:
                gathered_us = {} if after_us else await self._gathering_times_us()
                since_s = max(self._read_since_s, joined_s)
                read_for_us = round(min(time.monotonic() - since_s, LONGEST_ABSENCE_S) * 1e6)
                fetched = await self._switch.leader.fleet.fetch_digests(
                    *host, after_us, gathered_us, read_for_us
                )
            except _PASSING_ERRORS:
                self._unasked.discard(host)
                await asyncio.sleep(_LOOK_AGAIN_S)
                continue
            self._unasked.discard(host)
            self._fetched_through_us[host] = fetched.through_us
            if count := sum(len(each) * weight_of(each[0]) for each in fetched.by_table.values() if each):
                for table, messages in fetched.by_table.items():
                    layout = self._layouts[host.segment].get(table, "")
                    self._fetched.setdefault((table, layout), []).extend(messages)
                self._has_fetched.set()
                cost_s = (_DIGESTS_FOR_A_FETCH + count) / MOST_DIGESTS_PER_S
                self._next_fetch_s = max(self._next_fetch_s, time.monotonic()) + cost_s
                await asyncio.sleep(self._next_fetch_s - time.monotonic())


# Idle time-outs


async def _watch_idle_rows(switch: Switch, offer: Offer) -> None:
    watches = switch.controllers.idle_watches
    while True:
        await asyncio.sleep(_LOOK_AGAIN_S)
        if not switch.controllers.arbiter.receivers():
            continue
        timed = {table.name: table for table in (await _pipeline(switch)).tables.values() if table.hits}
        for name in watches.keys() - timed.keys():
            del watches[name]
        for name, table in timed.items():
            if name not in watches or watches[name].table.keys != table.signature.keys:
                watches[name] = IdleWatch(table.signature)
            with contextlib.suppress(*_PASSING_ERRORS):
                await _sweep(switch, table, watches[name], offer)


async def _sweep(switch: Switch, table: Table, watch: IdleWatch, offer: Offer) -> None:
    """Read the counts of all of a table's rows that have time-outs. A host that does not answer ends this."""
    present, row_count = await _look(switch, partial(_timed_rows, table))
    watch.keep_only(present)
    remaining, pace = iter(present.items()), Pace()
    weight = max(1, len(table.signature.keys) // _KEYS_OF_A_USUAL_ROW)
    at_once = _ROWS_IN_A_READ // weight
    while rows := [watch.row(key, value) for key, value in itertools.islice(remaining, at_once)]:
        asked_s = time.monotonic()
        packets = await _count_hits(switch, table, tuple(row.cell for row in rows))
        for idle, size_bytes in _in_notifications(note_counts(rows, packets, asked_s, time.monotonic())):
            response = await _look(switch, partial(_notification, table, idle))
            offer([response] if response.idle_timeout_notification.table_entry else [])
            await asyncio.sleep(size_bytes / _NOTIFIED_BYTES_PER_S)
        await asyncio.sleep(weight * len(rows) / MOST_ROWS_READ_PER_S)
        await pace.step()
    await asyncio.sleep(row_count * _SCAN_PAUSE_S)


def _in_notifications(idle: Sequence[WatchedRow]) -> Iterator[tuple[list[WatchedRow], int]]:
    """Divide rows by their size, since a notification has their metadata. Yield each part with its size."""
    part, size_bytes = list[WatchedRow](), 0
    for row in idle:
        part.append(row)
        size_bytes += len(row.key) + len(row.written.value)
        if size_bytes >= _BYTES_IN_A_NOTIFICATION or row is idle[-1]:
            yield part, size_bytes
            part, size_bytes = [], 0


def _timed_rows(table: Table, view: View) -> tuple[Mapping[bytes, TimedRow], int]:
    """Return a table's items that have time-outs, and how many had to be looked at."""
    if table.name not in view.schema.tables or view.schema.tables[table.name].keys != table.signature.keys:
        raise UnavailableError("The program has just been replaced.")
    return view.rows_that_time_out(table.name), view.count(Space(Kind.ROW, table.name))


async def _count_hits(switch: Switch, table: Table, cells: tuple[int, ...]) -> Counter[int]:
    counter, fleet = table.hits or "", switch.leader.fleet
    releases = switch.leader.state.releases_of(switch.deployment)
    only = {in_epoch(counter, release.build.counter_epoch): cells for release in releases}
    reads = (fleet.read_counters(*host, only) for host in _hosts_of(switch, {table.name}))
    packets: Counter[int] = Counter()
    for counts in await asyncio.gather(*reads):
        for of_one_epoch in counts.values():
            packets.update({cell: count for cell, (count, _) in of_one_epoch.items()})
    return packets


def _notification(table: Table, idle: Sequence[WatchedRow], view: View) -> p4r.StreamMessageResponse:
    """Name those of some idle rows that have not been written or deleted while their counts were read."""
    notification = p4r.IdleTimeoutNotification(timestamp=time.time_ns())
    for watched in idle:
        if view.timed_row(table.name, watched.key) == watched.written:
            row = items.unpack(
                Space(Kind.ROW, table.name),
                watched.key,
                items.body_in(watched.written.value),
                {table.name: table.signature},
            )
            if isinstance(row, TableEntry):
                notification.table_entry.append(tables.write_without_action(table, row))
    return p4r.StreamMessageResponse(idle_timeout_notification=notification)
