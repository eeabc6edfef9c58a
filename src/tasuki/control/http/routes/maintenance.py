"""Taking switches and links out of service, and putting them back."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Path, Query, Request

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import Context, OperatorRoute, hold_until
from tasuki.errors import ConflictError
from tasuki.rollout import Situation, State, intent, reconciler
from tasuki.rollout.intent import repeats
from tasuki.rollout.operations.rehearsed_changes import ChangeVerdict
from tasuki.rollout.registers.stakes import registers_at_stake

router = APIRouter(prefix="/v1/maintenance", tags=["maintenance"], route_class=OperatorRoute)

Name = Annotated[str, Path(max_length=200)]


@router.get("")
async def list_maintenance(context: Context) -> list[api.Maintenance]:
    """Every maintenance that has been requested and has not ended."""
    return [views.maintenance(context.situation, name) for name in sorted(context.state.maintenance)]


@router.put("/{name}", status_code=202)
async def put_maintenance(name: Name, wanted: api.MaintenanceRequest, context: Context) -> api.Maintenance:
    """Begin to drain these switches and links. Answered once the request is durable."""
    decide = _requesting(name, wanted, context)
    if wanted.links:
        await _try_links(context, partial(repeats.once, context.keyed, decide), is_dry_run=False)
        return views.maintenance(context.leader.situation(), name)
    return views.maintenance(replace(context.situation, state=await context.change_once(decide)), name)


@router.post("/{name}/plan")
async def plan_maintenance(
    name: Name, wanted: api.MaintenanceRequest, context: Context
) -> api.MaintenancePlan:
    """Which of these switches could be drained, and which deployments would move. Nothing changes."""
    at_stake = _accepted_stakes(context.situation, wanted)
    if wanted.links:
        await _try_links(context, _requesting(name, wanted, context), is_dry_run=True)
    links = tuple((link.a, link.b) for link in wanted.links)
    request = reconciler.DryRunDrain(name, tuple(dict.fromkeys(wanted.switches)), wanted.allow_drops, links)
    plan = views.maintenance_plan(await context.leader.ask(request))
    return plan.model_copy(update={"registers_at_stake": at_stake})


def _requesting(name: str, wanted: api.MaintenanceRequest, context: Context) -> Callable[[Situation], State]:
    def decide(now: Situation) -> State:
        if wanted.only_if_new and name in now.state.maintenance:
            raise ConflictError(f"There is already a maintenance named {name}.")
        _accepted_stakes(now, wanted)
        links = [(link.a, link.b) for link in wanted.links]
        return intent.request_maintenance(
            now,
            name,
            tuple(wanted.switches),
            context.caller.name,
            allow_drops=wanted.allow_drops,
            keep_registers=wanted.keep_registers,
            links=links,
        )

    return decide


def _accepted_stakes(now: Situation, wanted: api.MaintenanceRequest) -> tuple[api.Reason, ...]:
    """Name the registers whose writes a request would give up. Raise a refusal if it is to keep them."""
    at_stake = views.reasons(registers_at_stake(now, wanted.switches if wanted.allow_drops else ()))
    if at_stake and wanted.keep_registers:
        raise api.RefusedError(f"This drain would give up silent switches. {at_stake[0].message}", at_stake)
    return at_stake


async def _try_links(context: Context, decide: Callable[[Situation], State], *, is_dry_run: bool) -> None:
    """Raise a refusal if a deployment cannot move off the links."""
    verdict: ChangeVerdict = await context.leader.ask(reconciler.Refit(decide, is_dry_run))
    if reasons := views.reasons(verdict.reasons):
        raise api.RefusedError(f"These links cannot be drained. {reasons[0].message}", reasons)


@router.get("/{name}")
async def get_maintenance(
    name: str,
    request: Request,
    context: Context,
    wait: Annotated[bool, Query(description="Answer once it is no longer draining, or after 1 s.")] = False,
) -> api.Maintenance:
    """Which switches may be powered off, and why others may not."""
    if wait:
        context = await hold_until(
            request, context, lambda now: views.maintenance(now, name).state != "draining"
        )
    return views.maintenance(context.situation, name)


@router.delete("/{name}", status_code=204)
async def end_maintenance(name: str, context: Context) -> None:
    """The switches and links return to service."""
    await context.change_once(lambda now: intent.end_maintenance(now, name, context.caller.name))
