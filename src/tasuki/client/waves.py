"""Takes many switches through maintenance, a few at a time.

A wave is safe if a dry run grants all of it, and finds room elsewhere for all of its copies. The next wave is
chosen only once the last is back in service, and every deployment has all its copies again.
"""

import time
from collections.abc import Sequence

from tasuki import api
from tasuki.client.client import Client
from tasuki.errors import UnavailableError

_POLL_S = 0.2


class Waves:
    """`waiting` are the switches that have yet to go. Switches that are `blocked` cannot go even alone."""

    def __init__(self, client: Client, name: str, switches: Sequence[api.Switch], most_at_once: int) -> None:
        self._client, self._name, self._most_at_once = client, name, most_at_once
        self._racks = [set(rack.switches) for rack in client.endpoints() if len(rack.switches) > 1]
        self.waiting = [switch.name for switch in sorted(switches, key=lambda switch: switch.domain)]
        self.blocked: list[api.BlockedSwitch] = []

    def choose(self) -> list[str]:
        """Return the next safe wave, which is empty once no switch waits. The cluster does not change."""
        wave: list[str] = []
        while wave := wave or self._first_few():
            plan = self._client.plan_drain(self._name, api.MaintenanceRequest(switches=wave))
            if not (plan.blocked or plan.stuck):
                break
            if len(wave) == 1:
                stuck = tuple(reason for reasons in plan.stuck.values() for reason in reasons)
                self._give_up(plan.blocked or (api.BlockedSwitch(switch=wave[0], reasons=stuck),))
            wave = list(plan.drained) if plan.blocked and plan.drained else wave[: len(wave) // 2]
        return wave

    def drain(self, wave: list[str], timeout_s: float) -> list[str]:
        """Return the switches that may be worked on. The fabric may have changed since the dry run."""
        while wave:
            self._client.drain(self._name, api.MaintenanceRequest(switches=wave))
            outcome = self._client.wait_until_drained(self._name, timeout_s=timeout_s)
            if not outcome.blocked:
                return wave
            if not (wave := list(outcome.drained)):
                self._give_up(outcome.blocked[:1])
        self._client.undrain(self._name)
        return []

    def give_back(self, wave: list[str], timeout_s: float) -> None:
        """End a wave's maintenance, and wait until the fabric is whole."""
        self._client.undrain(self._name)
        deadline_s = time.monotonic() + timeout_s
        while missing := self._missing(wave):
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"After {timeout_s:g} s, {missing}. No further wave has begun.")
            time.sleep(_POLL_S)

    def tick_off(self, wave: Sequence[str]) -> None:
        self.waiting = [name for name in self.waiting if name not in wave]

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
