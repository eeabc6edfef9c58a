"""Changes to what is wanted. Each gives a whole new state, or leaves the old one as it was."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from operator import attrgetter

from tasuki.errors import ConflictError, InputError, NotFoundError, UnavailableError
from tasuki.fabric import Fabric, Reason, Refusal, Service
from tasuki.place import Chain, Placed, Placement, gate, room_faults
from tasuki.rollout.counts.counters import carry_set_counts_over
from tasuki.rollout.model.deployment_records import (
    Build,
    Deployment,
    EntriesChange,
    Receipt,
    Release,
    Version,
)
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.guards import GuardRecord
from tasuki.rollout.model.heritage import Heritage, HeritageChangedError, require_heritage, settle_kept_rows
from tasuki.rollout.model.history import forget_versions, pass_over
from tasuki.rollout.model.indexed import cached_while_alive, inverted
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.plans import plans_of, users_of_releases
from tasuki.rollout.model.records import MOVE, RESTART, RETIREMENT
from tasuki.rollout.model.retention import name_prefix, to_forget
from tasuki.rollout.model.state import Maintenance, State, Tenant, version_key
from tasuki.rollout.model.vni_transfers import note_owner
from tasuki.rollout.routing.vnis import require_released_vnis
from tasuki.rollout.view.giving_up import with_the_word
from tasuki.rollout.view.misfits import conflicts_of_edit, require_settled_racks
from tasuki.rollout.view.occupancies import occupancy_on
from tasuki.rollout.view.situation import Situation, in_words
from tasuki.rollout.wishes.growth import reserve_faults
from tasuki.rollout.wishes.pins import pin_faults
from tasuki.rollout.wishes.tenancy import note_deleted, tenant_of

KEPT_RECEIPTS = 4096


@dataclass(frozen=True, slots=True)
class Edit:
    """Who asked for a new version of which deployment. The digests are those of its `Submission`.

    `rights` are its author's rights when it arrived, and None for the operator.
    """

    deployment: str
    name: str
    tenant: str
    author: str
    version: int
    document: str
    idempotency_key: str | None = None
    restores: int | None = None
    arrived_s: float | None = None
    read_s: float | None = None
    split_s: float | None = None
    message: str = ""
    rights: Tenant | None = None
    sent: str = ""
    copy: str = ""
    entries: EntriesChange = field(default_factory=EntriesChange)
    as_submitted: str = ""
    pauses: bool = False
    clears_arrays: bool = False
    heritage: Heritage | None = None
    rejects: bool = False
    guard: GuardRecord | None = None

    @property
    def request(self) -> str:
        """The digest by which a repeat is known."""
        return self.sent or self.document

    def receipt(self, release: Release, serial: int) -> Receipt:
        counts = self.entries.discarded_rows, self.entries.restored_rows
        return Receipt(
            self.request,
            self.version,
            release.chain.metadata_bytes,
            serial,
            self.restores,
            *counts,
            release.warnings_on_acknowledgement,
            self.copy,
        )


def _forget_receipts(state: State) -> None:
    oldest_first = sorted(state.receipts, key=lambda key: state.receipts[key].serial)
    for key in to_forget((key, name_prefix(key.partition("/")[0])) for key in oldest_first):
        del state.receipts[key]


def receipt_key(name: str, idempotency_key: str) -> str:
    return f"{name}/{idempotency_key}"


def earlier_answer(
    state: State, name: str, idempotency_key: str | None, *, document: str | None, restores: int | None
) -> Receipt | None:
    """Find what a request with this key was answered before.

    A request is known by its document, or by the version that it restores if that is no longer kept.
    """
    receipt = None if idempotency_key is None else state.receipts.get(receipt_key(name, idempotency_key))
    if receipt and (receipt.document != document if document else receipt.restores != restores):
        raise InputError("This Idempotency-Key was already used, for a different request.")
    return receipt


def find(state: State, name: str) -> Deployment:
    deployment = state.named(name)
    if deployment is None:
        raise NotFoundError(f"There is no deployment named {name}.")
    return deployment


def placed(release: Release | None) -> Placed | None:
    return release.placed if release else None


@inverted
def _releases_by_vni(release: Release) -> Mapping[int, bool]:
    return dict.fromkeys(release.vnis, True)


def check_ports(situation: Situation, deployment: str, service: Service) -> None:
    """Raise unless a service's ports can be opened. An UnavailableError passes by itself."""
    check_vnis(situation.state, deployment, service)
    require_settled_racks(situation.state, service)
    require_released_vnis(situation, deployment, service)


