"""Makes one node match its latest config, and passes its reports up."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec
import structlog

from tasuki.control.domain.blobs import FetchedBlobs
from tasuki.control.domain.holdings import NodeHoldings, Preparation, Wanted, banks_of_all
from tasuki.control.domain.messages import Configure, FromController, Outranked, RelayedFeed, ReportPatch
from tasuki.control.domain.spares import SpareChannels
from tasuki.errors import ConflictError, InputError, NotFoundError, TasukiError, UnavailableError
from tasuki.net.grpc_channel import NodeChannel
from tasuki.system.cancelling import unless_cancelled
from tasuki.wire.directory import Address, Directory
from tasuki.wire.keepalive import KeepaliveSender
from tasuki.wire.p4runtime.client import EncodedFed, NodeClient
from tasuki.wire.p4runtime.externs import BankKey, DeviceConfig, PrepareBanksOrder, Query, RecableOrder
from tasuki.wire.p4runtime.service import ElectionId
from tasuki.wire.process_probe import ProcessState, ProcessStates
from tasuki.wire.watchdog import PeerWatch, Watchdog

LARGE_BANK_BYTES = 512 << 10
"""Some 20,000 rows. For a smaller bank, a second round trip would cost more than it spares other tenants."""
_FIRST_REDIAL_S = 0.02
_LONGEST_REDIAL_S = 0.4
_BLOB_RETRY_S = 0.2
_MOST_QUEUED_FEEDS = 256
_DEAD_INTERVAL_WHEN_WORKING = 40
# A hundred handshakes in one turn of the loop silence a controller for so long that it loses its nodes.
_TLS_DIAL_GAP_S = 0.003

_Banks = dict[BankKey, bytes]

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Surroundings:
    """What all the drivers of one controller share while it follows one leader."""

    directory: Directory
    watchdog: Watchdog
    process_states: ProcessStates
    blobs: FetchedBlobs
    tell_leader: Callable[[FromController], None]
    spares: SpareChannels
    has_leader_gone: asyncio.Event = field(default_factory=asyncio.Event)
    dial_turn: asyncio.Lock = field(default_factory=asyncio.Lock)


class Driver:
    """Drives one node, with at most one write under way.

    Configs that arrive meanwhile are merged into the next write.
    """

    def __init__(
        self, node: str, election_id: ElectionId, around: Surroundings, recabling: RecableOrder | None = None
    ) -> None:
        self._recabling = recabling
        self._node = node
        self._election_id = election_id
        self._around = around
        self._wanted: Wanted | None = None
        self._config_changed = asyncio.Event()
        self._write_timer: asyncio.TimerHandle | None = None
        self._client: NodeClient | None = None
        self._dialled = asyncio.Event()
        self._banks_have_come = asyncio.Event()
        self._preparing: dict[asyncio.Task[bool], Callable[..., None]] = {}
        self._outranked = False
        self._feeds: asyncio.Queue[bytes] = asyncio.Queue(_MOST_QUEUED_FEEDS)

    def configure(self, config: Configure) -> None:
        self._wanted = Wanted.after(self._wanted, config, time.monotonic())
        if any(each and each.banks for each in config.routes.values()):
            self._banks_have_come.set()
        if self._write_timer:
            self._write_timer.cancel()
        if (wait_s := self._wanted.due_s - time.monotonic()) > 0:
            self._write_timer = asyncio.get_running_loop().call_later(wait_s, self._config_changed.set)
        else:
            self._config_changed.set()

    def feed(self, encoded: bytes) -> None:
        """Pass a feed on. The leader sends another if no answer comes, so this may drop it."""
        if self._client is not None and not self._feeds.full():
            self._feeds.put_nowait(encoded)

    async def ask(self, query: Query) -> bytes:
        await self._dialled.wait()
        if self._client is None:
            raise UnavailableError(f"{self._node} cannot be reached.")
        return await self._client.ask(query)

    async def run(self) -> None:
        """Dials again and again, until cancelled or outranked."""
        clock = asyncio.get_running_loop().time
        wait_s = _FIRST_REDIAL_S
        said: ProcessState | None = ProcessState.UNKNOWN
        lost_s = time.monotonic()
        while not self._outranked:
            dialled_at = clock()
            try:
                await unless_cancelled(self._session())
            except* (TasukiError, OSError) as failures:
                if self._client is not None:
                    lost_s = time.monotonic()  # An earlier answer may be about the node's previous process.
                death = self._around.process_states.death_of(self._node, after_s=lost_s)
                if self._client is not None or death != said:
                    log.info("node unreachable", node=self._node, why=repr(failures.exceptions[0]))
                    self._report(None, death)
                    said = death
            finally:
                self._client = None
                self._dialled.set()
                while self._preparing:
                    self._preparing.popitem()[0].cancel()
            if clock() - dialled_at > _LONGEST_REDIAL_S:
                wait_s = _FIRST_REDIAL_S
            await asyncio.sleep(wait_s)
            wait_s = min(2 * wait_s, _LONGEST_REDIAL_S)

    async def _session(self) -> None:
        address = self._around.directory.nodes[self._node].p4runtime
        spare = self._around.spares.take(address)
        if self._around.directory.tls and not spare:
            async with self._around.dial_turn:
                await asyncio.sleep(_TLS_DIAL_GAP_S)
        client = NodeClient(self._node, self._around.directory, self._election_id, spare)
        keep = partial(self._keep_for_next_leader, address)
        dead_interval = partial(self._dead_interval, client)
        async with self._around.watchdog.watching(dead_interval) as watch, client.connected(keep):
            await self._hear(client, watch)
            self._client = client
            self._dialled.set()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._probe(client, watch))
                tasks.create_task(self._follow_configs(client))
                tasks.create_task(self._pass_feeds(client))
                while True:
                    await self._hear(client, watch)

    def _keep_for_next_leader(self, address: Address, channel: NodeChannel) -> bool:
        if is_worth_keeping := self._around.has_leader_gone.is_set() and self._client is not None:
            self._around.spares.keep(address, channel)
        return is_worth_keeping

    def _dead_interval(self, client: NodeClient) -> int:
        """Routes laid around a node that is only slow would cost packets, and give the rest more work."""
        is_working = self._around.process_states.of(self._node) is ProcessState.WORKING
        return _DEAD_INTERVAL_WHEN_WORKING if is_working and not client.has_no_path else 1

    async def _hear(self, client: NodeClient, watch: PeerWatch) -> None:
        message = await client.receive()
        watch.heard()
        if isinstance(message, EncodedFed):
            self._around.tell_leader(RelayedFeed(self._node, message.encoded))
        elif isinstance(message, bytes):
            self._report(message)
        elif message is not None and message > self._election_id:
            self._outranked = True
            self._around.tell_leader(Outranked(message))
            raise ConflictError(f"{self._node} follows {message}.")

    def _report(self, encoded: bytes | None, death: ProcessState | None = None) -> None:
        fate = death is not None, death is ProcessState.GONE_WITH_CELLS
        self._around.tell_leader(ReportPatch(self._node, self._election_id.assignment, encoded, *fate))

    async def _probe(self, client: NodeClient, watch: PeerWatch) -> None:
        directory = self._around.directory
        keepalive = KeepaliveSender(directory.nodes[self._node].p4runtime, self._election_id, watch.heard)
        with contextlib.closing(keepalive):
            while True:
                unanswered = await watch.probe_due()
                if unanswered or directory.tls or client.has_no_path:
                    await client.probe()
                else:
                    keepalive.send()

    async def _pass_feeds(self, client: NodeClient) -> None:
        while True:
            await client.feed(await self._feeds.get())

    async def _follow_configs(self, client: NodeClient) -> None:
        if self._recabling:  # Before any write, so that no node gets routes for a fabric that it has not.
            await client.ask(self._recabling)
        if self._wanted is None:  # A new leader waits for every node's report, and for no inventory.
            await self._config_changed.wait()
        holdings = NodeHoldings(await client.inventory())
        while True:
            self._config_changed.clear()
            try:
                if self._wanted is not None:
                    self._wanted.begin_write()
                    await self._match(client, holdings, self._wanted)
            except NotFoundError as error:
                log.warning("content missing", node=self._node, why=str(error))
                await asyncio.sleep(_BLOB_RETRY_S)
                continue
            except InputError as error:
                # The node reports the rejection itself, and only another config can help.
                log.warning("config rejected", node=self._node, why=str(error))
                holdings = NodeHoldings(await client.inventory())
            await self._config_changed.wait()

    async def _match(self, client: NodeClient, holdings: NodeHoldings, wanted: Wanted) -> None:
        config, blobs = wanted.config, self._around.blobs
        if not holdings.accepts(config):
            return
        if pipeline := holdings.pipeline_to_load(config):
            programs = await blobs.get(segment.program for segment in pipeline.segments)
            loading = DeviceConfig(config.boot, config.revision, pipeline, programs)
            await self._reprogram(client, holdings, loading)
            holdings.note_loaded(config, pipeline, (await client.inventory()).unloaded)
            if self._config_changed.is_set():  # Routes have come during the outage, and are awaited.
                return
        self._end_preparations()
        banks = await self._fetch(holdings.banks_to_add(wanted))
        large = _take_out_large(holdings, wanted, banks)
        for order in holdings.cells_to_restore(wanted):
            await client.ask(order)
        change = holdings.change(wanted, {key.digest: content for key, content in banks.items()})
        # A bank may be large, and on the stream it would hold up probes and other tenants' feeds.
        await (client.write(change) if banks else client.write_on_stream(change))
        holdings.note_written(wanted, change)
        self._prepare_beside_writes(
            client, holdings.preparation, large
        )  # The write may have made their room.

    async def _reprogram(self, client: NodeClient, holdings: NodeHoldings, order: DeviceConfig) -> None:
        """Have the switch parse banks during its outage, if their routes come early."""
        holdings.note_loading(order.pipeline)
        self._banks_have_come.clear()
        preparing = asyncio.create_task(self._prepare_early_banks(client, holdings))
        try:
            await client.reprogram(order)
            if self._banks_have_come.is_set():
                await preparing
        finally:
            preparing.cancel()

    async def _prepare_early_banks(self, client: NodeClient, holdings: NodeHoldings) -> None:
        await self._banks_have_come.wait()
        if (wanted := self._wanted) is None:
            return
        with contextlib.suppress(NotFoundError):  # The write that follows meets the same, and deals with it.
            banks = await self._fetch(banks_of_all(wanted.routes))
            large = _take_out_large(holdings, wanted, banks)
            self._prepare_beside_writes(client, holdings.preparation, large)
            if banks and await _prepare(client, holdings.preparation.pipeline, banks):
                holdings.preparation.ready |= frozenset(banks)

    async def _fetch(self, keys: frozenset[BankKey]) -> _Banks:
        contents = await self._around.blobs.get(key.digest for key in keys)
        return {key: contents[key.digest] for key in keys}

    def _prepare_beside_writes(self, client: NodeClient, preparation: Preparation, banks: _Banks) -> None:
        if banks:
            task = asyncio.create_task(_prepare(client, preparation.pipeline, banks))
            task.add_done_callback(lambda _: self._config_changed.set())
            self._preparing[task] = partial(preparation.end, frozenset(banks))

    def _end_preparations(self) -> None:
        for task in [each for each in self._preparing if each.done()]:
            self._preparing.pop(task)(are_ready=task.result())


def _take_out_large(holdings: NodeHoldings, wanted: Wanted, banks: _Banks) -> _Banks:
    """Remove and return the banks that are to be prepared beside the writes."""
    large = {key for key, content in banks.items() if len(content) >= LARGE_BANK_BYTES}
    return {key: banks.pop(key) for key in holdings.begin_preparing(wanted, large)}


async def _prepare(client: NodeClient, pipeline: int, banks: _Banks) -> bool:
    with contextlib.suppress(TasukiError, OSError):  # A write meets the same, and deals with it.
        return msgspec.json.decode(await client.ask(PrepareBanksOrder(pipeline, banks)), type=bool)
    return False
