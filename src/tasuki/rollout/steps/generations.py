"""Carries each deployment's generations through pending, committed and closed, and starts the next.

A packet is never mixed, because a generation is committed only when all its nodes hold it, and its
tags are freed only when it has closed on every node in reach. See docs/forwarding.md for the rest.
"""

from collections.abc import Sequence
from dataclasses import replace

from tasuki.fabric import Refusal
from tasuki.forwarding import Phase
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Generation, Stage, version_key
from tasuki.rollout.steps import accounts
from tasuki.rollout.steps.dead_ends import are_parked, is_dropping, may_park
from tasuki.rollout.steps.routes import install, propose, release_to_run, route_ahead, would_abandon_packets

INSTALL_TIMEOUT_S = 30.0
SETTLE_S = 5.0


def advance(situation: Situation, deployment: Deployment) -> None:
    """Takes the steps that the nodes' reports have made safe."""
    state = situation.state
    for generation in state.generations_of(deployment.id):
        accounts.book_lost_writes(situation, generation)
    if pending := state.pending(deployment.id):
        if _is_void(situation, deployment, pending):
            del state.generations[pending.number]
        elif all(_is_ready(situation, node, pending) for node in pending.routing.entries):
            _commit(situation, deployment, pending)
    begun = [g for g in state.generations_of(deployment.id) if g.stage is not Stage.PENDING]
    if begun:
        _mark_live(situation, deployment, begun[-1], begun[:-1])
    for old in begun[:-1]:
        _retire(situation, old)


def _is_ready(situation: Situation, node: str, generation: Generation) -> bool:
    progress = situation.progress(node, generation)
    return progress is not None and progress.phase >= Phase.READY


def _is_void(situation: Situation, deployment: Deployment, pending: Generation) -> bool:
    state, nodes = situation.state, pending.routing.entries
    release = state.release(pending.release)
    return (
        release not in (state.release(deployment.serving), state.next_release(deployment))
        or would_abandon_packets(situation, deployment, release)
        or situation.now_s > pending.created_s + INSTALL_TIMEOUT_S
        or not all(map(situation.up, nodes))
        or not all(map(situation.in_service, pending.routing.lasting))
        or any((progress := situation.progress(node, pending)) and progress.cut for node in nodes)
    )


def _commit(situation: Situation, deployment: Deployment, pending: Generation) -> None:
    if current := situation.state.current(deployment.id):
        accounts.book_abandoned_cells(situation, current, pending)
    situation.state.generations[pending.number] = replace(pending, stage=Stage.COMMITTED)
    situation.update_deployment(deployment, serving=pending.release)
    release = situation.state.release(pending.release)
    if release and pending.release != deployment.serving:
        message = f"Traffic flips to version {release.version}, in generation {pending.number}."
        situation.record("flipped", message, deployment=deployment.id, version=release.version)
    if release and (stranded := pending.routing.stranded):
        message = f"{len(stranded)} pairs of ports have no path. {stranded[0].message}"
        situation.record("stranded", message, deployment=deployment.id, version=release.version)


def _endpoints(situation: Situation, generation: Generation) -> list[str]:
    return [node for node in generation.routing.entries if node in situation.fabric.endpoints]


def _admits_nothing(situation: Situation, endpoint: str, old: Generation) -> bool:
    """An endpoint out of reach may still be stamping old tags, unless its switches have shut it out."""
    if situation.up(endpoint):
        return situation.reached(endpoint, old, Phase.SUPERSEDED)
    uplinks = [s for s in situation.fabric.endpoints[endpoint].switches if s in old.routing.entries]
    return all(situation.reached(switch, old, Phase.CLOSED) for switch in uplinks)


def _mark_live(
    situation: Situation, deployment: Deployment, current: Generation, older: list[Generation]
) -> None:
    state = situation.state
    release = state.release(current.release)
    if release is None or release.version == deployment.live_version:
        return
    reachable = filter(situation.up, _endpoints(situation, current))
    if all(situation.reached(endpoint, current, Phase.AWAKE) for endpoint in reachable) and all(
        _admits_nothing(situation, endpoint, old) for old in older for endpoint in _endpoints(situation, old)
    ):
        mark_live(situation, deployment, release.version)


def mark_live(situation: Situation, deployment: Deployment, number: int) -> None:
    versions, key = situation.state.versions, version_key(deployment.id, number)
    if key in versions:
        versions[key] = replace(versions[key], live_s=situation.now_s)
    situation.update_deployment(deployment, live_version=number)
    situation.record("live", f"Version {number} is live.", deployment=deployment.id, version=number)


def _retire(situation: Situation, old: Generation) -> None:
    """A closed generation leaves the switches at once. It stays until its endpoints' counts are final."""
    state = situation.state
    if old.stage is Stage.COMMITTED:
        if not all(situation.reached(n, old, Phase.CLOSED) for n in old.routing.entries if situation.up(n)):
            return
        accounts.book_unheard_holders(situation, old)
        old = state.generations[old.number] = replace(
            state.generations[old.number], stage=Stage.CLOSED, unseen=accounts.unseen_entries(situation, old)
        )
    if any(p.buffered for node in _endpoints(situation, old) if (p := situation.heard(node, old))):
        return
    if (lost := max(0, accounts.unaccounted(situation, old))) != old.lost:
        old = state.generations[old.number] = replace(old, lost=lost)
    if all(_can_let_go(situation, endpoint, old) for endpoint in _endpoints(situation, old)):
        accounts.book_lost_packets(situation, old)
        del state.generations[old.number]


