"""Keeps one tenant from taking what the others need: links, room, the planner's time and the switches'.

Three quotas bound what a tenant may hold. They apply to what it submits itself, never to the operator's edits
or to the leader's own moves. A tenant whose quota was lowered may keep what it has, and edit it.

Reprogramming has no quota, but a queue: a tenant that edits without pause waits for tenants that edit less.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Set
from dataclasses import replace
from functools import partial

from tasuki.errors import ForbiddenError, UnavailableError
from tasuki.fabric import Fabric, Service
from tasuki.place import TOLERANCE_MBPS, Chain, Load, Occupancy, Placement
from tasuki.rollout.model.deployment_records import Release, Version
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.plans import awaiting_flips
from tasuki.rollout.model.retention import owner_of_author
from tasuki.rollout.model.room import Wanted
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.view.situation import Situation

_ASK = "Trying again will not help until you hold less, or the operator raises"


class DeploymentQuota:
    """What one deployment may take, beside the other deployments of its tenant.

    Each deployment counts with the most that any of its releases holds, since a pause can keep an earlier
    release indefinitely.
    """

    def __init__(self, situation: Situation, tenant: str, deployment: str, *, at_rest: bool = False) -> None:
        """`at_rest` leaves out the releases that rollouts under way will give up by themselves."""
        state = situation.state
        self._at_rest = (
            None if at_rest else partial(DeploymentQuota, situation, tenant, deployment, at_rest=True)
        )
        self._fabric = situation.fabric
        self._tenant = tenant
        self._rights = state.tenants[tenant]
        self._present: list[Release] = []
        self._others: list[list[Release]] = []
        for each in state.deployments.values():
            if each.tenant == tenant and each.target is not None:
                if each.id == deployment:
                    self._present = state.releases_of(each)
                elif at_rest and not each.paused:
                    self._others.append([state.target(each)])
                else:
                    self._others.append(state.releases_of(each))

    def check(self, chain: Chain, placement: Placement) -> None:
        """Raise `ForbiddenError`, which names the limit, if a placed version passes any."""
        self.check_ports(chain.service)
        self._check(lambda quota: quota._check_room(chain))
        self._check(lambda quota: quota._check_links(placement))

    def check_ports(self, service: Service) -> None:
        self._check(lambda quota: quota._check_pairs(service))

    def _check(self, limit: Callable[["DeploymentQuota"], None]) -> None:
        """A limit that is passed only until other rollouts have ended is no reason for a final answer."""
        try:
            limit(self)
        except ForbiddenError:
            if self._at_rest is None:
                raise
            limit(self._at_rest())
            raise UnavailableError(
                f"Earlier versions of {self._tenant}'s other deployments still hold that part of its quota. "
                "Try again once their rollouts have ended."
            ) from None

    def _check_pairs(self, service: Service) -> None:
        """Every port can reach every port, so the work of routing grows with the pairs of them."""
        held, now = sum(map(_pairs_taken, self._others)), _pairs_taken(self._present)
        wanted, most = len(service.ports) ** 2, self._rights.most_port_pairs
        if wanted > max(now, most - held):
            raise ForbiddenError(
                f"{len(service.ports)} ports make {wanted:,} pairs. {self._tenant} may have {most:,} in all, "
                f"and its other deployments have {held:,}. {_ASK} `most_port_pairs`."
            )

    def _check_room(self, chain: Chain) -> None:
        held, now = sum(map(_room_taken, self._others), Counter[str]()), _room_taken(self._present)
        total, share = _room_of(self._fabric), self._rights.room_share
        for resource, wanted in _room_needed(chain).items():
            most = int(share * total[resource])
            if wanted > max(now[resource], most - held[resource]):
                raise ForbiddenError(
                    f"Its copies need {wanted:,} {resource}. {self._tenant} may have {most:,}, or "
                    f"{share:.0%} of the fabric's, and its others have {held[resource]:,}. "
                    f"{_ASK} `room_share`."
                )

    def _check_links(self, placement: Placement) -> None:
        if link := self.overdrawn_link(placement):
            raise ForbiddenError(
                f"Its demand needs {placement.load[link]:,.1f} Mbit/s from {link[0]} to {link[1]}, and no "
                f"other routes were found. {self._tenant} may reserve {self._rights.link_share:.0%} of a "
                f"link, which leaves {self._allowed_mbps([link])[link]:,.1f} there. {_ASK} `link_share`."
            )

    def uses(self) -> list[tuple[str, str, float, float]]:
        """List each limit's name, the right that sets it, what the other deployments use, and the most."""
        rights, others, capacity_mbps = self._rights, self._others, self._fabric.capacity_mbps
        held, reserved = (
            sum(map(_room_taken, others), Counter[str]()),
            defaultdict[tuple[str, str], float](float),
        )
        for releases in others:
            for link in {link for each in releases for link in each.placement.load} & capacity_mbps.keys():
                reserved[link] += _load_taken(releases, link) / capacity_mbps[link]
        room = _room_of(self._fabric).items()
        return [
            ("deployments", "most_deployments", len(others), rights.most_deployments),
            ("pairs of ports", "most_port_pairs", sum(map(_pairs_taken, others)), rights.most_port_pairs),
            *((name, "room_share", held[name], int(rights.room_share * total)) for name, total in room),
            (
                "share of its fullest link",
                "link_share",
                max(reserved.values(), default=0.0),
                rights.link_share,
            ),
        ]

    def overdrawn_link(self, placement: Placement) -> tuple[str, str] | None:
        for link, allowed_mbps in self._allowed_mbps(placement.load).items():
            if placement.load[link] > allowed_mbps + 2 * TOLERANCE_MBPS:
                return link
        return None

    def confine(self, room: Occupancy) -> Occupancy:
        """Return the room with all that the tenant may not reserve shown as taken."""
        capacity_mbps = self._fabric.capacity_mbps
        load = {}
        for link, allowed_mbps in self._allowed_mbps(capacity_mbps).items():
            load[link] = max(room.load.get(link, 0.0), capacity_mbps[link] - allowed_mbps)
        return replace(room, load=load)

    def _allowed_mbps(self, links: Iterable[tuple[str, str]]) -> Load:
        allowed = {}
        for link in links:
            held = sum(_load_taken(releases, link) for releases in self._others)
            now = _load_taken(self._present, link)
            allowed[link] = max(now, self._rights.link_share * self._fabric.capacity_mbps[link] - held)
        return allowed


