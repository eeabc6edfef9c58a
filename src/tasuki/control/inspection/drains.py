"""A dry run of a maintenance: the real placer and the real planner, on a state that is never stored."""

import asyncio
from dataclasses import replace

from tasuki import api
from tasuki.control import views
from tasuki.control.admission import PlaceJob, Solvers
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Situation, forecast, intent, occupancy, tenancy, wanted_moves


async def plan_maintenance(
    solvers: Solvers, present: Situation, name: str, wanted: api.MaintenanceRequest
) -> api.MaintenancePlan:
    switches = tuple(dict.fromkeys(wanted.switches))
    asked = intent.request_maintenance(
        present, name, switches, tenancy.OPERATOR, allow_drops=wanted.allow_drops
    )
    draft = replace(present, state=asked)
    moved, stuck = await _move_copies(solvers, draft)
    outcome = await asyncio.to_thread(forecast.forecast_drain, draft, switches)
    return api.MaintenancePlan(
        drained=outcome.drained,
        blocked=tuple(
            api.BlockedSwitch(switch=s, reasons=views.reasons(why)) for s, why in outcome.blocked.items()
        ),
        moved=tuple(sorted(moved)),
        detoured=tuple(sorted(deployment.name for deployment in forecast.crossing(present, outcome.drained))),
        stuck={deployment: views.reasons(why) for deployment, why in stuck.items()},
        stranded={deployment: views.reasons(why) for deployment, why in outcome.stranded.items()},
    )


async def _move_copies(solvers: Solvers, draft: Situation) -> tuple[list[str], dict[str, tuple[Reason, ...]]]:
    """One deployment after another, so that each finds the room that the last has left."""
    moved, stuck = [], {}
    for key, move in wanted_moves(draft).items():
        deployment, old = draft.state.deployments[key], move.old
        others = await asyncio.to_thread(occupancy, draft, besides=key)
        placed, successor = intent.placed(old), intent.placed(move.successor)
        async with solvers.placing:
            job = PlaceJob(old.chain, others, placed, placed, move.avoid, successor=successor)
            placement = await solvers.place(job)
        if isinstance(placement, Refusal):
            stuck[deployment.name] = placement.reasons
            draft.update_deployment(deployment, stuck=placement.reasons, stuck_release=old.serial)
        else:
            moved.append(deployment.name)
            forecast.suppose_moved(draft, deployment, old, placement)
    return moved, stuck
