"""Deployments, their counts and their history."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypedDict

from tasuki import api
from tasuki.control.views.fabric import reasons
from tasuki.fabric import Reason
from tasuki.forwarding import NO_DEPLOYMENT, NOT_DROPS
from tasuki.forwarding.node import LOST_DIGESTS
from tasuki.forwarding.reports import UNAWAITED_WITHIN_S
from tasuki.place import Routing
from tasuki.rollout import (
    Damage,
    Deployment,
    Release,
    Situation,
    State,
    Totals,
    Version,
    counts_age_s,
    hosts_of,
    lost_copies,
    phases_of,
    version_key,
    waiting_for,
)
from tasuki.rollout.counts.accounts import packets_of, queued_messages
from tasuki.rollout.hardware.changes import safe_mtu_bytes
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.operations.deadlines import blocks_of_a_rollout
from tasuki.rollout.operations.health import health_of
from tasuki.rollout.operations.status import warnings_of_routes
from tasuki.rollout.view.situation import Counted

COUNTS_LAST_S = 0.25


class _Ages(TypedDict):
    counts_age_s: float | None
    stale_counts_s: float | None


@dataclass(frozen=True, slots=True)
class DeploymentCounts:
    """Each deployment's packets, with what their ages follow from. `deaf_s` is the leader's.

    A message leaves a queue as it joins a count, so queues and gaps come from the same `stored` state.
    """

    packets: Mapping[str, Counter[str]]
    counted: Counted
    stored: State = field(default_factory=State)
    deaf_s: float = 0.0

    def __getitem__(self, deployment: str) -> Counter[str]:
        return self.packets.get(deployment, Counter())

    def gaps(self, deployment: str) -> int:
        return self.stored.totals.get(deployment, Totals()).count_gaps

    def ages(self, situation: Situation, deployment: str) -> _Ages:
        """Counts whose age is unknown are never called fresh."""
        within_s = situation.policy.counts_within_s
        if (age_s := counts_age_s(self.counted, deployment, situation.now_s)) is None:
            return _Ages(counts_age_s=None, stale_counts_s=max(self.deaf_s, within_s))
        age_s = round(max(age_s, self.deaf_s + UNAWAITED_WITHIN_S), 2)
        return _Ages(counts_age_s=age_s, stale_counts_s=age_s if age_s > within_s else None)


@dataclass(frozen=True, slots=True)
class _Sums(Mapping[str, Counter[str]]):
    """Adds a deployment's packets up when they are asked for."""

    stored: State
    situation: Situation
    packet_outs: Mapping[str, int]

    def __getitem__(self, deployment: str) -> Counter[str]:
        if deployment != NO_DEPLOYMENT and deployment not in self.stored.deployments:
            raise KeyError(deployment)
        packets = packets_of(self.stored, deployment, Damage(self.situation, of=deployment).known_losses())
        if deployment in self.packet_outs:
            packets["waiting"] += self.packet_outs[deployment]
        return packets

    def __iter__(self) -> Iterator[str]:
        return iter((*self.stored.deployments, NO_DEPLOYMENT))

    def __len__(self) -> int:
        return len(self.stored.deployments) + 1


class PacketCounts:
    """Answers that are given at nearly the same time show the counts of the same instant."""

    def __init__(self) -> None:
        self._counts = DeploymentCounts({}, Counted())
        self._summed_s = -math.inf

    def of(
        self,
        situation: Situation,
        stored: State,
        *,
        deaf_s: float = 0.0,
        packet_outs: Mapping[str, int] | None = None,
    ) -> DeploymentCounts:
        """Sum the `stored` counts only, since other counts are lost if a node and the leader die together."""
        if not 0 <= situation.now_s - self._summed_s < COUNTS_LAST_S:
            packets = _Sums(stored, situation, packet_outs or {})
            self._counts, self._summed_s = (
                DeploymentCounts(packets, situation.counted, stored),
                situation.now_s,
            )
        return replace(self._counts, deaf_s=deaf_s)