def quota_of(situation: Situation, author: str | None, deployment: str) -> DeploymentQuota | None:
    """Return the quota that holds for whoever submits a deployment. The operator has none."""
    return (
        DeploymentQuota(situation, author, deployment)
        if author and author in situation.state.tenants
        else None
    )


def _room_of(fabric: Fabric) -> Counter[str]:
    total = Counter[str]()
    for model, count in Counter(switch.model for switch in fabric.switches.values()).items():
        total["table slots"] += count * model.stages * model.tables_per_stage
        total["SRAM blocks"] += count * model.stages * model.sram_blocks_per_stage
        total["TCAM blocks"] += count * model.stages * model.tcam_blocks_per_stage
        total["arrays"] += count * model.stages * model.registers_per_stage
    return total


def _room_needed(chain: Chain) -> Counter[str]:
    needed, copies = Counter[str](), chain.service.copies
    for segment in chain.segments:
        tables, arrays = segment.needs.tables, segment.needs.arrays
        needed["table slots"] += copies * len(tables)
        needed["SRAM blocks"] += copies * sum(table.sram_blocks for table in tables)
        needed["SRAM blocks"] += copies * sum(array.sram_blocks for array in arrays)
        needed["TCAM blocks"] += copies * sum(table.tcam_blocks for table in tables)
        needed["arrays"] += copies * len(arrays)
    return needed


def _room_taken(releases: list[Release]) -> Counter[str]:
    most = Counter[str]()
    for release in releases:
        most |= _room_needed(release.chain)
    return most


def _pairs_taken(releases: list[Release]) -> int:
    return max((len(release.chain.service.ports) ** 2 for release in releases), default=0)


def _load_taken(releases: list[Release], link: tuple[str, str]) -> float:
    return max((release.placement.load.get(link, 0.0) for release in releases), default=0.0)


# The queue for reprogramming


def deployments_that_wait(situation: Situation) -> set[str]:
    """Return the edits of busy tenants, for which nothing is reprogrammed while another's is on its way.

    A reprogramming cannot be cut short, so that edit still waits for the wave that is out. No edit is held
    back by an edit that has stalled, and no edit is held back for long.
    """
    state, policy, now_s = situation.state, situation.policy, situation.now_s
    flipping = [plan.deployment for plan in awaiting_flips(state).values()]
    if len({each.tenant for each in flipping}) < 2:
        return set()
    busy = {tenant for tenant in {each.tenant for each in flipping} if _is_busy(situation, tenant)}
    waiting, is_another_coming = set(), False
    for deployment in flipping:
        age_s = now_s - state.target(deployment).created_s
        if deployment.tenant in busy and age_s < policy.busy_within_s:
            waiting.add(deployment.id)
        elif deployment.tenant not in busy and age_s < policy.stalled_after_s and not deployment.stuck:
            is_another_coming = True
    return waiting if is_another_coming else set()


def without_waiting(situation: Situation, wanted: Wanted, others: Set[str] = frozenset()) -> Wanted:
    """Return what is worth reprogramming a switch for now. Busy tenants' edits and the `others` wait.

    A switch that is reprogrammed anyway gets all its segments.
    """
    waiting = deployments_that_wait(situation) | others
    if not waiting:
        return wanted
    state, due = situation.state, dict(wanted)
    releases = (release for name in waiting for release in state.releases_of(state.deployments[name]))
    for switch in wanted.keys() & frozenset[str]().union(*(release.switches for release in releases)):
        due[switch] = {name: each for name, each in wanted[switch].items() if owner_of(name) not in waiting}
    return due


@inverted
def _acknowledged_s_by_author(version: Version) -> Mapping[str, float]:
    return {owner_of_author(version.author): version.acknowledged_s}


def _is_busy(situation: Situation, tenant: str) -> bool:
    state, policy = situation.state, situation.policy
    times_s = _acknowledged_s_by_author(state.versions).get(tenant, {}) if tenant in state.tenants else {}
    edits = sum(at_s > situation.now_s - policy.busy_within_s for at_s in times_s.values())
    return edits > policy.edits_before_busy