def check_vnis(state: State, deployment: str, service: Service) -> None:
    """Raise unless a service's VNIs are free. A VNI is free once its last user's routes have closed."""
    ports = {port.vni: port.port for port in service.host_ports}

    def shared_with(serial: int | None) -> int | None:
        release = state.release(serial)
        return min(release.vnis.intersection(ports), default=None) if release else None

    by_vni, users = _releases_by_vni(state.releases), users_of_releases(plans_of(state))
    suspects = {name for vni in ports for serial in by_vni.get(vni, ()) for name in users.get(serial, ())}
    others = [state.deployments[name] for name in sorted(suspects - {deployment})]
    for other in others:
        for serial in (other.target, other.serving if other.paused else None):
            if (vni := shared_with(serial)) is not None:
                raise InputError(f"VNI {vni} of port {ports[vni]} is in use by another deployment.")
    running = [each.serving for each in others if each.lacks_routes]
    for generation in (generation for each in others for generation in state.generations_of(each.id)):
        if generation.stage is not Stage.CLOSED:
            running.append(generation.release)
    for serial in running:
        if (vni := shared_with(serial)) is not None:
            raise UnavailableError(f"VNI {vni} is still being released by its last user.")


def acknowledge(given: Situation, edit: Edit, build: Build, placement: Placement) -> State | Refusal:
    """Make a version the target, if its placement still fits. `candidates.py` has it rehearsed too."""
    situation = given.draft()
    state = situation.state
    known = state.named(edit.name)
    latest = (known.id, known.highest_version) if known else (edit.deployment, 0)
    if latest != (edit.deployment, edit.version - 1):
        raise ConflictError(f"{edit.name} changed while this edit was being placed.")
    if edit.tenant and edit.tenant not in state.tenants:
        raise ConflictError(f"Tenant {edit.tenant} was removed while this edit was being placed.")
    if not edit.tenant and (owner := tenant_of(state, edit.name)):
        raise ConflictError(f"Tenant {owner} was added while this edit was being placed.")
    require_heritage(state, edit.name, edit.restores, edit.heritage)
    if edit.entries.merged_strings not in (None, state.strings.get(edit.deployment, {})):
        raise HeritageChangedError(f"{edit.name} got new strings during this edit. Send it again.")
    check_ports(situation, edit.deployment, build.chain.service)
    if conflicts := conflicts_of_edit(state, build.chain, situation.fabric):
        return Obstacle(conflicts)
    if reasons := reserve_faults(given, edit.deployment, build.chain):
        return Refusal(reasons)
    if reasons := pin_faults(given, edit.deployment, build.chain, placement, is_held=edit.pauses):
        return Obstacle(reasons)
    deployment = known or Deployment(edit.deployment, edit.name, edit.tenant, 0, None)
    state.deployments[deployment.id] = deployment
    if edit.heritage:
        settle_kept_rows(state, deployment, edit.heritage)
    is_held = deployment.paused or edit.pauses
    if reasons := _retarget(situation, deployment, edit.version, build, placement, is_held=is_held):
        return Refusal(reasons)
    situation.update_deployment(deployment, version=edit.version, stuck=(), stuck_release=None)
    if edit.clears_arrays and not edit.pauses:
        situation.update_deployment(deployment, committed_epoch=build.counter_epoch)
    elif build.counter_epoch < deployment.committed_epoch:  # An undo has called the clearing off.
        situation.update_deployment(deployment, committed_epoch=0)
    _remember(
        situation, edit, build, follows=deployment.version, is_cosmetic=_is_cosmetic(given.state, edit, build)
    )
    if edit.heritage and edit.heritage.entries_of < deployment.version and not edit.pauses:
        return _without_the_saved_config(situation, edit, edit.heritage)
    return (
        pause(situation, edit.name, edit.author, paused=True, by_an_edit=True)
        if edit.pauses and not deployment.paused
        else state
    )


