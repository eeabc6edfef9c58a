"""Which roles get a deployment's packet-ins and digests, and which stream reads for each.

A role becomes a *listener* when it gets a primary controller, and this is stored before the primary is told.
The role remains a listener through changes of leader and broken relays, until its primary disconnects
deliberately. So every leader knows for which roles the nodes must queue messages, even before any controller
has connected to it.
"""

import asyncio
import contextlib
import contextvars
from collections.abc import Callable

from tasuki.control.leading.leader import Leader
from tasuki.control.p4runtime.outbox import StreamOutbox
from tasuki.control.p4runtime.reading import QueueReader, QueueSource, sources_with_messages
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.errors import NotFoundError
from tasuki.wire.p4runtime import calls

_HAND_OVER_WITHIN_S = 1.0
"""The time limit for each step of ending a reader, since the role's next primary waits.

Messages that the limit cuts off are counted.
"""
_POLL_S = 0.01
_EXPIRE_EVERY_S = 0.25

_latest: dict[tuple[Leader, str, str], "Listening"] = {}
"""By deployment and role. Each outlasts its stream, until it has told the nodes how far that came."""


class Listening:
    """One stream's time as the primary of a role. It begins at once, and lasts until `end` is called."""

    def __init__(
        self,
        switch: TenantSwitch,
        role: str,
        stream: str,
        outbox: StreamOutbox,
        on_failure: Callable[[BaseException], None],
    ) -> None:
        self._switch, self._role, self._outbox = switch, role, outbox
        self.reader = QueueReader(switch, role, stream, outbox)
        self._on_failure = on_failure
        self._has_ended = asyncio.Event()
        self._may_return = False
        self._key = switch.leader, switch.found.id, role
        set_listener(switch, role, listens=True)
        earlier, _latest[self._key] = _latest.get(self._key), self
        self._task: asyncio.Task[None] = asyncio.create_task(
            self._run(earlier._task if earlier else None), context=contextvars.Context()
        )

    def end(self, *, may_return: bool) -> None:
        self._may_return = may_return
        self._has_ended.set()

    async def _run(self, earlier: asyncio.Task[None] | None) -> None:
        try:
            if earlier:
                await asyncio.wait([earlier])
            await self._read()
            await self._hand_over()
        finally:
            if _latest[self._key] is self:
                del _latest[self._key]

    async def _read(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                reading = tasks.create_task(self.reader.run())
                await self._has_ended.wait()
                reading.cancel()
        except ExceptionGroup as errors:
            self._on_failure(calls.first_of(errors))
            await self._has_ended.wait()

    async def _hand_over(self) -> None:
        """The nodes hear how far it came before its role goes, or they would count too much as lost."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_WITHIN_S):
                while self._outbox.may_confirm_more:  # noqa: ASYNC110
                    await asyncio.sleep(_POLL_S)
        await self._tell_the_nodes()
        if _latest[self._key] is self and not self._may_return:
            set_listener(self._switch, self._role, listens=False)
            await self._tell_the_nodes()

    async def _tell_the_nodes(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_WITHIN_S):
                await self.reader.tell_the_nodes()


def set_listener(switch: TenantSwitch, role: str, *, listens: bool) -> None:
    entries, deployment = switch.leader.entries, switch.found.id
    with contextlib.suppress(NotFoundError):
        others = entries.listeners(deployment) - {role}
        entries.note_listeners(deployment, others | {role} if listens else others)


async def expire_unheard_packet_ins(leader: Leader) -> None:
    """Tell each queue in which packet-ins wait if no role listens to them. Run until cancelled.

    An endpoint never expires packet-ins by itself: it cannot tell a missing listener from an absent leader or
    controller.
    """

    async def tell(source: QueueSource, deployment: str) -> None:
        with contextlib.suppress(*PASSING_ERRORS):
            if not leader.entries.listeners(deployment):
                await source.read(leader, deployment, None)

    telling: dict[tuple[QueueSource, str], asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(_EXPIRE_EVERY_S)
            telling = {key: task for key, task in telling.items() if not task.done()}
            state = leader.state
            stored_for = (queue.summary.deployment for queue in state.stored_queues.values())
            for deployment in {*state.tallies.queues, *stored_for}:
                for source in sources_with_messages(state, deployment):
                    if source.has_packet_ins and (source, deployment) not in telling:
                        telling[source, deployment] = tasks.create_task(tell(source, deployment))
