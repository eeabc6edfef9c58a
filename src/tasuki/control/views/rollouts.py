"""Rollouts as waves, reconstructed from the timeline. Rollouts older than the timeline are not shown."""

from collections import defaultdict
from dataclasses import dataclass, field

from tasuki import api
from tasuki.rollout import AdminState, Deployment, Situation, TimelineEvent, version_key


@dataclass(slots=True)
class _SwitchTurn:
    switch: str
    draining_s: float
    loading_s: float | None = None
    loaded_s: float | None = None


@dataclass(slots=True)
class _RolloutHistory:
    deployment: Deployment
    version: int
    acknowledged: TimelineEvent
    first_s: dict[str, float] = field(default_factory=dict)
    turns: list[_SwitchTurn] = field(default_factory=list)


class _TimelineReader:
    """A drain belongs to no deployment, so each switch's last is kept until a version makes use of it."""

    def __init__(self, deployments: list[Deployment]) -> None:
        self._deployments = {deployment.id: deployment for deployment in deployments}
        self._loading: dict[str, list[_SwitchTurn]] = defaultdict(list)
        self.histories: dict[tuple[str | None, int | None], _RolloutHistory] = {}
        self.draining_s: dict[str, float] = {}

    def read(self, event: TimelineEvent) -> None:
        key = event.deployment, event.version
        if event.kind == "draining":
            self.draining_s |= dict.fromkeys(event.switches, event.at_s)
        elif event.kind in ("reprogrammed", "rejected", "restarted"):
            self._end_loading(event)
        elif event.kind == "acknowledged" and event.deployment in self._deployments and event.version:
            self.histories[key] = _RolloutHistory(self._deployments[event.deployment], event.version, event)
        elif history := self.histories.get(key):
            history.first_s.setdefault(event.kind, event.at_s)
            for switch in event.switches if event.kind == "reprogramming" else ():
                turn = self.turn(history, switch)
                turn.loading_s = event.at_s
                self._loading[turn.switch].append(turn)

    def turn(self, history: _RolloutHistory, switch: str) -> _SwitchTurn:
        """The switch may have begun to drain for another version, before this one came."""
        turn = _SwitchTurn(switch, max(self.draining_s.get(switch, 0.0), history.acknowledged.at_s))
        history.turns.append(turn)
        return turn

    def _end_loading(self, event: TimelineEvent) -> None:
        """A switch that needs another pipeline is still drained, and its next turn starts here."""
        for switch in event.switches:
            self.draining_s[switch] = event.at_s
            for turn in self._loading.pop(switch, ()):
                turn.loaded_s = event.at_s


def rollouts(situation: Situation, deployments: list[Deployment], limit: int) -> list[api.Rollout]:
    """Return the latest `limit` rollouts, oldest first."""
    reader = _TimelineReader(deployments)
    for event in situation.state.events.values():
        reader.read(event)
    histories = [each for each in reader.histories.values() if not _is_reverted(situation, each)]
    return [_rollout(situation, reader, history) for history in histories[-limit:]]


def _is_reverted(situation: Situation, history: _RolloutHistory) -> bool:
    """A restore takes a version back, and leaves its acknowledgement in the audit trail."""
    if history.version > history.deployment.reverted_version:
        return False
    kept = {version.number for version in situation.state.versions.of(history.deployment.id).values()}
    return history.version not in kept and history.version > min(kept)


def _rollout(situation: Situation, reader: _TimelineReader, history: _RolloutHistory) -> api.Rollout:
    waiting = []
    for switch in _lacking(situation, history):
        if situation.state.node(switch).admin_state is AdminState.DRAINING:
            reader.turn(history, switch)
        elif not any(turn.switch == switch and turn.loaded_s is None for turn in history.turns):
            waiting.append(switch)
    waves: dict[float, list[api.Reprogramming]] = defaultdict(list)
    for turn in sorted(history.turns, key=lambda turn: (turn.draining_s, turn.switch)):
        waves[turn.draining_s].append(api.Reprogramming.model_validate(turn))
    kept = situation.state.versions.get(version_key(history.deployment.id, history.version))
    return api.Rollout(
        deployment=history.deployment.name,
        version=history.version,
        author=history.acknowledged.author,
        state=_state(history),
        serves=_serves(situation, history),
        arrived_s=kept.arrived_s if kept else None,
        acknowledged_s=history.acknowledged.at_s,
        flipped_s=history.first_s.get("flipped"),
        live_s=history.first_s.get("live"),
        waves=tuple(api.Wave(switches=tuple(turns)) for turns in waves.values()),
        waiting=tuple(waiting),
    )


def _lacking(situation: Situation, history: _RolloutHistory) -> list[str]:
    if history.version != history.deployment.version:
        return []
    copies = situation.state.target(history.deployment).copies()
    return sorted(
        {copy.switch for segment, copy in copies if segment.id not in situation.loaded(copy.switch)}
    )


def _serves(situation: Situation, history: _RolloutHistory) -> bool:
    """Two versions do while a flip has not reached every port."""
    deployment = history.deployment
    if (serving := situation.state.release(deployment.serving)) is None or deployment.is_interrupted:
        return False
    return history.version in (serving.version, deployment.live_version)


def _state(history: _RolloutHistory) -> api.RolloutState:
    if "live" in history.first_s:
        return "live"
    if history.version != history.deployment.version:
        return "overtaken"
    return "paused" if history.deployment.paused else "rolling_out"