def _without_the_saved_config(situation: Situation, edit: Edit, heritage: Heritage) -> State:
    """Finish an edit that replaces a saved config, or undoes held versions. An edit keeps set counts."""
    passed_over = pass_over(situation.state, edit.deployment, heritage.entries_of, edit.entries.last_ranks)
    epochs = {each.counter_epoch for each in passed_over}
    if edit.clears_arrays or edit.restores:  # An undo ends the saved config's counters with that config.
        return situation.state
    saved = sorted(epoch for epoch in epochs if epoch > heritage.counter_epoch)
    return carry_set_counts_over(situation, edit.deployment, saved, to_epoch=heritage.counter_epoch)


def _retarget(
    situation: Situation,
    deployment: Deployment,
    version: int,
    build: Build,
    placement: Placement,
    *,
    is_held: bool = False,
) -> tuple[Reason, ...]:
    """A version that a pause holds back must leave the release that serves as it is."""
    state = situation.state
    target = state.release(deployment.target)
    must_stay = is_held and deployment.target == deployment.serving
    if target and not must_stay and _is_indistinguishable(target, build, placement):
        # Nothing that a switch could tell apart has changed, so no switch hears of it.
        state.releases[target.serial] = replace(target, version=version, build=build)
        return ()
    release = Release(state.next_serial(), version, build, placement, situation.now_s)
    reasons = _faults(situation, deployment, release, after=state.release(deployment.serving))
    if target and target.placed == release.placed:
        # It takes over the target's room. That may look overfull by now: others' repairs crowd in on links,
        # and a deployment that replaces its copies in turns is charged for both versions.
        room = "link_capacity", "route_entries", "stages"
        reasons = tuple(each for each in reasons if each.code not in room)
    if reasons:
        return reasons
    state.releases[release.serial] = release
    note_owner(state, deployment.id, release)
    situation.update_deployment(deployment, target=release.serial, interim=None)
    return ()


def _is_indistinguishable(release: Release, build: Build, placement: Placement) -> bool:
    has_same_entries = (release.build.banks, release.build.lineage) == (build.banks, build.lineage)
    has_same_code = (release.build.compiler, release.chain) == (build.compiler, build.chain)
    has_same_counts = release.build.counter_epoch == build.counter_epoch
    return has_same_entries and has_same_code and has_same_counts and release.placement == placement


def _faults(
    situation: Situation,
    deployment: Deployment,
    release: Release,
    *,
    after: Release | None,
    is_stored: bool = False,
) -> tuple[Reason, ...]:
    others = occupancy_on(situation, release.switches, besides=deployment.id)
    passed_on = _fabrics_passed_on(*release.placed, after)
    if any(each is situation.fabric for each in passed_on):
        return room_faults(situation.fabric, *release.placed, others, placed(after))
    faults = gate(situation.fabric, *release.placed, others, serving=placed(after), is_stored=is_stored)
    if not (faults or is_stored):
        passed_on.append(situation.fabric)
    return faults


@cached_while_alive
def _fabrics_passed_on(_chain: Chain, _placement: Placement, _after: Release | None) -> list[Fabric]:
    """A placement meets the gate twice. All that can have changed the second time is the room."""
    return []


def _is_cosmetic(before: State, edit: Edit, build: Build) -> bool:
    """Say whether another document gives the switches just what the latest version gave them."""
    known = before.named(edit.name)
    latest = known and before.versions.get(version_key(known.id, known.version))
    if not (known and latest) or edit.restores or edit.entries.set_aside or latest.document == edit.document:
        return False
    last = before.target(known).build
    parts = attrgetter("programs", "banks", "counter_epoch", "chain.service")
    return parts(last) == parts(build)


