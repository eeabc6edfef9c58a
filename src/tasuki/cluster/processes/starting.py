"""Follows the processes that were started by order, until each has shown that it works."""

import time
from collections.abc import Iterable

from tasuki.cluster.processes.supervisor import Supervisor

SURVIVES_FOR_S = 0.5
"""A process may open one port, and then end because it cannot have the next."""


class Starting:
    """`names` are the processes that have yet to listen at their own ports, for a while and in one boot."""

    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._must_last_s: dict[str, float] = {}
        self._listening_since_s: dict[tuple[str, str | None], float] = {}

    @property
    def names(self) -> set[str]:
        return set(self._must_last_s)

    def add(self, names: Iterable[str], *, must_last_s: float = SURVIVES_FOR_S) -> None:
        self._must_last_s.update(dict.fromkeys(names, must_last_s))

    async def look(self) -> None:
        """Let go of each process that has started, is no longer wanted here, or is kept down on purpose."""
        supervisor, earlier = self._supervisor, self._listening_since_s
        self._listening_since_s = {}
        for name, must_last_s in list(self._must_last_s.items()):
            life, now_s = (name, supervisor.boot_of(name)), time.monotonic()
            if not supervisor.is_wanted(name):
                del self._must_last_s[name]
            elif await supervisor.is_listening(name):
                self._listening_since_s[life] = earlier.get(life, now_s)
                if now_s >= self._listening_since_s[life] + must_last_s:
                    del self._must_last_s[name]
