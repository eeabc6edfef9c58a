"""The leader's time, which never goes back.

The leader's timers are deadlines, and some are stored, so they must mean the same to the next leader: they
are times of day. But the time of day can be set back, and every timer would then wait for it to catch up. So
a term has a clock that only goes forward, and a new leader restarts the stored timers that lie in its future.
"""

from dataclasses import replace

from tasuki.rollout.view.situation import Situation

_SLOWED_RATE = 0.9
"""While it is ahead of the time of day it runs this fast, so that the two meet again."""


class SteadyClock:
    """Follows the time of day, except backwards."""

    def __init__(self) -> None:
        self._last: tuple[float, float] | None = None

    def read(self, time_of_day_s: float, monotonic_s: float) -> float:
        """Return its time, given the machine's two clocks."""
        now_s = time_of_day_s
        if self._last:
            last_s, last_monotonic_s = self._last
            now_s = max(now_s, last_s + _SLOWED_RATE * (monotonic_s - last_monotonic_s))
        self._last = now_s, monotonic_s
        return now_s


def restart_future_timers(draft: Situation) -> None:
    """Date to now the timers that an earlier leader, whose clock was ahead, has stored."""
    state, now_s = draft.state, draft.now_s
    if draft.focus is not None:  # A leader's first step looks at all.
        return
    for release in [each for each in state.releases.values() if each.created_s > now_s]:
        state.releases[release.serial] = replace(release, created_s=now_s)
    for generation in [each for each in state.generations.values() if each.created_s > now_s]:
        draft.update_generation(generation, created_s=now_s)
    for name, node in state.nodes.blocked.items():
        if node.blocked_s > now_s:
            draft.update_node(name, blocked_s=now_s)
    for name, node in state.nodes.hindered.items():
        if node.hindered_s > now_s:
            draft.update_node(name, hindered_s=now_s)
    for name, request in list(state.maintenance.items()):
        if max(request.created_s, request.said_off_s) > now_s:
            created_s, said_off_s = min(request.created_s, now_s), min(request.said_off_s, now_s)
            state.maintenance[name] = replace(request, created_s=created_s, said_off_s=said_off_s)
    for name, machine in list(state.machines.items()):
        if machine.changed_s > now_s:
            state.machines[name] = replace(machine, changed_s=now_s)
    for link, failed_s in state.hold_downs.items():
        state.hold_downs[link] = min(failed_s, now_s)
