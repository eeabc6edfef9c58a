"""Changes to what is wanted. Each gives a whole new state, or leaves the old one as it was."""

from dataclasses import dataclass, replace

from tasuki.errors import ConflictError, InputError, NotFoundError, UnavailableError
from tasuki.fabric import Reason, Refusal, Service
from tasuki.place import Chain, Placement, gate
from tasuki.rollout.facts.retention import name_prefix, to_forget
from tasuki.rollout.facts.room import occupancy
from tasuki.rollout.facts.situation import Situation, in_words
from tasuki.rollout.facts.state import (
    Build,
    Deployment,
    Duty,
    Maintenance,
    Receipt,
    Release,
    Stage,
    State,
    Version,
    version_key,
)
from tasuki.rollout.tenancy import tenant_of

KEPT_VERSIONS = 10
KEPT_RECEIPTS = 4096


@dataclass(frozen=True, slots=True)
class Edit:
    """Who asked for a new version of which deployment. `document` is the digest of the request."""

    deployment: str
    name: str
    tenant: str
    author: str
    version: int
    document: str
    idempotency_key: str | None = None
    restores: int | None = None


def _forget_receipts(state: State) -> None:
    oldest_first = sorted(state.receipts, key=lambda key: state.receipts[key].serial)
    for key in to_forget((key, name_prefix(key.partition("/")[0])) for key in oldest_first):
        del state.receipts[key]


def receipt_key(name: str, idempotency_key: str) -> str:
    return f"{name}/{idempotency_key}"


def earlier_answer(
    state: State, name: str, idempotency_key: str | None, *, document: str | None, restores: int | None
) -> Receipt | None:
    """A request is known by its document, or by the version that it restores if that is no longer kept."""
    receipt = None if idempotency_key is None else state.receipts.get(receipt_key(name, idempotency_key))
    if receipt and (receipt.document != document if document else receipt.restores != restores):
        raise InputError("This Idempotency-Key was already used, for a different request.")
    return receipt


def find(state: State, name: str) -> Deployment:
    deployment = state.named(name)
    if deployment is None:
        raise NotFoundError(f"There is no deployment named {name}.")
    return deployment


def placed(release: Release | None) -> tuple[Chain, Placement] | None:
    return (release.chain, release.placement) if release else None


def check_vnis(state: State, deployment: str, service: Service) -> None:
    """A VNI is free once its last user has let go of it and that user's routes have closed."""
    wanted = {port.vni: port for port in service.ports}
    running = {(g.deployment, g.release) for g in state.generations.values() if g.stage is not Stage.CLOSED}
    targets = {(d.id, d.target) for d in state.deployments.values()}
    targets.update((d.id, d.serving) for d in state.deployments.values() if d.paused)
    for owner, serial in [*targets, *running - targets]:
        release = state.release(serial) if owner != deployment else None
        for vni in wanted.keys() & {port.vni for port in release.chain.service.ports} if release else ():
            if (owner, serial) in targets:
                raise InputError(f"VNI {vni} of port {wanted[vni].port} is in use by another deployment.")
            raise UnavailableError(f"VNI {vni} is still being released by its last user.")


def acknowledge(given: Situation, edit: Edit, build: Build, placement: Placement) -> State | Refusal:
    """Makes a version the target, if the gate finds that its placement still fits."""
    situation = given.draft()
    state = situation.state
    known = state.named(edit.name)
    if ((known.id, known.version) if known else (edit.deployment, 0)) != (edit.deployment, edit.version - 1):
        raise ConflictError(f"{edit.name} changed while this edit was being placed.")
    if edit.tenant and edit.tenant not in state.tenants:
        raise ConflictError(f"Tenant {edit.tenant} was removed while this edit was being placed.")
    if not edit.tenant and (owner := tenant_of(state, edit.name)):
        raise ConflictError(f"Tenant {owner} was added while this edit was being placed.")
    check_vnis(state, edit.deployment, build.chain.service)
    deployment = known or Deployment(edit.deployment, edit.name, edit.tenant, 0, None)
    state.deployments[deployment.id] = deployment
    if reasons := _retarget(situation, deployment, edit.version, build, placement):
        return Refusal(reasons)
    situation.update_deployment(deployment, version=edit.version)
    _remember(situation, edit, build.chain.metadata_bytes)
    return state


def _retarget(
    situation: Situation, deployment: Deployment, version: int, build: Build, placement: Placement
) -> tuple[Reason, ...]:
    state = situation.state
    target = state.release(deployment.target)
    if target and (target.chain, target.build.banks, target.placement) == (
        build.chain,
        build.banks,
        placement,
    ):
        # Nothing that a switch could tell apart has changed, so no switch hears of it.
        state.releases[target.serial] = replace(target, version=version, build=build)
        return ()
    release = Release(state.next_serial(), version, build, placement, situation.now_s)
    if reasons := _faults(situation, deployment, release, after=state.release(deployment.serving)):
        return reasons
    state.releases[release.serial] = release
    situation.update_deployment(deployment, target=release.serial, interim=None, stuck=())
    return ()


