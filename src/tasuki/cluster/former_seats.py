"""What a machine still owes the store after a layout has moved its member away.

Its log may have writes that only one other disk has. So until both others hold every write and know that
the seat is given up, it bears witness, and runs the member whenever one of them does not answer.
"""

import asyncio
import signal
from contextlib import closing
from functools import partial
from typing import TYPE_CHECKING

import structlog

from tasuki.cluster.layout.blueprint import Blueprint, Seat
from tasuki.cluster.processes.children import Children
from tasuki.cluster.processes.messages import RELEASE_SIGNAL, Spawn
from tasuki.cluster.state import StateFolder
from tasuki.errors import ConflictError, TasukiError

if TYPE_CHECKING:
    from tasuki.cluster.etcd import EtcdMember

_LOOK_EVERY_S = 1.0

log = structlog.get_logger()


class FormerSeats:
    def __init__(
        self, machine: str, state: StateFolder, children: Children, tasks: asyncio.TaskGroup
    ) -> None:
        self._machine = machine
        self._state = state
        self._children = children
        self._tasks = tasks
        self._kept: dict[Seat, tuple[EtcdMember, asyncio.Task[None]]] = {}
        self._needed: set[str] = set()

    def follow(self, blueprint: Blueprint) -> None:
        """Look after the last seat here of each member that a blueprint has on another machine."""
        last_here = {seat.name: seat for seat in blueprint.former_seats if seat.machine == self._machine}
        host = blueprint.machines[self._machine].host  # A removed machine's name may have been used again.
        wanted = {
            seat
            for name, seat in last_here.items()
            if seat.host == host and blueprint.seat(name).machine != self._machine
        }
        for seat in self._kept.keys() - wanted:
            self._kept.pop(seat)[1].cancel()
        for member, _ in self._kept.values():
            member.blueprint = blueprint
        for seat in wanted - self._kept.keys():
            from tasuki.cluster.etcd import EtcdMember

            member = EtcdMember(seat.name, blueprint, self._state, former_seat=seat)
            self._kept[seat] = member, self._tasks.create_task(self._keep(member))

    def require_idle(self) -> None:
        if self._needed:
            raise ConflictError(
                f"Another store member is down, so the store cannot do without {min(self._needed)} here yet."
            )

    async def _keep(self, member: "EtcdMember") -> None:
        """Return once the seat is given up."""
        while True:
            try:
                with closing(member.bear_witness()):
                    while not await member.give_up_seat():
                        if await member.is_needed():
                            await self._run_while_needed(member)
                        await asyncio.sleep(_LOOK_EVERY_S)
            except (OSError, TasukiError) as error:
                log.error("a store member's former seat fails", name=member.seat.name, error=str(error))
                await asyncio.sleep(_LOOK_EVERY_S)
            else:
                return

    async def _run_while_needed(self, member: "EtcdMember") -> None:
        name = member.seat.name
        self._needed.add(name)
        try:
            child = await self._children.spawn(Spawn(f"former-{name}", member.command, held=True))
            admission = self._tasks.create_task(member.admit(partial(child.signal, RELEASE_SIGNAL)))
            try:
                while child.running and await member.is_needed():  # noqa: ASYNC110
                    await asyncio.sleep(_LOOK_EVERY_S)
            finally:
                admission.cancel()
                child.signal(signal.SIGKILL)
            member.note_exit(crashed=await child.wait() > 0)
        finally:
            self._needed.discard(name)
