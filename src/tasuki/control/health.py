"""Watches every part of the cluster for the operator, and puts each failure and recovery on the timeline.

This module only informs the operator. The planner decides from its own, quicker view of the nodes.
"""

import asyncio
import contextlib
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path

import httpx
from cryptography import x509

from tasuki import api
from tasuki.control.leading.leader import Leader
from tasuki.control.settings import OrchestratorSettings
from tasuki.control.views.hardware import Presence
from tasuki.errors import UnavailableError
from tasuki.rollout import AdminState, Situation, State
from tasuki.rollout.hardware.outages import is_said_off
from tasuki.rollout.view.giving_up import missed_since_s, nodes_on
from tasuki.store import Store

LOOK_EVERY_S = 1.0
ANSWER_WITHIN_S = 2.0
_ON_TIME_WITHIN_S = 0.25
RESTART_TAKES_S = 10.0
_REPORTS_WITHIN_S = 5.0
"""A supervisor reports every second, and gives an orchestrator 3 s to answer."""
_MOST_NAMED = 4

Parts = Mapping[str, api.Role]


def presence_of(
    machine: str, leader: Leader, settings: OrchestratorSettings, heard_s: Mapping[str, float]
) -> Presence:
    """Say what answers on a machine. `heard_s` has each supervisor's last report, on the monotonic clock."""
    situation, control = leader.situation(), settings.machines.get(machine, ())
    if time.monotonic() < heard_s.get(machine, -math.inf) + _REPORTS_WITHIN_S:
        return Presence(control, None, is_silent=False)
    nodes, down = nodes_on(situation, machine), situation.observed.down
    has_a_controller = any(each.alive and each.name in control for each in leader.fleet.controllers())
    answers = has_a_controller or any(node not in down for node in nodes)
    silent_s = time.monotonic() - max(heard_s.get(machine, 0.0), leader.began_s)
    if nodes and not answers and heard_s.get(machine, 0.0) < leader.began_s:  # An earlier leader missed it.
        silent_s = max(silent_s, situation.now_s - max(missed_since_s(situation, node) for node in nodes))
    is_unheard = silent_s > _REPORTS_WITHIN_S
    return Presence(control, silent_s if is_unheard else None, is_silent=is_unheard and not answers)


