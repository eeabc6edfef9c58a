"""Acknowledges an edit: its version becomes the target, and joins the deployment's history."""

from collections.abc import Set
from dataclasses import dataclass, field, replace
from itertools import takewhile
from operator import attrgetter

from tasuki.errors import ConflictError
from tasuki.fabric import Refusal
from tasuki.place import Placement
from tasuki.rollout.counts.counters import carry_set_counts_over
from tasuki.rollout.intent import comebacks
from tasuki.rollout.intent.deployments import pause
from tasuki.rollout.intent.growth import reserve_faults
from tasuki.rollout.intent.pins import pin_faults
from tasuki.rollout.intent.ports import check_ports
from tasuki.rollout.intent.receipts import KEPT_RECEIPTS, forget_receipts, receipt_key
from tasuki.rollout.intent.releases import retarget
from tasuki.rollout.intent.tenancy import tenant_of
from tasuki.rollout.model.deletion_records import Comeback
from tasuki.rollout.model.deployment_records import (
    Build,
    Deployment,
    EntriesChange,
    Receipt,
    Release,
    Version,
)
from tasuki.rollout.model.guards import GuardRecord
from tasuki.rollout.model.history import forget_versions, pass_over
from tasuki.rollout.model.inheritance import (
    Inheritance,
    InheritanceChangedError,
    as_of,
    require_inheritance,
    require_saved_cells_kept,
)
from tasuki.rollout.model.message_forms import count_earlier_of_form
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import State, Tenant, version_key
from tasuki.rollout.view.misfits import conflicts_of_edit
from tasuki.rollout.view.situation import Situation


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
    inheritance: Inheritance | None = None
    rejects: bool = False
    guard: GuardRecord | None = None
    comeback: Comeback | None = None

    @property
    def request(self) -> str:
        """The digest by which a repeat is known."""
        return self.sent or self.document

    def receipt(self, release: Release, serial: int, mtu_bytes: int) -> Receipt:
        counts = self.entries.discarded_rows, self.entries.restored_rows
        return Receipt(
            self.request,
            self.version,
            release.chain.metadata_bytes,
            serial,
            self.restores,
            *counts,
            release.warnings_on_acknowledgement(mtu_bytes)
            + (self.comeback.warnings if self.comeback else ()),
            self.copy,
        )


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
    if not given.is_at_rest_by_supposition:
        require_inheritance(state, edit.name, edit.restores, edit.inheritance)
    if edit.entries.merged_strings not in (None, state.strings.get(edit.deployment, {})):
        raise InheritanceChangedError(f"{edit.name} got new strings during this edit. Send it again.")
    require_saved_cells_kept(state, known, build)
    check_ports(situation, edit.deployment, build.chain.service)
    if conflicts := conflicts_of_edit(state, build.chain, situation.fabric):
        return Obstacle(conflicts)
    if reasons := reserve_faults(given, edit.deployment, build.chain):
        return Refusal(reasons)
    if reasons := pin_faults(given, edit.deployment, build.chain, placement, is_held=edit.pauses):
        return Obstacle(reasons)
    deployment = known or Deployment(edit.deployment, edit.name, edit.tenant, 0, None)
    state.deployments[deployment.id] = deployment
    is_held = deployment.paused or edit.pauses
    if reasons := retarget(situation, deployment, edit.version, build, placement, is_held=is_held):
        return Refusal(reasons)
    situation.update_deployment(deployment, version=edit.version, stuck=(), stuck_release=None)
    if edit.clears_arrays and not edit.pauses:
        situation.update_deployment(deployment, committed_epoch=build.counter_epoch)
    elif build.counter_epoch < deployment.committed_epoch:  # An undo has called the clearing off.
        situation.update_deployment(deployment, committed_epoch=0)
    if edit.comeback:
        comebacks.complete(situation, state.deployments[deployment.id], edit.comeback, edit.author)
    _remember(
        situation, edit, build, follows=deployment.version, is_cosmetic=_is_cosmetic(given.state, edit, build)
    )
    inherited = edit.inheritance and as_of(given.state, known, edit.restores, edit.inheritance)
    if inherited and inherited.entries_of < deployment.version:
        situation = replace(situation, state=(state := _pass_over(situation, edit, inherited)))
    return (
        pause(situation, edit.name, edit.author, paused=True, by_an_edit=True)
        if edit.pauses and not deployment.paused
        else state
    )


def note_written_sets(deployment: Deployment, names: Set[str], given: Situation) -> State:
    """Record a controller's write that leaves value sets as they are, and so makes no version."""
    key = version_key(deployment.id, deployment.version)
    latest = given.state.versions.get(key)
    if latest is None or all(
        latest.written_sets.get(name) == 0 and name in latest.amended_sets for name in names
    ):
        return given.state
    state, written = given.state.draft(), {**latest.written_sets, **dict.fromkeys(names, 0)}
    state.versions[key] = replace(
        latest, written_sets=written, amended_sets=tuple(sorted({*latest.amended_sets, *names}))
    )
    return state


def _pass_over(situation: Situation, edit: Edit, inheritance: Inheritance) -> State:
    """Finish an edit that replaces versions which never served. It keeps the counts set in a saved config."""
    passed_over = pass_over(situation.state, edit.deployment, inheritance.entries_of)
    if edit.clears_arrays or edit.restores:  # An undo ends the saved config's counters with that config.
        return situation.state
    # A version that went back to the serving counters has carried the earlier ones over, or has ended them.
    epochs = (each.counter_epoch for each in reversed(passed_over))
    saved = sorted(set(takewhile(lambda epoch: epoch > inheritance.counter_epoch, epochs)))
    return carry_set_counts_over(situation, edit.deployment, saved, to_epoch=inheritance.counter_epoch)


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
        amends=bool(edit.inheritance and edit.inheritance.amends),
        brings_back=bool(edit.comeback or edit.entries.restored_rows),
        own_rows=edit.entries.own_rows,
        ranks=edit.entries.ranks,
        held_files=edit.entries.held_files,
        written_sets=edit.entries.written_sets,
        amended_sets=edit.entries.amended_sets,
        disputed=edit.entries.disputed,
        is_cosmetic=is_cosmetic,
        guard=edit.guard,
        message_form=build.message_form,
        earlier_of_its_form=count_earlier_of_form(state, edit.deployment, edit.version, build.message_form),
    )
    if edit.rejects:
        undone = version_key(edit.deployment, follows)
        state.versions[undone] = replace(state.versions[undone], is_rejected=True)
    forget_versions(state, state.deployments[edit.deployment])
    if edit.idempotency_key is not None:
        receipt = edit.receipt(
            state.target(state.deployments[edit.deployment]), state.next_serial(), situation.fabric.mtu_bytes
        )
        state.receipts[receipt_key(edit.name, edit.idempotency_key)] = receipt
        if len(state.receipts) > KEPT_RECEIPTS:
            forget_receipts(state, situation.now_s)
    message = f"Version {edit.version} of {edit.name} is acknowledged, and adds {metadata_bytes} bytes."
    if edit.entries.discarded_rows:
        message += f" It discards written rows: {edit.entries.discarded_rows:,}."
    situation.record(
        "acknowledged", message, deployment=edit.deployment, version=edit.version, author=edit.author
    )
