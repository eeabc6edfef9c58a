"""A running node."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import cast

from tasuki.emulator.engine import Cells, NativeLoop
from tasuki.emulator.node.capacity import CATCH_UP_S
from tasuki.emulator.node.hosts import Hosts
from tasuki.emulator.node.link import FENCE_S
from tasuki.emulator.node.links import Links
from tasuki.emulator.node.poller import Poller
from tasuki.errors import NotFoundError
from tasuki.fabric import TAG_BYTES, Fabric
from tasuki.forwarding import Binding, Changed, HangUp, NodeMachine, NodeRoutes, Progress, SenderRule
from tasuki.forwarding.packets import Loop, Records, Runner, split_records
from tasuki.wire.directory import Directory

# How far a standby's registers may trail the owner's.
TICK_S = 0.05
# How often a lost neighbour is dialled again.
RETRY_S = 0.2


class Node:
    """A switch's or an endpoint's data plane. Use it on its event loop only, and only after `start`.

    `on_change` is called soon after any generation's progress changes in more than its counts, and
    `on_traffic` whenever the counts may differ from those last read.
    """

    def __init__(
        self,
        name: str,
        fabric: Fabric,
        directory: Directory,
        *,
        segments: Callable[[Binding, Mapping[str, Cells]], Runner],
        on_change: Callable[[], None],
        on_traffic: Callable[[], None] = lambda: None,
        fence_s: float = FENCE_S,
        catch_up_s: float = CATCH_UP_S,
        may_rest: bool = True,
        new_loop: Callable[[int], Loop] = NativeLoop,
    ) -> None:
        self.name = name
        self._fabric, self._directory = fabric, directory
        self._on_change, self._on_traffic = on_change, on_traffic
        self._fence_s, self._catch_up_s, self._may_rest = fence_s, catch_up_s, may_rest
        self._machine = NodeMachine(name, fabric, segments=segments, new_cells=Cells, new_loop=new_loop)
        self._hosts: Hosts | None = None
        self._next_turn: asyncio.Handle | None = None
        self._next_tick: asyncio.TimerHandle | None = None
        self._next_retry: asyncio.TimerHandle | None = None

    async def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._poller = Poller(self._pump, may_rest=self._may_rest)
        self._links = Links(
            self.name,
            self._fabric,
            self._directory,
            self._machine,
            self._poller,
            pump=self._pump,
            fence_s=self._fence_s,
            catch_up_s=self._catch_up_s,
        )
        if vxlan := self._directory.nodes[self.name].vxlan:
            self._hosts = Hosts(vxlan, self._machine, self._poller)

    def close(self) -> None:
        """Stops at once, as a crash would."""
        for pending in (self._next_turn, self._next_tick, self._next_retry):
            if pending:
                pending.cancel()
        self._links.close()
        self._poller.close()
        if self._hosts:
            self._hosts.close()

    def add_links(self, fabric: Fabric, directory: Directory) -> None:
        """Takes on the links that it has gained in a larger fabric, while traffic flows."""
        self._machine.add_links(fabric)
        self._links.add_links(fabric, directory)

    def install(self, routes: NodeRoutes) -> None:
        """Raises InputError, and changes nothing, if the routes cannot be followed here."""
        self._machine.install(routes)
        self._after_change()

    def remove(self, generation: int) -> None:
        self._machine.remove(generation)
        self._after_change()

    def commit(self, deployment: str, generations: tuple[int, ...]) -> None:
        self._machine.commit(deployment, generations)
        self._pump()

    def forget(self, deployment: str) -> None:
        self._machine.forget(deployment)

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        """Says who may send on which VNIs. Raises InputError if the rules cannot be followed here."""
        if self._hosts:
            self._hosts.restrict_senders(rules)

    def take_down(self) -> None:
        """Ends every session, refuses new ones, and forgets routes and cells. Counts survive."""
        self._links.in_service = False
        self._machine.reset()
        self._after_change()

    def bring_up(self) -> None:
        self._links.in_service = True

    def progress(self) -> dict[int, Progress]:
        progress = self._machine.progress()
        self._pump()
        return progress

    def once_admitted(self) -> dict[int, Mapping[str, int]]:
        return self._machine.once_admitted()

    def counts(self) -> dict[str, dict[str, int]]:
        if self._hosts:
            self._hosts.count_overflow()
        counts = self._machine.counts()
        self._pump()
        return counts

    def open_segments(self) -> set[str]:
        """The segments that an entry which has not closed can run."""
        return self._machine.open_segments()

    def cells(self, register_id: str) -> Cells | None:
        return cast(Cells | None, self._machine.cells(register_id))

    @contextlib.contextmanager
    def tap(self, neighbour: str, callback: Callable[[bool, bytes], None]) -> Iterator[None]:
        """Shows each packet on a link, its tag in front, and whether this node sent it."""
        if (link := self._links.by_neighbour.get(neighbour)) is None:
            raise NotFoundError(f"{self.name} has no link to {neighbour}.")

        def show(sent: bool, records: Records) -> None:
            for tag, packet in split_records(records):
                if tag >= 0:
                    callback(sent, tag.to_bytes(TAG_BYTES, "big") + packet)

        link.taps.append(show)
        try:
            yield
        finally:
            link.taps.remove(show)

    def _after_change(self) -> None:
        self._pump()
        if self._hosts:
            self._hosts.follow_ports()

    def _pump(self) -> None:
        """Carries out whatever the machine has to say."""
        while True:
            for notice in self._machine.advance():
                if isinstance(notice, Changed):
                    self._loop.call_soon(self._on_change)
                elif isinstance(notice, HangUp):
                    self._links.hang_up(notice.neighbour)
                elif self._hosts:
                    self._hosts.send(notice)
            self._links.flush()
            if self._machine.settled:
                break
        if self._machine.counts_moved:
            self._on_traffic()
        if self._machine.needs_turn and not self._next_turn:
            self._next_turn = self._loop.call_soon(self._turn)
        if not self._next_tick and self._machine.needs_tick:
            self._next_tick = self._loop.call_later(TICK_S, self._tick)
        if not self._next_retry and self._machine.needs_retry:
            self._next_retry = self._loop.call_later(RETRY_S, self._retry)

    def _turn(self) -> None:
        self._next_turn = None
        self._machine.next_turn()
        self._pump()

    def _retry(self) -> None:
        self._next_retry = None
        self._machine.retry()
        self._pump()

    def _tick(self) -> None:
        self._next_tick = None
        self._machine.tick()
        self._pump()
