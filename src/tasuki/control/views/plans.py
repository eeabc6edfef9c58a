"""Compares a dry run's outcome with what is running now."""

from tasuki import api
from tasuki.control.views.fabric import reasons
from tasuki.entries.drift import Drift
from tasuki.fabric import Fabric, Refusal, Service
from tasuki.place import Chain, Placement
from tasuki.rollout import MoveForRoom, Proposal, Situation
from tasuki.rollout.operations import forecast


def plan(
    situation: Situation,
    name: str,
    service: Service,
    outcome: Proposal | Refusal,
    tenant: str | None,
    admission_s: float,
) -> api.Plan:
    """`admission_s` is how long the dry run took. A submission would do the same work."""
    fabric, known = situation.fabric, situation.state.named(name)
    target = situation.state.target(known) if known else None
    present = api.Plan(
        name=name,
        base_version=known.version if known else 0,
        version=known.highest_version + 1 if known else 1,
        budget_bytes=service.budget_bytes(fabric.metadata_budget_bytes),
        before=_footprint(fabric, target.chain, target.placement) if target else None,
    )
    if isinstance(outcome, Refusal):
        return present.model_copy(update={"reasons": reasons(outcome.reasons)})
    chain, placement = outcome.build.chain, outcome.placement
    rollout = forecast.forecast_rollout(situation, chain, placement)
    moves = [forecast.forecast_rollout(situation, m.compiled.build.chain, m.placement) for m in outcome.moves]
    return present.model_copy(
        update={
            "after": _footprint(fabric, chain, placement),
            "switches_to_drain": rollout.switches,
            "detoured": tuple(sorted(d.name for d in rollout.detoured if tenant in (None, d.tenant))),
            "moves": tuple(_move(situation, move, tenant) for move in outcome.moves),
            "waves": rollout.waves,
            "expected_s": round(admission_s + sum(each.expected_s for each in (*moves, rollout)), 2),
            "warnings": reasons(
                (
                    *outcome.build.lost_cells,
                    *chain.warnings_at(fabric.mtu_bytes),
                    *placement.warnings,
                    *rollout.warnings,
                )
            ),
        }
    )


def drift(found: Drift) -> dict[str, api.Drift]:
    return {name: api.Drift(**counts) for name, counts in sorted(found.items())}


def _move(situation: Situation, move: MoveForRoom, tenant: str | None) -> api.PlannedMove:
    deployment, chain = situation.state.deployments.get(move.deployment), move.compiled.build.chain
    may_see = tenant is None or (deployment is not None and deployment.tenant == tenant)
    return api.PlannedMove(
        name=chain.name if may_see else None,
        split_again=bool(move.compiled.blobs),
        switches=forecast.forecast_rollout(situation, chain, move.placement).switches,
    )


def maintenance_plan(drain: forecast.DrainForecast) -> api.MaintenancePlan:
    blocked = (
        api.BlockedSwitch(switch=switch, reasons=reasons(why)) for switch, why in drain.blocked.items()
    )
    return api.MaintenancePlan(
        drained=drain.drained,
        blocked=tuple(blocked),
        moved=drain.moved,
        detoured=drain.detoured,
        stuck={deployment: reasons(why) for deployment, why in drain.stuck.items()},
        stranded={deployment: reasons(why) for deployment, why in drain.stranded.items()},
        degraded=drain.degraded,
        fullest_links=tuple(
            api.LinkLoad(a=a, b=b, reserved_mbps=round(mbps, 3), mbps=capacity)
            for (a, b), mbps, capacity in drain.fullest_links
        ),
    )


def _footprint(fabric: Fabric, chain: Chain, placement: Placement) -> api.Footprint:
    return api.Footprint(
        metadata_bytes=chain.metadata_bytes,
        tenant_mtu_bytes=chain.tenant_mtu_bytes(fabric.mtu_bytes),
        segments=len(chain.segments),
        hosts=tuple(sorted({copy.switch for copies in placement.copies for copy in copies})),
    )