def deployment(
    situation: Situation, shown: Deployment, counts: DeploymentCounts, tenant: str | None
) -> api.Deployment:
    state = situation.state
    target, current = state.target(shown), state.current(shown.id)
    queued_packet_ins, queued_digests = queued_messages(counts.stored, shown.id)
    packets, totals = counts[shown.id], state.totals.get(shown.id, Totals())
    is_serving = shown.serving is not None and not shown.is_interrupted
    is_live = shown.live_version == shown.version and is_serving
    # Hosts go by this MTU, so it must pass whichever version a packet meets.
    racks = {port.endpoint for each in _may_serve(state, shown) for port in each.chain.service.ports}
    mtu_bytes = safe_mtu_bytes(situation, racks)
    tenant_mtu_bytes = min(release.chain.tenant_mtu_bytes(mtu_bytes) for release in _may_serve(state, shown))
    warnings = [
        *target.build.lost_cells,
        *target.chain.warnings_at(mtu_bytes),
        *warnings_of_routes(situation, shown),
        *shown.stuck,
    ]
    warnings += _outdated(state, shown)
    awaited = waiting_for(situation, shown, naming_others=tenant is None)
    health = health_of(situation, shown)
    return api.Deployment(
        name=shown.name,
        tenant=shown.tenant or None,
        state="paused" if shown.paused else "live" if is_live else "rolling_out",
        health=health.grade,
        health_reasons=reasons(health.reasons),
        version=shown.version,
        live_version=shown.live_version,
        kept_versions=shown.kept_versions,
        reachable_version=shown.reachable_version or shown.live_version,
        unreachable_ports=shown.unreachable_ports,
        serving=is_serving,
        stopped=state.stop is not None and not is_serving,
        waiting_for=awaited,
        blocked=reasons(blocks_of_a_rollout(situation, shown, awaited)),
        acknowledged_s=state.versions[version_key(shown.id, shown.version)].acknowledged_s,
        metadata_bytes=target.chain.metadata_bytes,
        budget_bytes=target.chain.service.budget_bytes(situation.fabric.metadata_budget_bytes),
        tenant_mtu_bytes=tenant_mtu_bytes,
        segments=len(target.chain.segments),
        hosts=tuple(hosts_of(situation, shown)),
        lost_copies=lost_copies(situation, shown),
        entered=packets["entered"],
        replicated=packets["replicated"],
        entered_or_replicated=packets["entered_or_replicated"],
        delivered=packets["delivered"],
        drops=_dropped(packets),
        unknown_fate=packets["unknown_fate"],
        waiting=packets["waiting"],
        late=packets["late"],
        lost_digests={reason: packets[reason] for reason in LOST_DIGESTS if packets[reason]},
        queued_packet_ins=queued_packet_ins,
        queued_digests=queued_digests,
        **counts.ages(situation, shown.id),
        count_gaps=counts.gaps(shown.id),
        register_losses=totals.register_losses,
        stranded=_stranded(current.routing) if current else (),
        warnings=reasons(warnings),
    )


@cached_while_alive
def _stranded(routing: Routing) -> tuple[api.Reason, ...]:
    return reasons(routing.stranded)


def _may_serve(state: State, shown: Deployment) -> Iterator[Release]:
    """Yield the releases that a packet may meet, from now until the latest version is live."""
    yield from state.releases_of(shown)
    for generation in state.generations_of(shown.id) if shown.live_version != shown.version else ():
        if release := state.release(generation.release):
            yield release


def _outdated(state: State, shown: Deployment) -> list[Reason]:
    """Warn for as long as packets may meet a split that an earlier compiler made."""
    if (serving := state.release(shown.serving)) and shown.withholds(serving):
        message = (
            f"An earlier compiler split version {serving.version} wrongly, and no new split fits. Its packets"
            " are dropped as no_path until one does. Its entries and registers are kept."
        )
        remedy = "Free some room, resume it if it is paused, or apply a version that fits."
        return [Reason("outdated_split", message, remedy=remedy)]
    versions = sorted({release.version for release in state.releases_of(shown) if release.build.is_outdated})
    message = (
        "Version {} was split by an earlier compiler, and may treat some packets wrongly. It is split again,"
        " unless a pause holds it, or it would add more bytes or no longer fit. Its events say which."
    )
    remedy = "If this lasts, resume it or apply it again with --force."
    return [Reason("outdated_split", message.format(version), remedy=remedy) for version in versions]


