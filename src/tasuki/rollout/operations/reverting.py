"""What a restore takes back, and what it must not.

The invariant: **a restore changes what is deployed, and never what has been told to anybody.** A tenant's
token that has ended stays ended, a version's number is never given to other content, and the audit trail
keeps its lines. Only the store that is replaced can know of those. If that was lost, any token may have
ended, so none works unless the operator vouches for them. Version numbers are also noted outside the store.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from datetime import UTC, datetime

from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.deployment_records import Deployment, Version
from tasuki.rollout.model.history import skip_numbers
from tasuki.rollout.model.indexed import IndexedTable
from tasuki.rollout.model.state import State, TenantToken, TimelineEvent


def keep_history(state: State, replaced: State, *, is_later: bool, now_s: float) -> None:
    """Add to a backup's state what `replaced` has told. If it `is_later`, it has followed the backup."""
    _keep_version_numbers(state, replaced)
    if is_later:
        audit_trail = {serial: event for serial, event in replaced.events.items() if event.author}
        state.events = IndexedTable(sorted((audit_trail | state.events).items()))
    for deployment in tenancy.deployments_of(replaced, None):
        if summary := _summary(deployment, replaced, state):
            state.record(
                TimelineEvent(now_s, "reverted", summary, deployment=deployment.id, author=tenancy.OPERATOR)
            )


def keep_tokens_ended(
    state: State, replaced: State, *, knows_what_followed: bool, are_vouched_for: bool, now_s: float
) -> None:
    """Leave a backup's state only the tokens that `replaced` knows, or the operator says, have not ended."""
    if knows_what_followed:
        state.named_tokens = replaced.named_tokens.copy()
    elif not are_vouched_for:
        state.named_tokens = IndexedTable()
    tokens = state.tenant_tokens
    stopped_before_the_backup = {key: each for key, each in tokens.items() if each.is_in_doubt}
    for key, token in replaced.tenant_tokens.items():
        tokens[key] = max(token, tokens.get(key, token))
    if knows_what_followed:  # Before schema 7 a token's change was not recorded, and only its outcome shows.
        in_backup = {each.identity(name): "" for name, each in state.tenants.items()}
        present = {each.identity(name): each.token_sha256 for name, each in replaced.tenants.items()}
        for key, sha256 in (in_backup | present).items():
            tokens.setdefault(key, TenantToken(now_s, sha256))
    for name, tenant in state.tenants.items():
        tokens.setdefault(tenant.identity(name), TenantToken(tenant.created_s, tenant.token_sha256))
    if are_vouched_for or not knows_what_followed:
        for key, each in list(tokens.items()):
            is_in_doubt = not are_vouched_for or each == stopped_before_the_backup.get(key)
            tokens[key] = replace(each, is_in_doubt=is_in_doubt)
    for name, tenant in state.tenants.items():
        last = tokens[tenant.identity(name)]
        state.tenants[name] = replace(tenant, token_sha256="" if last.is_in_doubt else last.sha256)
    for key, request in replaced.carried_out.items():
        if request.token_sha256:  # A late copy of the request would otherwise end the token that it gave.
            state.carried_out[key] = request


def _keep_version_numbers(state: State, replaced: State) -> None:
    highest = state.deleted_versions
    for owner, number in replaced.deleted_versions.items():
        highest[owner] = max(number, highest.get(owner, 0))
    for deployment in tenancy.deployments_of(state, None):
        namesake, given = replaced.named(deployment.name), [deployment.highest_version]
        if namesake:
            given.append(namesake.highest_version)
        if namesake is None or namesake.id != deployment.id:
            given.append(replaced.deleted_versions.get(deployment.tenant or tenancy.OPERATOR, 0))
            own = (each for each in replaced.events.values() if each.deployment == deployment.id)
            given += (each.version or 0 for each in own)  # Before schema 7 only these told of a deletion.
        if max(given) > deployment.highest_version:
            skip_numbers(state, deployment, through=max(given))
    for deployment in tenancy.deployments_of(replaced, None):
        if not _same_deployment(state, deployment):  # A later backup may bring it back.
            tenancy.note_deleted(state, deployment)