def _remember(situation: Situation, edit: Edit, build: Build, *, follows: int, is_cosmetic: bool) -> None:
    state, metadata_bytes = situation.state, build.chain.metadata_bytes
    state.versions[version_key(edit.deployment, edit.version)] = Version(
        edit.deployment,
        edit.version,
        edit.document,
        edit.author,
        metadata_bytes,
        acknowledged_s=situation.now_s,
        arrived_s=edit.arrived_s,
        read_s=edit.read_s,
        split_s=edit.split_s,
        message=edit.message,
        file=edit.entries.file or edit.as_submitted or edit.document,
        set_aside=edit.entries.set_aside,
        row_texts=edit.entries.row_texts,
        discarded_rows=edit.entries.discarded_rows,
        as_submitted=edit.as_submitted,
        counter_epoch=build.counter_epoch,
        given_presets=build.given_presets,
        amends=bool(edit.heritage and edit.heritage.amends),
        carries_writes=edit.entries.carries_writes,
        kept_files=edit.entries.kept_files,
        strands_writes=edit.entries.strands_writes,
        disputed=edit.entries.disputed,
        notes_arguments=True,
        is_cosmetic=is_cosmetic,
        guard=edit.guard,
    )
    if edit.rejects:
        undone = version_key(edit.deployment, follows)
        state.versions[undone] = replace(state.versions[undone], is_rejected=True)
    forget_versions(state, state.deployments[edit.deployment])
    if edit.idempotency_key is not None:
        receipt = edit.receipt(state.target(state.deployments[edit.deployment]), state.next_serial())
        state.receipts[receipt_key(edit.name, edit.idempotency_key)] = receipt
        if len(state.receipts) > KEPT_RECEIPTS:
            _forget_receipts(state)
    message = f"Version {edit.version} of {edit.name} is acknowledged, and adds {metadata_bytes} bytes."
    if edit.entries.discarded_rows:
        message += f" It discards written rows: {edit.entries.discarded_rows:,}."
    situation.record(
        "acknowledged", message, deployment=edit.deployment, version=edit.version, author=edit.author
    )


def rearrange(
    given: Situation, old: Release, build: Build, placement: Placement, why: str
) -> State | Refusal:
    """Run the same version from other switches, or from a better split."""
    situation = given.draft()
    state = situation.state
    deployment = _owner(situation, old)
    is_needlessly_split = build != old.build and not old.build.is_outdated
    if deployment is None or (old.serial != deployment.target and is_needlessly_split):
        raise ConflictError(f"{old.chain.name} changed while it was being placed again.")
    if reasons := lowers_the_mtu(old, build, situation.fabric.mtu_bytes):
        return Obstacle(reasons)
    if _is_indistinguishable(old, build, placement):
        return Obstacle((Reason("rollout", "Its rollout is obstructed, and no other placement was found."),))
    is_target = old.serial == deployment.target
    if reasons := (_retarget if is_target else _set_interim)(
        situation, deployment, old.version, build, placement
    ):
        return Refusal(reasons)
    situation.update_deployment(deployment, stuck=(), stuck_release=None)
    situation.record("rearranged", why, deployment=deployment.id, version=old.version)
    return state


def lowers_the_mtu(old: Release, build: Build, mtu_bytes: int) -> tuple[Reason, ...]:
    """Say why another split may not replace a release of the same version, if it takes shorter frames.

    Hosts size their frames by what the release takes now, and nothing would tell them. But a frame that is
    too big is counted and answered with ICMP, which is better than mishandling it.
    """
    before, after = (chain.tenant_mtu_bytes(mtu_bytes) for chain in (old.chain, build.chain))
    if after >= before or (old.build.is_wrong and not build.is_outdated):
        return ()
    remedy = "Lower its hosts' MTU, and apply the deployment again."
    if build.chain.limits_frames(mtu_bytes):
        message = f"The new split takes frames of {after} bytes, and version {old.version} takes {before}."
        return (Reason("mtu", message, before, after, remedy=remedy),)
    needed, allowed = build.chain.metadata_bytes, old.chain.metadata_bytes
    message = (
        f"The new split adds {needed} bytes, and version {old.version} adds {allowed}."
        " Its full frames would be dropped."
    )
    return (Reason("metadata_budget", message, needed, allowed, remedy=remedy),)


def _set_interim(
    situation: Situation, deployment: Deployment, version: int, build: Build, placement: Placement
) -> tuple[Reason, ...]:
    """Move the version that serves. The version that is held back must still be able to take over."""
    state = situation.state
    interim = Release(state.next_serial(), version, build, placement, situation.now_s)
    for before, release in (
        (state.release(deployment.serving), interim),
        (interim, state.target(deployment)),
    ):
        if reasons := _faults(situation, deployment, release, after=before, is_stored=release is not interim):
            return reasons
    state.releases[interim.serial] = interim
    situation.update_deployment(deployment, interim=interim.serial)
    return ()


def _owner(situation: Situation, release: Release) -> Deployment | None:
    """Find the deployment of a release that may still be moved, and is of the same version."""
    state = situation.state
    for name in users_of_releases(plans_of(state)).get(release.serial, ()):
        deployment = state.deployments[name]
        movable = [state.release(deployment.target), state.next_release(deployment)]
        is_serving = release.serial == deployment.serving and deployment.target is not None
        if is_serving and deployment.interim is None and must_leave(situation, deployment):
            movable.append(state.release(deployment.serving))
        for found in movable:
            if found and (found.serial, found.version) == (release.serial, release.version):
                return deployment
    return None


