"""Empties switches that hold only retired segments, so that they do not gather without end.

It happens only beside a reprogramming that somebody asked for, and ends no later than that does. So a
fabric at rest, an edit of entries and a refusal never reprogram anything. Nobody detours, since the switch
is on no route and no backup.
"""

from tasuki.forwarding import Pipeline
from tasuki.rollout.facts.room import littered
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Duty, State

KEPT_FOR_UNDO = 12
"""So many are left as they are, the newest, since an undo may find its segments there and load nothing."""
MOST_IN_A_WAVE = 2
CALM_AFTER_FAILURE_S = 10.0


def tidy(situation: Situation, before: State) -> None:
    """Joins the wave that has begun to load since `before`, if one has."""
    state, switches = situation.state, situation.fabric.switches
    wave = [s for s in situation.on_duty(Duty.LOADING) if before.node(s).duty is not Duty.LOADING]
    if not wave or not _is_calm(situation):
        return
    unused = filter(situation.in_service, littered(state) - _crossed(state))
    surplus = sorted(unused, key=lambda switch: state.node(switch).pipeline.number)[:-KEPT_FOR_UNDO]
    wave_ms = max(switches[switch].model.reprogram_ms for switch in wave)
    for switch in [s for s in surplus if switches[s].model.reprogram_ms <= wave_ms][:MOST_IN_A_WAVE]:
        situation.update_node(switch, duty=Duty.LOADING, pipeline=Pipeline(state.next_serial()))
        message = f"{switch} holds only retired segments, and is being emptied."
        situation.record("reprogramming", message, switches=(switch,))


def _is_calm(situation: Situation) -> bool:
    """A drain or a repair may need any switch."""
    recently_s = situation.now_s - CALM_AFTER_FAILURE_S
    failed = any(since_s > recently_s for since_s in situation.observed.down.values())
    return not (failed or situation.state.maintenance)


def _crossed(state: State) -> set[str]:
    """By any generation, and by the home routes of those that are yet to come."""
    return set[str]().union(
        *(generation.routing.entries for generation in state.generations.values()),
        *(release.placement.route_entries for release in state.releases.values()),
    )