def skip_noted_numbers(state: State, highest: Mapping[str, int]) -> None:
    """Give no version number again that a note outside the store has, by the id of its deployment."""
    for deployment in tenancy.deployments_of(state, None):
        if highest.get(deployment.id, 0) > deployment.highest_version:
            skip_numbers(state, deployment, through=highest[deployment.id])


def taken_back(replaced: State, restored: State) -> Iterator[str]:
    """Yield a line for each deployment, version and tenant that differs once `replaced` is `restored`."""
    for deployment in tenancy.deployments_of(replaced, None):
        if summary := _summary(deployment, replaced, restored):
            yield summary
            yield from (f"  {_described(each)}" for each in _reverted(deployment, replaced, restored))
    for deployment in tenancy.deployments_of(restored, None):
        if not _same_deployment(replaced, deployment):
            yield f"{deployment.name} comes back, at version {deployment.version}."
    for name in sorted(replaced.tenants.keys() | restored.tenants.keys()):
        yield from _of_tenant(name, replaced, restored)
    for name in sorted(replaced.named_tokens.keys() - restored.named_tokens.keys()):
        yield f"Token {name} ends."


def _same_deployment(state: State, deployment: Deployment) -> Deployment | None:
    namesake = state.named(deployment.name)
    return namesake if namesake and namesake.id == deployment.id else None


def _summary(deployment: Deployment, replaced: State, restored: State) -> str | None:
    after = _same_deployment(restored, deployment)
    if after is None:
        return f"{deployment.name} is removed, with its versions up to {deployment.version}."
    if after.version != deployment.version or _reverted(deployment, replaced, restored):
        return f"{after.name} goes from version {deployment.version} to the backup's version {after.version}."
    if after.paused != deployment.paused:
        return f"The rollout of {deployment.name} is {'paused' if after.paused else 'resumed'}."
    return None


def _reverted(deployment: Deployment, replaced: State, restored: State) -> list[Version]:
    """List the kept versions that the backup lacks, other than those that it is too late to have."""
    in_backup = {(each.number, each.acknowledged_s) for each in restored.versions.of(deployment.id).values()}
    oldest = min(in_backup, default=(0, 0.0))[0]
    kept = sorted(replaced.versions.of(deployment.id).values(), key=lambda version: version.number)
    return [v for v in kept if v.number >= oldest and (v.number, v.acknowledged_s) not in in_backup]


def _described(version: Version) -> str:
    acknowledged = datetime.fromtimestamp(version.acknowledged_s, UTC)
    return f"version {version.number}, by {version.author} at {acknowledged:%Y-%m-%d %H:%M:%S} UTC, is lost"


def _of_tenant(name: str, replaced: State, restored: State) -> Iterator[str]:
    before, after = replaced.tenants.get(name), restored.tenants.get(name)
    if before and after and before.created_s == after.created_s:
        if replace(after, token_sha256=before.token_sha256) != before:
            yield f"Tenant {name} gets the backup's rights."
        if before.token_sha256 and not after.token_sha256:
            yield f"Tenant {name} loses its token. Give it one with `tasuki tenant rotate {name}`."
        elif after.token_sha256 and not before.token_sha256:
            yield f"Tenant {name} gets back the last token that it is known to have had."
        elif after.token_sha256 != before.token_sha256:
            yield f"Tenant {name} had its token replaced before the backup, so its present one ends."
        return
    if before:
        yield f"Tenant {name} is removed."
    if after and after.token_sha256:
        yield f"Tenant {name} comes back, with the last token that it is known to have had."
    elif after:
        yield f"Tenant {name} comes back with no token. Give it one with `tasuki tenant rotate {name}`."
