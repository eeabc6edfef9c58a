"""What a caller asks admission for, and what a dry run answers."""

from dataclasses import dataclass, field

from tasuki.errors import ConflictError, ForbiddenError
from tasuki.fabric import Reason, Service
from tasuki.place import (
    Placement,
)
from tasuki.rollout import intent
from tasuki.rollout.admitting.making_room import MoveForRoom
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.deletion_records import Comeback
from tasuki.rollout.model.deployment_records import Build, Deployment, EntriesChange, Release
from tasuki.rollout.model.guards import GuardRecord
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.rollout.model.records import TokenRole
from tasuki.rollout.model.state import State, Tenant, version_key
from tasuki.rollout.routing import rest
from tasuki.rollout.view.situation import Situation


@dataclass(frozen=True, slots=True)
class Requester:
    """Who is asking. `tenant` and `rights` are None for the operator. A named token is `OWNER/NAME`."""

    name: str
    tenant: str | None = None
    rights: Tenant | None = None
    role: TokenRole = "write"

    @property
    def owner(self) -> str:
        return self.tenant or tenancy.OPERATOR


@dataclass(frozen=True, slots=True)
class Submission:
    """A version that a caller wants, known by the digest of its `document`.

    `fresh_id` becomes the deployment's id if the name is new. `restores` is the number of the earlier version
    whose document this is, if that is what was asked for. `sent` is the digest of what the caller sent, if
    the document was derived from it. `as_submitted` is the digest of the document before settings were added
    to it, if any were.

    A submission that `pauses` pauses the rollout as it is acknowledged. A submission that `clears_arrays` has
    new registers, and has the counters cleared once it is live.
    """

    name: str
    service: Service
    document: str
    caller: Requester
    fresh_id: str
    idempotency_key: str | None = None
    base_version: int | None = None
    restores: int | None = None
    rejects: bool = False
    """Whether it is a guard's undo, which marks the version before it as bad."""
    guard: GuardRecord | None = None
    arrived_s: float | None = None
    message: str = ""
    sent: str = ""
    copy: str = ""
    entries: EntriesChange = field(default_factory=EntriesChange)
    as_submitted: str = ""
    pauses: bool = False
    clears_arrays: bool = False
    has_a_file: bool = True
    """False for a controller's version that keeps the entries, whose document says nothing of rows."""
    after: tuple["Proposal", ...] = ()
    """Proposals that a dry run treats as live."""
    inheritance: Inheritance | None = None
    """What its entries were merged for. Admission sets it, and begins again if it would get anything else."""
    accepts_loss: bool = False
    amends: bool = False
    """Whether it only adds settings to the latest version, and keeps its presets and accepted losses."""
    of: str | None = None
    """The id of the only deployment that it may edit, if its document was made from that deployment's."""
    keeps_entries: bool = False
    """Whether its document asks for the present entries. A deletion meanwhile then comes before it."""
    comeback: Comeback | None = None
    """What it brings back, in place of any present entries."""

    def own_deployment(self, state: State) -> Deployment | None:
        """Return the named deployment, unless it is another tenant's."""
        known = state.named(self.name)
        return known if known and self.caller.tenant in (None, known.tenant) else None

    def as_edit(self, situation: Situation) -> intent.Edit:
        """Make it the deployment's next version."""
        state, caller = situation.state, self.caller
        if (known := state.named(self.name)) is not self.own_deployment(state):
            raise ForbiddenError(f"The name {self.name} is taken.")
        return intent.Edit(
            deployment=known.id if known else self.fresh_id,
            name=self.name,
            tenant=caller.tenant or tenancy.tenant_of(state, self.name),
            author=caller.name,
            version=known.highest_version + 1 if known else 1,
            document=self.document,
            idempotency_key=self.idempotency_key,
            restores=self.restores,
            rejects=self.rejects,
            guard=self.guard,
            arrived_s=self.arrived_s,
            message=self.message,
            sent=self.sent,
            copy=self.copy,
            entries=self.entries,
            as_submitted=self.as_submitted,
            pauses=self.pauses,
            clears_arrays=self.clears_arrays,
            inheritance=self.inheritance,
            read_s=situation.now_s,
            rights=caller.rights,
            comeback=self.comeback,
        )

    def subject(self, edit: intent.Edit) -> "Subject":
        return Subject(
            edit.deployment,
            edit.name,
            edit.version,
            edit.document,
            self.service,
            self.caller.tenant,
            edit.clears_arrays,
            edit.restores,
            edit.inheritance,
            accepts_loss=self.accepts_loss or edit.restores is not None,
            orphaned_rows=edit.entries.orphaned_rows,
        )


@dataclass(frozen=True, slots=True)
class Proposal:
    """What a dry run would have stored, and the `moves` of others that would have made room for it."""

    build: Build
    placement: Placement
    edit: intent.Edit
    split: bytes
    """The blob that the build names. A dry run does not store it."""
    moves: tuple[MoveForRoom, ...] = ()

    def suppose_live(self, draft: Situation) -> None:
        """Edit a draft of the fabric at rest, as if this had been carried out."""
        state, edit = draft.state, self.edit
        for move in self.moves:
            if other := state.deployments.get(move.deployment):
                rest.suppose_live(draft, other, move.version, move.compiled.build, move.placement)
        new = Deployment(edit.deployment, edit.name, edit.tenant, 0, None)
        rest.suppose_live(draft, state.deployments.get(new.id, new), edit.version, self.build, self.placement)


@dataclass(frozen=True, slots=True)
class Subject:
    """The version that is being split and placed, and the tenant whose share of the workers that takes."""

    deployment: str
    name: str
    version: int
    document: str
    service: Service
    tenant: str | None = None
    clears_arrays: bool = False
    restores: int | None = None
    inheritance: Inheritance | None = None
    accepts_loss: bool = True
    orphaned_rows: tuple[Reason, ...] = ()


def subject_of(state: State, deployment: Deployment, release: Release) -> Subject:
    """Describe the version of a release, to have it split or placed again."""
    version = state.versions.get(version_key(deployment.id, release.version))
    if version is None:
        raise ConflictError(f"{deployment.name} has changed meanwhile.")
    return Subject(deployment.id, deployment.name, release.version, version.document, release.chain.service)