def must_leave(situation: Situation, deployment: Deployment) -> bool:
    """Say whether the release that serves has copies on switches that are long dead, or asked for."""
    serving = situation.state.release(deployment.serving)
    return serving is not None and not serving.switches.isdisjoint(situation.switches_to_avoid())


def is_leaving(situation: Situation, name: str) -> bool:
    """Say whether the version that serves is on its way off such switches, ahead of a later version.

    Nothing that its tenant does may cancel that move, or a tenant could hold a drain for ever.
    """
    deployment = situation.state.named(name)
    if deployment is None or deployment.interim in (None, deployment.serving):
        return False
    return deployment.stuck_release != deployment.interim and must_leave(situation, deployment)


def note_stuck(given: Situation, old: Release, refusal: Refusal) -> State:
    """Report why a release cannot move. Drains then go ahead without waiting for it."""
    situation = given.draft()
    if deployment := _owner(situation, old):
        situation.update_deployment(deployment, stuck=refusal.reasons, stuck_release=old.serial)
    return situation.state


def note_outdated(given: Situation, old: Release, refusal: Refusal) -> State:
    """Report why an earlier compiler's split could not be replaced. One known to be wrong stops serving."""
    situation = given.draft()
    if deployment := _owner(situation, old):
        fate = "which may treat some packets wrongly"
        if old.build.is_wrong:
            fate = "which is known to be wrong, so its packets are dropped"
            situation.update_deployment(deployment, lacks_a_sound_split=True)
        message = (
            f"Version {old.version} of {deployment.name} keeps a split of an earlier compiler, {fate}."
            f" {refusal.reasons[0].message} {refusal.reasons[0].remedy or ''}"
        )
        situation.record("outdated", message.strip(), deployment=deployment.id, version=old.version)
    return situation.state