def _faults(
    situation: Situation, deployment: Deployment, release: Release, *, after: Release | None
) -> tuple[Reason, ...]:
    others = occupancy(situation, besides=deployment.id)
    return gate(situation.fabric, release.chain, release.placement, others, serving=placed(after))


def _remember(situation: Situation, edit: Edit, metadata_bytes: int) -> None:
    state = situation.state
    state.versions[version_key(edit.deployment, edit.version)] = Version(
        edit.deployment, edit.version, edit.document, edit.author, metadata_bytes, situation.now_s
    )
    state.versions.pop(version_key(edit.deployment, edit.version - KEPT_VERSIONS), None)
    if edit.idempotency_key is not None:
        receipt = Receipt(edit.document, edit.version, metadata_bytes, state.next_serial(), edit.restores)
        state.receipts[receipt_key(edit.name, edit.idempotency_key)] = receipt
        if len(state.receipts) > KEPT_RECEIPTS:
            _forget_receipts(state)
    message = f"Version {edit.version} of {edit.name} is acknowledged, and adds {metadata_bytes} bytes."
    situation.record(
        "acknowledged", message, deployment=edit.deployment, version=edit.version, author=edit.author
    )


def rearrange(
    given: Situation, old: Release, build: Build, placement: Placement, why: str
) -> State | Refusal:
    """Runs the same version from other switches, or from a better split."""
    situation = given.draft()
    state = situation.state
    deployment = _owner(state, old)
    if deployment is None or (old.serial != deployment.target and build != old.build):
        raise ConflictError(f"{old.chain.name} changed while it was being placed again.")
    move = _retarget if old.serial == deployment.target else _set_interim
    if reasons := move(situation, deployment, old.version, build, placement):
        return Refusal(reasons)
    situation.record("rearranged", why, deployment=deployment.id, version=old.version)
    return state


def _set_interim(
    situation: Situation, deployment: Deployment, version: int, build: Build, placement: Placement
) -> tuple[Reason, ...]:
    """The version that is held back was acknowledged, so it must still be able to take over."""
    state = situation.state
    interim = Release(state.next_serial(), version, build, placement, situation.now_s)
    for before, release in (
        (state.release(deployment.serving), interim),
        (interim, state.target(deployment)),
    ):
        if reasons := _faults(situation, deployment, release, after=before):
            return reasons
    state.releases[interim.serial] = interim
    situation.update_deployment(deployment, interim=interim.serial, stuck=())
    return ()


def _owner(state: State, release: Release) -> Deployment | None:
    """The deployment whose target or next release it still is, and of the same version."""
    for deployment in state.deployments.values():
        for found in (state.release(deployment.target), state.next_release(deployment)):
            if found and (found.serial, found.version) == (release.serial, release.version):
                return deployment
    return None


def note_stuck(given: Situation, old: Release, refusal: Refusal) -> State:
    situation = given.draft()
    if deployment := _owner(situation.state, old):
        situation.update_deployment(
            deployment, stuck=refusal.reasons, stuck_s=situation.now_s, stuck_release=old.serial
        )
    return situation.state


def delete(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    deployment = find(situation.state, name)
    situation.update_deployment(deployment, target=None, interim=None, paused=False)
    situation.record("deleted", f"{name} is deleted.", deployment=deployment.id, author=author)
    return situation.state


def pause(given: Situation, name: str, author: str, *, paused: bool) -> State:
    """A paused deployment stays on the version that serves. Its copies and routes are still repaired."""
    situation = given.draft()
    deployment, kind = find(situation.state, name), "paused" if paused else "resumed"
    if paused != deployment.paused:
        situation.update_deployment(deployment, paused=paused, interim=None, stuck=())
    situation.record(kind, f"The rollout of {name} is {kind}.", deployment=deployment.id, author=author)
    return situation.state


def request_maintenance(
    given: Situation, name: str, switches: tuple[str, ...], author: str, *, allow_drops: bool
) -> State:
    situation = given.draft()
    state = situation.state
    if unknown := [switch for switch in switches if switch not in situation.fabric.switches]:
        raise InputError(f"The fabric has no switch named {unknown[0]}.")
    before = state.maintenance.get(name)
    created_s = before.created_s if before else situation.now_s
    state.maintenance[name] = Maintenance(tuple(dict.fromkeys(switches)), allow_drops, created_s)
    for deployment in given.state.deployments.values():
        if deployment.stuck:
            situation.update_deployment(deployment, stuck=())
    message = f"Maintenance {name} asks for {in_words(switches)}."
    situation.record("maintenance_requested", message, switches=switches, author=author)
    return state


def end_maintenance(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    request = situation.state.maintenance.pop(name, None)
    if request is None:
        raise NotFoundError(f"There is no maintenance named {name}.")
    # One that went on leaving could be reprogrammed, on a leave to drop packets that has just ended.
    for switch in set(request.switches) - situation.state.under_maintenance():
        if situation.state.node(switch).duty is Duty.LEAVING:
            situation.update_node(switch, duty=Duty.IN)
    situation.record(
        "maintenance_ended", f"Maintenance {name} has ended.", switches=request.switches, author=author
    )
    return situation.state
