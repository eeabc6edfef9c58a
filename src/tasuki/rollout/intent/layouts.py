"""Stores other layouts for the copies on a switch. No node hears of it until that switch is next loaded."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import replace

from tasuki.fabric import Needs, Reason, Refusal, layout_faults, overuse, stage_use
from tasuki.place.relayout import Layouts, placement_with
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def residents(state: State, *, besides: str) -> dict[str, dict[str, Needs]]:
    """Give the other deployments' segments on each switch on which all copies may get other layouts."""
    found: dict[str, dict[str, Needs]] = defaultdict(dict)
    for switch, by_deployment in _segments_by_switch(plans_of(state)).items():
        if all(by_deployment.values()):
            for name in sorted(by_deployment.keys() - {besides}):
                found[switch].update(by_deployment[name])
    return dict(found)


@inverted
def _segments_by_switch(plan: ReleasePlan) -> Mapping[str, Mapping[str, Needs]]:
    """A deployment gives no segments while it has two releases, or one that is only a candidate."""
    found: dict[str, dict[str, Needs]] = {switch: {} for each in plan.releases for switch in each.switches}
    if len(plan.releases) == 1 and plan.releases[0].serial > 0:
        for segment, copy in plan.releases[0].copies():
            found[copy.switch][segment.id] = segment.needs
    return found


def lay_out_again(layouts: Layouts, given: Situation) -> State | Refusal:
    """Give the state with these layouts, unless a switch has changed so that they would not fit."""
    state, plans = given.state.draft(), plans_of(given.state)
    for switch, new in layouts.items():
        owners = _segments_by_switch(plans).get(switch, {})
        serials = [release.serial for name in owners for release in plans[name].releases]
        for release in map(state.releases.__getitem__, serials):
            placement = placement_with({switch: new}, release.placed)
            state.releases[release.serial] = replace(release, placement=placement)
        if not all(owners.values()) or not _fit(given, switch, [state.releases[each] for each in serials]):
            return Refusal((Reason("stages", f"The copies on {switch} have changed.", subjects=(switch,)),))
    return state


def _fit(situation: Situation, switch: str, releases: list[Release]) -> bool:
    copies = [
        (c.layout, segment.needs) for each in releases for segment, c in each.copies() if c.switch == switch
    ]
    if any(layout_faults(needs, layout) for layout, needs in copies):
        return False
    return not overuse(situation.fabric.switches[switch].model, stage_use(copies))