def delete(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    deployment = find(situation.state, name)
    situation.update_deployment(deployment, target=None, interim=None, paused=False)
    note_deleted(situation.state, deployment)
    situation.record("deleted", f"{name} is deleted.", deployment=deployment.id, author=author)
    return situation.state


def keep_versions(given: Situation, name: str, author: str, *, count: int) -> State:
    situation = given.draft()
    deployment = find(situation.state, name)
    situation.update_deployment(deployment, kept_versions=count)
    forget_versions(situation.state, situation.state.deployments[deployment.id])
    situation.record(
        "history_changed", f"{name} keeps {count} versions.", deployment=deployment.id, author=author
    )
    return situation.state


def pause(given: Situation, name: str, author: str, *, paused: bool, by_an_edit: bool = False) -> State:
    """Keep a deployment on the version that serves, or let it go on. Repairs and drains are not paused."""
    situation = given.draft()
    deployment, kind = find(situation.state, name), "paused" if paused else "resumed"
    if paused != deployment.paused:
        interim = deployment.interim if is_leaving(situation, name) else None
        situation.update_deployment(deployment, paused=paused, interim=interim, stuck=(), stuck_release=None)
        if not paused:  # To resume commits a saved config.
            epoch = situation.state.target(deployment).build.counter_epoch
            situation.update_deployment(deployment, committed_epoch=epoch)
    if by_an_edit != deployment.is_paused_by_an_edit:
        situation.update_deployment(deployment, is_paused_by_an_edit=by_an_edit)
    situation.record(kind, f"The rollout of {name} is {kind}.", deployment=deployment.id, author=author)
    return situation.state


def request_maintenance(
    given: Situation,
    name: str,
    switches: tuple[str, ...],
    author: str,
    *,
    allow_drops: bool,
    keep_registers: bool = False,
    links: Collection[tuple[str, str]] = (),
) -> State:
    situation = given.draft()
    state = situation.state
    _require_operators(name)
    if unknown := [switch for switch in switches if switch not in situation.fabric.switches]:
        raise InputError(f"The fabric has no switch named {unknown[0]}.")
    for a, b in links:
        if b not in situation.fabric.neighbours.get(a, ()):
            raise InputError(f"The fabric has no link between {a} and {b}.")
    before = state.maintenance.get(name)
    ends = tuple(dict.fromkeys((min(link), max(link)) for link in links))
    # A request that asks for anything new gets its full time. A repeat cannot put its deadline off.
    is_a_repeat = (
        before
        and before.allow_drops == allow_drops
        and {*before.switches, *before.links} >= {*switches, *ends}
    )
    created_s = before.created_s if before and is_a_repeat else situation.now_s
    claimed = tuple(sorted(_claimed_with_no_leave(state).intersection(switches))) if allow_drops else ()
    request = Maintenance(
        tuple(dict.fromkeys(switches)), allow_drops, created_s, ends, claimed, keep_registers=keep_registers
    )
    state.maintenance[name] = with_the_word(given, request)
    for deployment in given.state.deployments.values():
        if deployment.stuck:
            situation.update_deployment(deployment, stuck=(), stuck_release=None)
    follow_maintenance(given.state, situation)
    parts = [in_words(switches)] if switches or not ends else []
    parts += [f"the link between {a} and {b}" for a, b in ends] if len(ends) <= 2 else [f"{len(ends)} links"]
    message = f"Maintenance {name} asks for {' and '.join(parts)}."
    situation.record("maintenance_requested", message, switches=switches, author=author)
    return state


def end_maintenance(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    request = situation.state.maintenance.pop(name, None)
    if request is None:
        raise NotFoundError(f"There is no maintenance named {name}.")
    _require_operators(name)
    follow_maintenance(given.state, situation)
    situation.record(
        "maintenance_ended", f"Maintenance {name} has ended.", switches=request.switches, author=author
    )
    return situation.state


def _require_operators(name: str) -> None:
    if name in (RETIREMENT, RESTART, MOVE):
        raise InputError(f"The maintenance named {name} is the cluster's own, and ends by itself.")


def set_maintenance(draft: Situation, name: str, request: Maintenance | None) -> None:
    """Make, change or end a request on the cluster's own behalf."""
    before = replace(draft.state, maintenance=dict(draft.state.maintenance))
    if request:
        draft.state.maintenance[name] = request
    else:
        del draft.state.maintenance[name]
    follow_maintenance(before, draft)


def follow_maintenance(before: State, situation: Situation) -> None:
    """Bring the switches' admin states into line with the requests, which have just changed."""
    _withdraw_leave(before, situation)
    for switch in sorted(situation.state.under_maintenance() - before.under_maintenance()):
        node = situation.state.node(switch)
        if node.admin_state in (AdminState.DRAINING, AdminState.DRAINED) and not node.is_restarting:
            # Edits have counted on the switch's return. To stay away, it must be claimed for maintenance.
            situation.transition(switch, Cause.RELEASED)


def _on_leave(state: State) -> set[str]:
    """Return the switches that may owe their grant to `allow_drops`."""
    switches: set[str] = set()
    for request in state.maintenance.values():
        if request.allow_drops:
            switches |= set(request.switches).difference(request.claimed_before)
    return switches


def _claimed_with_no_leave(state: State) -> set[str]:
    away = AdminState.DRAINING, AdminState.DRAINED
    harmless = state.under_maintenance().difference(_on_leave(state))
    return {switch for switch in harmless if state.node(switch).admin_state in away}


def _withdraw_leave(before: State, situation: Situation) -> None:
    """Take back the switches that are no longer asked for, or were granted only under `allow_drops`.

    If flows are being dropped, the latter are recalled: they return to service, and must be granted anew.
    """
    state = situation.state
    stranded = [reason.message for each in state.generations.values() for reason in each.routing.stranded]
    for deployment in state.deployments.values():
        if deployment.is_interrupted:  # Nothing shows yet which of its flows would have no path.
            stranded.append(f"{deployment.name} has yet to start again, and may need it.")
    withdrawn = (_on_leave(before) - _on_leave(state)) & state.requested()
    for switch in sorted(withdrawn) if stranded else ():
        if situation.admin_state(switch) is not AdminState.IN_SERVICE:
            message = f"Drops are no longer allowed, so {switch} must return. {stranded[0]}"
            reason = Reason("no_path", message, subjects=(switch,), remedy="Power it on, or allow drops.")
            situation.update_node(switch, recalled=(reason,))
    # A switch that went on draining could be reprogrammed under an `allow_drops` that has just ended.
    for switch in sorted(before.under_maintenance() - state.under_maintenance()):
        if situation.admin_state(switch) is AdminState.DRAINING:
            situation.transition(switch, Cause.RELEASED)
