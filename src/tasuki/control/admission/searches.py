"""Whose split the background search looks at next, and whether what it finds is worth a rollout."""

from collections.abc import Collection
from dataclasses import dataclass, replace

from tasuki.place import Chain
from tasuki.rollout import Deployment, Release, State

QUIET_S = 10.0
SEARCHES_OF_A_SPLIT = 3
"""Each has another seed. They differ by a byte or two on large programs."""
WORTH_BYTES = 0.04
WORTH_SEGMENTS = 0.2
"""A better split reprograms most of its switches, so it must save this share of bytes or segments."""


@dataclass(frozen=True, slots=True)
class _Record:
    """A deployment's last search began at `began_s`. It was one of `of_split` that started from `split`."""

    began_s: float
    split: str = ""
    of_split: int = 0
    in_all: int = 0


class Searches:
    """One leader's memory. A new leader searches everything again."""

    def __init__(self, now_s: float) -> None:
        self._never = _Record(now_s)
        self._records: dict[str, _Record] = {}

    def next_due(
        self, state: State, now_s: float, *, under_way: Collection[str]
    ) -> tuple[Deployment, Release] | None:
        """New splits go first, by bytes times waiting, so that a stream of edits starves no deployment.

        A second look gains less, and is taken only while no other search runs.
        """
        self._records = {name: record for name, record in self._records.items() if name in state.deployments}

        def urgency(candidate: tuple[Deployment, Release]) -> tuple[int, float]:
            deployment, release = candidate
            waited_s = now_s - self._records.get(deployment.id, self._never).began_s
            return -self._count(deployment.id, release.build.split), release.chain.metadata_bytes * waited_s

        resting = [
            (deployment, release)
            for deployment in state.deployments.values()
            if (release := state.release(deployment.target))
            and deployment.serving == deployment.target
            and not deployment.paused
            and deployment.id not in under_way
            and now_s > release.created_s + QUIET_S
            and len(release.chain.segments) > 1
            and self._count(deployment.id, release.build.split) < (1 if under_way else SEARCHES_OF_A_SPLIT)
        ]
        return max(resting, key=urgency, default=None)

    def begin(self, deployment: str, split: str, now_s: float) -> int:
        """Gives a seed that this deployment has not had. Edits have 0."""
        seed = self._records.get(deployment, self._never).in_all + 1
        self._records[deployment] = _Record(now_s, split, self._count(deployment, split) + 1, seed)
        return seed

    def take_back(self, deployment: str) -> None:
        """An edit overtook a search that had gained. If the split is unchanged, the search is repeated."""
        if record := self._records.get(deployment):
            self._records[deployment] = replace(record, of_split=0, in_all=record.in_all - 1)

    def _count(self, deployment: str, split: str) -> int:
        record = self._records.get(deployment, self._never)
        return record.of_split if record.split == split else 0


def gain(old: Chain, new: Chain) -> str | None:
    """Why the new chain is worth a rollout, if it is."""
    if new.metadata_bytes <= old.metadata_bytes * (1 - WORTH_BYTES):
        return f"A better split adds {new.metadata_bytes} bytes instead of {old.metadata_bytes}."
    is_shorter = len(new.segments) < len(old.segments) * (1 - WORTH_SEGMENTS)
    if is_shorter and new.metadata_bytes <= old.metadata_bytes:
        return f"A better split has {len(new.segments)} segments instead of {len(old.segments)}."
    return None
