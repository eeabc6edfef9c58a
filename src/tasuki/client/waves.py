"""Takes many switches through maintenance, a few at a time.

A wave is safe if a dry run grants all of it, and finds room elsewhere for all of its copies. Unless it is one
switch, they must all move before the grant. The next wave is chosen only once the last is back in
service, and every deployment has all its copies again.

A wave changes and ends only a maintenance that it has created, so several runs may go side by side.
"""

import time
from collections.abc import Sequence
from itertools import chain, count

from tasuki import api
from tasuki.client.client import Client
from tasuki.errors import ConflictError, UnavailableError

_POLL_S = 0.2


class Waves:
    """`waiting` are the switches that have yet to go. Switches that are `blocked` cannot go even alone.

    `maintenance` names the latest wave's: `name`, with a number added if another maintenance had that.
    """

    def __init__(self, client: Client, name: str, switches: Sequence[api.Switch], most_at_once: int) -> None:
        self._client, self._name, self._most_at_once = client, name, most_at_once
        self._racks = [set(rack.switches) for rack in client.endpoints() if len(rack.switches) > 1]
        self.waiting = [switch.name for switch in sorted(switches, key=lambda switch: switch.domain)]
        self.blocked: list[api.BlockedSwitch] = []
        self.maintenance = name

    def choose(self) -> list[str]:
        """Return the next safe wave, which is empty once no switch waits. The cluster does not change."""
        wave: list[str] = []
        while wave := wave or self._first_few():
            plan = self._client.plan_drain(self._free_name(), api.MaintenanceRequest(switches=wave))
            if not (plan.blocked or plan.stuck or (plan.degraded and len(wave) > 1)):
                break
            if len(wave) == 1:
                stuck = tuple(reason for reasons in plan.stuck.values() for reason in reasons)
                self._give_up(plan.blocked or (api.BlockedSwitch(switch=wave[0], reasons=stuck),))
            wave = list(plan.drained) if plan.blocked and plan.drained else wave[: len(wave) // 2]
        return wave

    def drain(self, wave: list[str], timeout_s: float) -> list[str]:
        """Return the switches that may be worked on. The fabric may have changed since the dry run."""
        self._create_maintenance(wave)
        while wave:
            outcome = self._client.wait_until_drained(self.maintenance, timeout_s=timeout_s)
            if not outcome.blocked:
                return wave
            if wave := list(outcome.drained):
                self._client.drain(self.maintenance, api.MaintenanceRequest(switches=wave))
            else:
                self._give_up(outcome.blocked[:1])
        self._client.undrain(self.maintenance)
        return []

    def give_back(self, wave: list[str], timeout_s: float) -> None:
        """End a wave's maintenance, and wait until the fabric is whole."""
        self._client.undrain(self.maintenance)
        deadline_s = time.monotonic() + timeout_s
        while missing := self._missing(wave):
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"After {timeout_s:g} s, {missing}. No further wave has begun.")
            time.sleep(_POLL_S)

    def tick_off(self, wave: Sequence[str]) -> None:
        self.waiting = [name for name in self.waiting if name not in wave]

    def _free_name(self) -> str:
        taken = {each.name for each in self._client.all_maintenance()}
        names = chain([self._name], (f"{self._name}-{number}" for number in count(2)))
        return next(name for name in names if name not in taken)

    def _create_maintenance(self, wave: list[str]) -> None:
        self.maintenance = self._free_name()
        try:
            self._client.drain(self.maintenance, api.MaintenanceRequest(switches=wave, only_if_new=True))
        except ConflictError:
            if self._free_name() == self.maintenance:
                raise
            self._create_maintenance(wave)

    def _first_few(self) -> list[str]:
        """Take switches domain by domain, but never all that a rack has."""
        wave: list[str] = []
        for name in self.waiting:
            if len(wave) < self._most_at_once and not any(rack <= {*wave, name} for rack in self._racks):
                wave.append(name)
        return wave

    def _give_up(self, blocked: Sequence[api.BlockedSwitch]) -> None:
        self.blocked += blocked
        self.tick_off([each.switch for each in blocked])

    def _missing(self, wave: list[str]) -> str | None:
        for name in wave:
            if (state := self._client.switch(name).state) != "in_service":
                return f"{name} is still {state}"
        for deployment in self._client.deployments():
            if deployment.lost_copies:
                return f"{deployment.name} still lacks copies"
        return None