def _can_let_go(situation: Situation, endpoint: str, closed: Generation) -> bool:
    """An endpoint that was left out of later routes needs this generation to know whose packets it drops."""
    state = situation.state
    current = state.current(closed.deployment)
    release = state.release(current.release) if current else None
    has_a_port = release is not None and any(p.endpoint == endpoint for p in release.chain.service.ports)
    left_out = current is not None and has_a_port and endpoint not in current.routing.entries
    return accounts.is_final(situation, endpoint, closed) and not (
        left_out and situation.holds(endpoint, closed)
    )


def is_due(situation: Situation, deployment: Deployment) -> bool:
    """Whether its generation is of the wrong release, damaged, or on a needless detour, with no successor."""
    if situation.state.pending(deployment.id):
        return False
    current = situation.state.current(deployment.id)
    outworn = current is not None and _is_outworn(situation, current)
    return outworn or release_to_run(situation, deployment) != deployment.serving


def renew(situation: Situation, due: Sequence[Deployment]) -> None:
    """Starts a generation for each of them, unless that would make things worse."""
    prepared = route_ahead(situation, due)
    for deployment in due:
        _renew(prepared, deployment)


def _renew(situation: Situation, deployment: Deployment) -> None:
    state = situation.state
    current = state.current(deployment.id)
    outworn = current is not None and _is_outworn(situation, current)
    proposal = propose(situation, deployment)
    if outworn and not isinstance(proposal, Refusal) and proposal.routing.stranded:
        proposal = _recall_switches(situation, deployment, proposal)
    if isinstance(proposal, Refusal) or (current and is_worse(situation, current, proposal)):
        return
    if outworn or proposal.release != deployment.serving:
        install(state, proposal)


def _is_outworn(situation: Situation, current: Generation) -> bool:
    release = situation.state.release(current.release)
    if release is None:
        return False
    if _is_damaged(situation, current) or are_parked(situation, current.deployment):
        return True
    away = {m for m in current.missing if m in situation.state.shunned or _is_away(situation, m)}
    if situation.hosts(release) != current.hosts:
        return True
    if away == current.missing:
        return False
    # A mere detour is harmless, and in a busy spell the next wave may well need it again.
    flawed = bool(current.routing.stranded) or len(current.routing.warnings) > len(release.placement.warnings)
    flawed |= not _second_uplinks(situation, current).isdisjoint(current.missing - away)
    return flawed or situation.now_s > current.created_s + SETTLE_S


def _second_uplinks(situation: Situation, current: Generation) -> set[str]:
    """The switches that would give a backup to an endpoint which has none."""
    uplinks = (situation.fabric.endpoints[name].switches for name in _endpoints(situation, current))
    return {s for group in uplinks if len(current.routing.lasting.intersection(group)) < 2 for s in group}


def _is_away(situation: Situation, name: str) -> bool:
    return name in situation.fabric.neighbours and not situation.in_service(name)


def _is_damaged(situation: Situation, current: Generation) -> bool:
    for node in current.routing.lasting:
        progress = situation.progress(node, current) if situation.in_service(node) else None
        if progress is None or progress.cut or progress.took_over or progress.incomplete:
            return True
    # A switch that only passes on resumed packets cannot empty while it waits for a lost neighbour.
    passing = (
        situation.heard(node, current) for node in current.routing.entries.keys() - current.routing.lasting
    )
    return any(progress and progress.down and progress.phase < Phase.CLOSED for progress in passing)


def is_worse(situation: Situation, current: Generation, proposal: Generation) -> bool:
    """New routes cannot include a node that is out of reach, but the present ones may be working well."""
    strands = len(proposal.routing.stranded) > len(current.routing.stranded)
    forgets = any(not any(map(situation.up, holders)) for holders in current.routing.holders.values())
    # Reprogrammings alone can divide a small fabric, and the cells must then wait for a way across.
    forgets |= any(w.code == "no_path" for w in proposal.routing.warnings) and not may_park(
        situation, current.deployment
    )
    return proposal.release is not None and (strands or forgets) and not is_dropping(situation, current)


def _recall_switches(
    situation: Situation, deployment: Deployment, stranded: Generation
) -> Generation | Refusal:
    """A failure may have made a switch that was about to leave the last way through. It then stays."""
    leaving = sorted(situation.recallable())
    if not leaving:
        return stranded
    trial = situation.draft()
    for switch in leaving:
        trial.update_node(switch, duty=Duty.IN)
    better = propose(trial, deployment)
    if isinstance(better, Refusal) or len(better.routing.stranded) >= len(stranded.routing.stranded):
        return stranded
    for switch in sorted(better.routing.lasting.intersection(leaving)):
        situation.update_node(switch, duty=Duty.IN)
    return propose(situation, deployment)
