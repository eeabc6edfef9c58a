"""Whose split the background search looks at next, and whether what it finds is worth a rollout."""

from collections.abc import Collection
from dataclasses import dataclass, replace

from tasuki.place import Chain
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.state import State


@dataclass(frozen=True, slots=True)
class _Record:
    """A deployment's last search began at `began_s`. It was one of `of_split` that started from `split`."""

    began_s: float
    split: str = ""
    of_split: int = 0
    in_all: int = 0


class Searches:
    """Whose split the background search looks at next. A new leader searches everything again."""

    def __init__(self, now_s: float, policy: Policy) -> None:
        self._policy = policy
        self._never = _Record(now_s)
        self._records: dict[str, _Record] = {}
        self._mtu_bytes = 0

    def follow_mtu(self, mtu_bytes: int) -> None:
        """Search everything again once the MTU has risen, since some splits take no jumbo frames."""
        if mtu_bytes > self._mtu_bytes:
            self._records = {name: replace(record, of_split=0) for name, record in self._records.items()}
        self._mtu_bytes = mtu_bytes

    def next_due(
        self, state: State, now_s: float, *, under_way: Collection[str]
    ) -> tuple[Deployment, Release] | None:
        """Choose new splits first, by bytes times waiting, so that a stream of edits starves no deployment.

        A second look gains less, and is taken only while no other search runs.
        """
        self._records = {name: record for name, record in self._records.items() if name in state.deployments}
        most_searches = 1 if under_way else self._policy.searches_of_a_split
        best, best_urgency = None, (0, 0.0)
        for deployment in state.deployments.values():
            release = state.release(deployment.target)
            if release is None or deployment.serving != deployment.target or deployment.paused:
                continue
            if now_s <= release.created_s + self._policy.improve_after_s or len(release.chain.segments) == 1:
                continue
            searches = self._count(deployment.id, release.build.split)
            if deployment.id in under_way or searches >= most_searches:
                continue
            waited_s = now_s - self._records.get(deployment.id, self._never).began_s
            urgency = -searches, release.chain.metadata_bytes * waited_s
            if best is None or urgency > best_urgency:
                best, best_urgency = (deployment, release), urgency
        return best

    def begin(self, deployment: str, split: str, now_s: float) -> int:
        """Note a search, and return a seed that this deployment has not had. Edits have 0."""
        seed = self._records.get(deployment, self._never).in_all + 1
        self._records[deployment] = _Record(now_s, split, self._count(deployment, split) + 1, seed)
        return seed

    def take_back(self, deployment: str) -> None:
        """Have a search repeated that had gained, and that an edit overtook."""
        if record := self._records.get(deployment):
            self._records[deployment] = replace(record, of_split=0, in_all=record.in_all - 1)

    def _count(self, deployment: str, split: str) -> int:
        record = self._records.get(deployment, self._never)
        return record.of_split if record.split == split else 0


def gain(old: Chain, new: Chain, policy: Policy) -> str | None:
    """Say why a new chain is worth a rollout, if it is."""
    if new.metadata_bytes <= old.metadata_bytes * (1 - policy.worthwhile_bytes_share):
        return f"A better split adds {new.metadata_bytes} bytes instead of {old.metadata_bytes}."
    is_shorter = len(new.segments) < len(old.segments) * (1 - policy.worthwhile_segments_share)
    if is_shorter and new.metadata_bytes <= old.metadata_bytes:
        return f"A better split has {len(new.segments)} segments instead of {len(old.segments)}."
    return None
