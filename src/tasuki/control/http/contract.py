"""The requests that outside tools rely on."""

from dataclasses import asdict
from typing import Annotated, Any

from fastapi import APIRouter, Header, Request
from pydantic import BaseModel

from tasuki.control.admission import read_request
from tasuki.control.http.access import Asking, InOffice
from tasuki.errors import NotFoundError, TasukiError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.rollout import NOT_DROPS, hosts_of, intent, maintenance_progress, packet_counts, waiting_for

router = APIRouter()


class RefusedError(TasukiError):
    def __init__(self, refusal: Refusal) -> None:
        super().__init__(refusal.reasons[0].message)
        self.reasons = [asdict(reason) for reason in refusal.reasons]


class MaintenanceRequest(BaseModel):
    switches: tuple[str, ...]
    allow_drops: bool = False


@router.get("/healthz")
async def health() -> dict[str, Any]:
    return {}


@router.get("/readyz")
async def readiness(office: InOffice) -> dict[str, Any]:
    situation = office.leader.situation()
    if not office.leader.has_heard_of_all or not all(
        situation.state.node(n).boot for n in situation.fabric.neighbours
    ):
        raise UnavailableError("Some nodes have not been heard from yet.")
    return {}


@router.put("/v1/deployments/{name}")
async def put_deployment(
    name: str,
    request: Request,
    caller: Asking,
    office: InOffice,
    idempotency_key: Annotated[str | None, Header()] = None,
) -> dict[str, Any]:
    deployment = read_request(name, await request.body(), office.leader.network.fabric)
    outcome = await office.admission.submit(deployment, caller, idempotency_key=idempotency_key)
    if isinstance(outcome, Refusal):
        raise RefusedError(outcome)
    return {"version": outcome.version, "metadata_bytes": outcome.metadata_bytes}


@router.get("/v1/deployments/{name}")
async def get_deployment(name: str, _: Asking, office: InOffice) -> dict[str, Any]:
    situation = office.leader.situation()
    deployment = intent.find(situation.state, name)
    metadata_bytes = situation.state.releases[deployment.target or 0].chain.metadata_bytes
    counts = packet_counts(situation.state)[deployment.id]
    return {
        "version": deployment.version,
        "live_version": deployment.live_version,
        "metadata_bytes": metadata_bytes,
        "tenant_mtu_bytes": situation.fabric.mtu_bytes - metadata_bytes,
        "hosts": hosts_of(situation, deployment),
        "drops": {reason: count for reason, count in counts.items() if reason not in NOT_DROPS},
        "waiting_for": waiting_for(situation, deployment),
    }


@router.delete("/v1/deployments/{name}", status_code=204)
async def delete_deployment(name: str, caller: Asking, office: InOffice) -> None:
    await office.leader.change(lambda situation: intent.delete(situation, name, caller.name))


@router.put("/v1/maintenance/{name}", status_code=202)
async def put_maintenance(
    name: str, body: MaintenanceRequest, caller: Asking, office: InOffice
) -> dict[str, Any]:
    await office.leader.change(
        lambda s: intent.request_maintenance(
            s, name, body.switches, caller.name, allow_drops=body.allow_drops
        )
    )
    return await get_maintenance(name, caller, office)


@router.get("/v1/maintenance/{name}")
async def get_maintenance(name: str, _: Asking, office: InOffice) -> dict[str, Any]:
    situation = office.leader.situation()
    if name not in situation.state.maintenance:
        raise NotFoundError(f"There is no maintenance named {name}.")
    progress = maintenance_progress(situation, situation.state.maintenance[name])
    blocked = [
        {"switch": s, "reasons": list(map(asdict, reasons))} for s, reasons in progress.blocked.items()
    ]
    return {"state": progress.state, "drained": progress.drained, "blocked": blocked}


@router.delete("/v1/maintenance/{name}", status_code=204)
async def delete_maintenance(name: str, caller: Asking, office: InOffice) -> None:
    await office.leader.change(lambda situation: intent.end_maintenance(situation, name, caller.name))


@router.get("/v1/endpoints/{name}")
async def get_endpoint(name: str, request: Request, _: Asking) -> dict[str, Any]:
    addresses = request.app.state.seat.settings.directory.nodes.get(name)
    if addresses is None or addresses.vxlan is None:
        raise NotFoundError(f"The fabric has no endpoint named {name}.")
    return {"vxlan": str(addresses.vxlan)}