class HealthChecks:
    """One leader's health checks. A part has failed once it was down in two checks in a row.

    One check is enough if it timed out, unless the leader itself was stalled meanwhile.
    """

    def __init__(self, leader: Leader, store: Store, settings: OrchestratorSettings) -> None:
        self.failures: dict[str, api.Failure] = {}
        self._leader = leader
        self._store = store
        self._settings = settings
        self._failed_peers: Parts = {}

    async def run(self) -> None:
        """Check peers and nodes in separate tasks, since a silent peer takes seconds to time out."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_peers())
            earlier: Parts = {}
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                down = self._look_at_the_fleet()
                await self._note({**self._failed_peers, **_in_both(earlier, down)})
                earlier = down

    async def _watch_peers(self) -> None:
        earlier: Parts = {}
        tls = self._settings.directory.tls
        verify = ssl.create_default_context(cafile=tls.authority) if tls else False
        async with httpx.AsyncClient(verify=verify, trust_env=False, timeout=ANSWER_WITHIN_S) as client:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                began_s = time.monotonic()
                down = await self._look_at_peers(client)
                has_timed_out = abs(time.monotonic() - began_s - ANSWER_WITHIN_S) < _ON_TIME_WITHIN_S
                self._failed_peers, earlier = down if has_timed_out else _in_both(earlier, down), down

    async def _look_at_peers(self, client: httpx.AsyncClient) -> Parts:
        """Return the store's members and the orchestrators that do not answer now."""
        others = [name for name in self._settings.directory.orchestrators if name != self._settings.name]
        silent, answers = await asyncio.gather(
            self._store.silent_members(ANSWER_WITHIN_S),
            asyncio.gather(*(self._answers(client, name) for name in others)),
        )
        down: dict[str, api.Role] = {self._settings.store_members.get(each, each): "store" for each in silent}
        down |= {name: "orchestrator" for name, is_up in zip(others, answers, strict=True) if not is_up}
        return down

    def _look_at_the_fleet(self) -> Parts:
        """Return the controllers and the nodes that do not answer now."""
        controllers = self._leader.fleet.controllers()
        down: dict[str, api.Role] = {each.name: "controller" for each in controllers if not each.alive}
        situation = self._leader.situation()
        for name in () if situation.state.stop else situation.observed.down:
            is_due_back = situation.now_s < situation.observed.down[name] + RESTART_TAKES_S
            if situation.state.node(name).is_restarting and is_due_back:
                continue
            if situation.admin_state(name) is not AdminState.DRAINED:  # A drained switch may be off.
                down[name] = "switch" if name in situation.fabric.switches else "endpoint"
        return down

    async def _answers(self, client: httpx.AsyncClient, orchestrator: str) -> bool:
        directory = self._settings.directory
        url = f"{'https' if directory.tls else 'http'}://{directory.orchestrators[orchestrator]}/healthz"
        try:
            return (await client.get(url)).is_success
        except httpx.HTTPError:
            return False

    async def _note(self, failed: Parts) -> None:
        new = {name: role for name, role in failed.items() if name not in self.failures}
        ended = [self.failures.pop(name) for name in self.failures.keys() - failed.keys()]
        still_silent = self._leader.situation().observed.down  # Such a switch has only been drained.
        back = {each.name: each.role for each in ended if each.name not in still_silent}
        for name, role in new.items():
            self.failures[name] = api.Failure(role=role, name=name, since_s=time.time() - LOOK_EVERY_S)
        if new or back:
            # While the leader cannot save, only `failures` shows the failure.
            with contextlib.suppress(UnavailableError):
                await self._leader.change(partial(_record, new, back))


async def record_silent_machines(
    leader: Leader, settings: OrchestratorSettings, heard_s: Mapping[str, float]
) -> None:
    """Put each machine that falls silent on the timeline, until cancelled."""

    def record(machine: str, given: Situation) -> State:
        situation = given.draft()
        message = f"Machine {machine} is silent. If it is off, run `tasuki machines off {machine}`."
        situation.record("machine_silent", message)
        return situation.state

    known = set[str]()
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        unexplained = (name for name in leader.state.machines if not is_said_off(leader.state, name))
        silent = {name for name in unexplained if presence_of(name, leader, settings, heard_s).is_silent}
        for machine in sorted(silent - known):
            with contextlib.suppress(UnavailableError):  # The leader cannot save just now.
                await leader.change(partial(record, machine))
        known = silent


def _in_both(earlier: Parts, now: Parts) -> Parts:
    return {name: role for name, role in now.items() if name in earlier}


def _record(new: Parts, back: Parts, given: Situation) -> State:
    situation = given.draft()
    for kind, parts, verdict in (("failed", new, "Down"), ("recovered", back, "No longer down")):
        names_by_role = defaultdict(list)
        for name in sorted(parts):
            names_by_role[parts[name]].append(name)
        for role, names in names_by_role.items():
            more = f" and {len(names) - _MOST_NAMED} more" if len(names) > _MOST_NAMED else ""
            switches = tuple(names) if role in ("switch", "endpoint") else ()
            situation.record(
                kind, f"{verdict}: {role} {', '.join(names[:_MOST_NAMED])}{more}.", switches=switches
            )
    return situation.state


def first_expiry_s(certificate_files: Iterable[Path]) -> float | None:
    """Return when the first of these files stops being valid.

    A file lasts as long as its newest certificate.
    """
    ends_s = []
    for file in certificate_files:
        certificates = x509.load_pem_x509_certificates(file.read_bytes())
        ends_s.append(max(each.not_valid_after_utc.timestamp() for each in certificates))
    return min(ends_s, default=None)
