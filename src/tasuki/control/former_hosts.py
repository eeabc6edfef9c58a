"""Which switches have lately left a deployment's routes, and may still hold its digests.

A closed generation leaves no trace in the state, and its controller may have been away just then.
"""

import math

from cachetools import TTLCache

from tasuki.forwarding.cpu_port import LONGEST_ABSENCE_S
from tasuki.p4.program import DIGEST_PREFIX
from tasuki.rollout import State


class FormerHosts:
    """One orchestrator's, since a change of the fabric gives it several short terms in a row."""

    def __init__(self) -> None:
        self._versions: TTLCache[tuple[str, str, str], int] = TTLCache(math.inf, LONGEST_ABSENCE_S)

    def note_change(self, before: State, after: State) -> None:
        if before.generations is after.generations:
            return
        for key in before.generations.keys() - after.generations.keys():
            generation = before.generations[key]
            if (release := before.release(generation.release)) is None:
                continue
            for segment, copies in zip(release.chain.segments, generation.hosts, strict=False):
                if any(table.name.startswith(DIGEST_PREFIX) for table in segment.needs.tables):
                    for copy in copies:
                        self._versions[generation.deployment, copy, segment.id] = release.version

    def of(self, deployment: str) -> dict[tuple[str, str], int]:
        """Return, by switch and segment, the version that each last ran."""
        kept = (key for key in list(self._versions) if key[0] == deployment)
        return {key[1:]: version for key in kept if (version := self._versions.get(key))}