def _dropped(packets: Counter[str]) -> dict[str, int]:
    return {reason: count for reason, count in sorted(packets.items()) if reason not in NOT_DROPS}


def drops(situation: Situation, counts: DeploymentCounts, tenant: str | None) -> list[api.Drops]:
    owners: list[tuple[str, str | None, str | None]] = [
        (d.id, d.name, d.tenant or None) for d in tenancy.deployments_of(situation.state, tenant)
    ]
    if tenant is None:
        owners.append((NO_DEPLOYMENT, None, None))
    rows = []
    for key, name, owner in owners:
        dropped, ages = _dropped(counts[key]), counts.ages(situation, key)
        gaps = counts.gaps(key)
        # With no row, the answer would claim that there were no drops.
        if (ages["stale_counts_s"] or gaps) and not dropped:
            dropped = {"no_path" if name else "unknown_vni": 0}
        row = partial(api.Drops, deployment=name, tenant=owner, count_gaps=gaps, **ages)
        rows += [row(reason=reason, packets=packets) for reason, packets in dropped.items()]
    return rows


def versions(state: State, shown: Deployment) -> list[api.Version]:
    kept = state.versions.of(shown.id).values()
    return [_version(shown, version) for version in sorted(kept, key=lambda v: v.number)]


def _guard(shown: Deployment, version: Version) -> api.Guard | None:
    """The record says `undone` once the undo is acknowledged. That is true only when the undo serves."""
    if version.guard is None:
        return None
    guard = api.Guard.model_validate(version.guard)
    if guard.state != "undone" or (shown.reachable_version or shown.live_version or 0) > version.number:
        return guard
    if not shown.paused:
        return guard.model_copy(update={"state": "undoing"})
    outcome = (
        f"{guard.outcome} Version {guard.undone_by_version} would undo the edit, but someone has paused the"
        " rollout. Run `tasuki rollout resume`."
    )
    return guard.model_copy(update={"state": "not_undone", "outcome": outcome})


def _version(shown: Deployment, version: Version) -> api.Version:
    return api.Version(
        number=version.number,
        author=version.author,
        message=version.message,
        digest=version.submitted,
        discarded_rows=version.discarded_rows,
        metadata_bytes=version.metadata_bytes,
        arrived_s=version.arrived_s,
        acknowledged_s=version.acknowledged_s,
        live_s=version.live_s,
        has_served=version.flipped_s is not None or version.live_s is not None,
        is_a_write=version.amends,
        is_rejected=version.is_rejected,
        guard=_guard(shown, version),
        is_cosmetic=version.is_cosmetic,
        phases_s=phases_of(version),
        others_detoured=len(version.detoured),
    )


def routes(state: State, shown: Deployment) -> api.Routes:
    current = state.current(shown.id)
    release = state.release(current.release) if current else None
    service = (release or state.target(shown)).chain.service
    ports = tuple(map(api.Port.model_validate, service.host_ports))
    if current is None or release is None:
        return api.Routes(version=None, generation=None, detoured=False, ports=ports, routes=())
    now, home = ({r.path for r in each.routes if r.share} for each in (current.routing, release.placement))
    return api.Routes(
        version=release.version,
        generation=current.number,
        detoured=now != home,
        ports=ports,
        routes=tuple(map(api.Route.model_validate, current.routing.routes or current.routing.partial_routes)),
    )


def tenant(state: State, name: str) -> api.Tenant:
    rights = state.tenants[name]
    return api.Tenant(
        name=name,
        vnis=tuple(api.VniRange(first=first, last=last) for first, last in rights.vni_ranges),
        endpoints=None if rights.endpoints is None else tuple(sorted(rights.endpoints)),
        most_deployments=rights.most_deployments,
        most_port_pairs=rights.most_port_pairs,
        link_share=rights.link_share,
        room_share=rights.room_share,
        senders=rights.senders,
        receivers=rights.receivers,
        deployments=len(tenancy.deployments_of(state, name)),
    )
