"""Fits a state from a backup to the fabric that it is restored onto, or says why it does not fit.

A backup says what was acknowledged. What it says of the hardware is out of date, and `restore_sources.py`
replaces that part. Every deployment is loaded afresh.

Packet counts go on from those of the store that is replaced. A closed, empty generation stands for the routes
that ran, until each of their racks has given its final counts. What had entered those routes and not come out
is counted as lost. Where that takes a count which nobody has, the gap is reported as unknown.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Set
from dataclasses import replace

from msgspec import structs

from tasuki.fabric import Fabric, Reason
from tasuki.forwarding.node import WAITING
from tasuki.place import Network, gate
from tasuki.rollout.counts import accounts, settlement
from tasuki.rollout.hardware.changes import forget_lost_detours
from tasuki.rollout.model.count_records import Tally, Totals
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation, Generations, Stage
from tasuki.rollout.model.run_states import RunCause, RunState
from tasuki.rollout.model.state import State, TimelineEvent, version_key
from tasuki.rollout.model.totals import add_to_totals, add_unknown_fates, is_kept
from tasuki.rollout.operations import restored_counters, restored_registers
from tasuki.rollout.operations.restore_sources import with_hardware
from tasuki.rollout.operations.reverting import keep_history, keep_tokens_ended
from tasuki.rollout.routing.generations import empty_generation, empty_successor
from tasuki.rollout.routing.vnis import vnis_of
from tasuki.rollout.view.misfits import conflicts_of_edit, require_settled_racks
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.situation import Situation, in_words


def restored(
    saved: State,
    fabric: Fabric,
    *,
    after_serial: int,
    now_s: float,
    latest: State | None = None,
    is_its_past: bool = True,
    is_same_store: bool = True,
    was_its_past: bool = False,
    keeps_tokens: bool = False,
) -> State:
    """Return the state to start from. No running node has seen a serial above `after_serial`.

    `latest` is the state that is replaced. It knows of the backup's deployments only if it `is_same_store`,
    and what became of their cells only if the backup `is_its_past`. Otherwise `latest` may be an old copy, or
    come from an earlier backup. If the backup `was_its_past` until another restore, it still knows of the
    deployments that went on through that one. With `keeps_tokens`, the operator vouches for the tokens whose
    ends no store can know of.
    """
    replaced, latest = latest or State(), latest if is_same_store else None
    state = saved.draft()
    state.serial = max(state.serial, after_serial)
    for generation in state.generations.values():
        if generation.lost:
            add_unknown_fates(state, generation.deployment, generation.lost)
    situation = Situation(Network(fabric), state, Observed(), now_s)
    if latest:
        _keep_losses(state, latest)
    running = replaced
    if latest and latest.serial < saved.serial:  # It is an old copy. Serials never fall, even in a restore.
        latest, running = None, State()
    successor = latest if is_its_past else None
    knowing = latest if is_its_past or was_its_past else None
    going_on = restored_registers.going_on(saved, knowing, is_restored_since=not is_its_past)
    if latest:
        restored_counters.take_out(state)
    for deployment in saved.deployments.values():
        if deployment.id not in going_on:
            restored_registers.book_wound_back(situation, deployment, successor)
        _take_back(situation, deployment, latest, running)
        if latest and deployment.id in going_on:
            restored_registers.go_on(situation, deployment.id, latest)
    forget_lost_detours(state, fabric)
    state = with_hardware(state, replaced, fabric, latest=latest, running=running)
    situation = replace(situation, state=state)
    for node in saved.tallies.keys() - fabric.neighbours.keys():
        accounts.retire_node(state, node, now_s)
    if latest:
        _keep_packet_counts(state, latest, now_s)
        _raise_packet_counts(state, saved)
        followed = latest.deployments.keys() if is_its_past else going_on
        restored_counters.go_on(state, saved, latest, followed=followed, now_s=now_s)
    _complete_the_backups_counts(situation, latest, running)
    _keep_queues(state, latest)
    for rack, owners in running.vni_owners.items():
        state.vni_owners[rack] = owners
    _keep_routes_that_the_backup_lacks(situation, running)
    for name, tenant in saved.tenants.items():
        if tenant.endpoints:
            state.tenants[name] = replace(tenant, endpoints=tenant.endpoints.intersection(fabric.endpoints))
    keep_tokens_ended(
        state, replaced, knows_what_followed=knowing is not None, are_vouched_for=keeps_tokens, now_s=now_s
    )
    keep_history(state, replaced, is_later=latest is not None, now_s=now_s)
    state.record(TimelineEvent(now_s, "restored", "The store is restored from a backup.", author="operator"))
    return state


def _take_back(situation: Situation, deployment: Deployment, latest: State | None, running: State) -> None:
    """Have a deployment start again. `latest` has its later counts, and `running` the routes in use."""
    state, saved_current = situation.state, situation.state.current(deployment.id)
    for generation in state.generations_of(deployment.id):
        del state.generations[generation.number]
    if latest is None or deployment.id not in latest.deployments:
        accounts.report_count_gap(situation, deployment.id, "No store has what was counted after the backup.")
        add_to_totals(state, deployment.id, counter_losses=1)
    if replaced := running.deployments.get(deployment.id):
        _end_routes(situation, replaced, running)
    if saved_current:
        empty = empty_successor(situation, saved_current)
        state.generations[empty.number] = empty
    situation.change_run_state(deployment, RunCause.RESTORE)
    situation.update_deployment(deployment, stuck=())


def _complete_the_backups_counts(situation: Situation, latest: State | None, running: State) -> None:
    """See to the deployments whose packet counts come from the backup alone."""
    state = situation.state
    for name, counts in accounts.packet_counts(state).items():
        if name not in state.deployments or (latest and name in latest.deployments):
            continue
        if (surplus := -accounts.inside(counts)) > 0:
            add_to_totals(state, name, counts={"entered": surplus})  # Racks had reported at different times.
        if not latest and name not in running.deployments:
            settlement.await_running_nodes(situation, name, inside=accounts.inside(counts))


def _keep_routes_that_the_backup_lacks(situation: Situation, latest: State) -> None:
    """Keep each deployment that the restore removes as a deleted one, for as long as a rack may serve it."""
    state = situation.state
    for name in sorted(latest.deployments.keys() - state.deployments.keys()):
        removed = latest.deployments[name]
        _end_routes(situation, removed, latest)
        if ended := state.current(name):
            state.deployments[name] = Deployment(name, removed.name, "", removed.version, target=None)
            empty = empty_successor(situation, ended)
            state.generations[empty.number] = empty


def _end_routes(situation: Situation, replaced: Deployment, latest: State) -> None:
    """Add the closed generation that stands for a deployment's routes in the state that is replaced."""
    if replaced.run_state is not RunState.STOPPED and (racks := _racks(situation, latest, replaced)):
        ended = replace(empty_generation(situation, replaced.id), stage=Stage.CLOSED, unheard=racks)
        situation.state.generations[ended.number] = _with_routes_of(ended, latest, situation.fabric)


def _with_routes_of(ended: Generation, latest: State, fabric: Fabric) -> Generation:
    """Note the switches and the ports of all routes that a deployment has in the state that is replaced."""
    nodes, documents, ports, vnis = set[str](), set[str](), set[tuple[str, int]](), set[tuple[str, int]]()
    for generation in latest.generations_of(ended.deployment):
        nodes.update(generation.routing.entries, generation.ended_on)
        ports.update(generation.ended_ports)
        vnis.update(vnis_of(latest, generation))
        documents.update(generation.ended_documents)
        if release := latest.release(generation.release):
            ports.update((port.endpoint, port.port) for port in release.chain.service.ports)
            version = latest.versions.get(version_key(ended.deployment, release.version))
            documents.add(version.document if version else "")
    return replace(
        ended,
        ended_on=frozenset(nodes & fabric.switches.keys()),
        ended_ports=frozenset(ports),
        ended_vnis=frozenset(vnis),
        ended_documents=frozenset(documents),
    )


def _racks(situation: Situation, state: State, deployment: Deployment) -> frozenset[str]:
    """Return the racks at which a deployment's packets may enter or leave."""
    racks = {node for each in state.generations_of(deployment.id) for node in each.routing.entries}
    racks.update(*(each.unheard for each in state.generations_of(deployment.id)))
    return frozenset(racks & situation.fabric.endpoints.keys())


def count_lost_packets(situation: Situation, deployment: Deployment, *, before: State) -> None:
    """Count what was inside the routes that a restore has ended, as their racks give their final counts.

    `before` is the state that had not yet taken in this step's reports.
    """
    for ended in situation.state.generations_of(deployment.id):
        if not ended.stands_for_ended_routes:
            continue
        if failed := {
            each for each in ended.ended_on - ended.restarted if _has_failed(situation, each, before)
        }:
            ended = situation.update_generation(ended, restarted=ended.restarted | failed)
        gone = {rack for rack in ended.unheard if _has_lost_its_counts(situation, rack, before)}
        final = {rack for rack in ended.unheard if _has_dropped_routes_before(situation, rack, ended)}
        if not (gone or final):
            continue
        ended = situation.update_generation(ended, unheard=ended.unheard - gone - final)
        if deployment.target is None:
            continue
        dead = {
            rack for rack in gone & situation.observed.dead if _may_bring_its_counts(situation, rack, before)
        }
        if gone:
            uncounted = {rack for rack in gone if not _has_left_its_counts(situation, rack)}
            _book_unreported_entries(situation.state, ended, uncounted, dead)
            why = f"A restore came while {in_words(gone)} had no process."
            if uncounted - dead:
                why = f"The last counts of {in_words(uncounted - dead)} were lost in a restore."
            accounts.report_count_gap(situation, deployment.id, why)
        lost = 0 if any(map(situation.up, ended.unheard)) else _unexplained_packets(situation, deployment.id)
        settlement.await_dead_racks(situation.state, deployment.id, dead, generation=ended.number)
        has_a_failure = bool(gone or ended.unheard or ended.restarted)
        settlement.fear_losses(
            situation.state, deployment.id, lost, crashed=gone - dead, has_a_failure=has_a_failure
        )


def _has_failed(situation: Situation, switch: str, before: State) -> bool:
    """Say whether a switch is out of reach, or has just been found to have restarted."""
    boots = {each.tallies[switch].boot for each in (before, situation.state) if switch in each.tallies}
    return switch in situation.observed.down or len(boots - {""}) > 1


def _may_bring_its_counts(situation: Situation, rack: str, before: State) -> bool:
    """Say whether a dead rack's next process could report the last counts of the one that had the routes."""
    boots = {each.tallies.get(rack, Tally()).boot for each in (before, situation.state)}
    return rack in situation.fabric.endpoints and len(boots) == 1 and all(boots)


def _has_lost_its_counts(situation: Situation, rack: str, before: State) -> bool:
    if rack in situation.observed.dead or rack not in situation.fabric.endpoints:
        return True
    return rack in before.tallies and before.tallies[rack].boot != situation.state.tallies[rack].boot


def _has_left_its_counts(situation: Situation, rack: str) -> bool:
    """Say whether a rack that has just restarted has reported the last counts of its earlier process."""
    tally = situation.state.tallies.get(rack, Tally())
    return rack not in situation.observed.dead and bool(tally.recovered_boots)


def _has_dropped_routes_before(situation: Situation, rack: str, ended: Generation) -> bool:
    return situation.up(rack) and all(n > ended.number for n in situation.observed.reports[rack].generations)


def _book_unreported_entries(state: State, ended: Generation, racks: Iterable[str], dead: Set[str]) -> None:
    """Count as entered what switches got from these racks, beyond what the racks lived to report.

    It goes into the tally of a rack that is still dead, where the rack's last counts will replace it.
    """
    for rack in racks:
        stand_ins = state.tallies.get(rack, Tally()).stand_ins
        for number in (number for number, stand_in in stand_ins.items() if stand_in == ended.number):
            by_node = {
                node: each.admitted.get(number, {}).get(rack, 0) for node, each in state.tallies.items()
            }
            reported = by_node.pop(rack)
            unreported = Counter(entered=max(0, sum(by_node.values()) - reported))
            if rack in dead:
                tally = state.tallies[rack]
                raised = dict(Counter(tally.counts.get(ended.deployment)) + unreported)
                state.tallies[rack] = structs.replace(
                    tally, counts={**tally.counts, ended.deployment: raised}
                )
            else:
                add_to_totals(state, ended.deployment, counts=unreported)


def _unexplained_packets(situation: Situation, deployment: str) -> int:
    """Count what has entered and not come out, unless later routes have it in their books."""
    if (lost := max(0, accounts.unexplained_packets(situation.state, deployment))) > 0:
        message = f"Up to {lost} packets were lost in the restore."
        situation.record("packets_lost", message, deployment=deployment)
    return lost


def _keep_queues(state: State, latest: State | None) -> None:
    """Let stored queues go on, as the nodes' do. A backup's packet-ins may have been sent since, and end."""
    if latest:
        state.stored_queues, state.stored_messages = dict(latest.stored_queues), dict(latest.stored_messages)
        return
    for name, queue in state.stored_queues.items():
        if (summary := queue.summary).has_packet_ins:
            add_to_totals(state, summary.deployment, counts={summary.unread_reason: summary.waiting})
            state.stored_queues[name] = replace(queue, summary=replace(summary, waiting=0))


def _keep_losses(state: State, latest: State) -> None:
    """Let no count of losses fall. An undeleted deployment has a new id, and has taken its counts along."""
    for name, deployment in sorted(state.deployments.items()):
        later = latest.deployments.get(name) or latest.named(deployment.name)
        if later is None or later.tenant != deployment.tenant:
            continue
        ours, theirs = state.totals.get(name, Totals()), latest.totals.get(later.id, Totals())
        state.totals[name] = replace(
            ours,
            register_losses=max(ours.register_losses, theirs.register_losses),
            counter_losses=max(ours.counter_losses, theirs.counter_losses),
            count_gaps=max(ours.count_gaps, theirs.count_gaps),
        )


def _keep_packet_counts(state: State, latest: State, now_s: float) -> None:
    """Let packet counts go on, as the running nodes' do. Only then can they show what the restore loses."""
    stand_in_of = {each.deployment: each.number for each in state.generations.values() if each.unheard}
    for node, tally in latest.tallies.items():
        if node in state.tallies and state.tallies[node].boot != tally.boot:
            accounts.retire_node(state, node, now_s)
        counts = {name: each for name, each in tally.counts.items() if is_kept(state, name)}
        for name, in_backup in state.tallies.get(node, Tally()).counts.items():
            if name in counts or is_kept(latest, name):
                continue
            # The deployment was deleted since, and the node has yet to forget its counts.
            if name in tally.deleted:
                counts[name] = in_backup
            else:
                add_to_totals(state, name, counts=in_backup)
        ended = {n: g for n, g in latest.generations.items() if node in g.routing.entries}
        ended |= {n: latest.generations[s] for n, s in tally.stand_ins.items() if s in latest.generations}
        state.tallies[node] = structs.replace(
            state.tallies.get(node, Tally(boot=tally.boot)),
            counts=counts,
            earlier_boots=tally.earlier_boots,
            admitted=tally.admitted,
            stand_ins={n: stand_in_of[g.deployment] for n, g in ended.items() if g.deployment in stand_in_of},
            queued_packet_ins=tally.queued_packet_ins,
            queued_digests=tally.queued_digests,
            sealed_queues=tally.sealed_queues,
        )
    for name in sorted(state.deployments.keys() & latest.deployments.keys()):
        in_backup_totals, so_far = state.totals.get(name, Totals()), latest.totals.get(name, Totals())
        state.totals[name] = replace(
            in_backup_totals,
            counts=so_far.counts,
            unsettled=so_far.unsettled,
            overestimate=so_far.overestimate,
            held_packet_outs=so_far.held_packet_outs,
            packet_out_senders=so_far.packet_out_senders,
        )
        if lost := sum(generation.lost for generation in latest.generations_of(name)):
            restarted = frozenset[str]().union(*(each.restarted for each in latest.generations_of(name)))
            settlement.fear_losses(state, name, lost, crashed=restarted)


def _raise_packet_counts(state: State, saved: State) -> None:
    """Raise packet counts to the backup's, for deployments that an earlier backup had brought back."""
    present = accounts.packet_counts(state)
    for name, counts in accounts.packet_counts(saved).items():
        if counts["entered"] > present[name]["entered"]:
            del counts[WAITING]
            add_to_totals(state, name, counts=counts - present[name])


def misfits(state: State, fabric: Fabric) -> list[Reason]:
    """List why the deployments of a restored state could not run as placed, now or after a change."""
    reasons = []
    deployments = [each for each in state.deployments.values() if each.target is not None]
    for deployment in deployments:
        for release in state.releases_of(deployment):
            require_settled_racks(state, release.chain.service)
            reasons += _about(release, _missing_parts(release, fabric))
            reasons += _about(release, conflicts_of_edit(state, release.chain, fabric))
    if reasons:
        return reasons

    # A version that a pause holds back may reuse its predecessor's room, so it is no neighbour of others.
    running = replace(state.draft(), generations=Generations())
    for deployment in state.deployments.values():
        first = state.next_release(deployment) or state.release(deployment.target)
        alone = replace(deployment, target=first.serial if first else None, serving=None, interim=None)
        running.deployments[deployment.id] = alone
    situation = Situation(Network(fabric), running, Observed(), 0.0)
    for deployment in deployments:
        others = occupancy(situation, besides=deployment.id)
        for release in state.releases_of(deployment):
            reasons += _about(release, gate(fabric, release.chain, release.placement, others, is_stored=True))
    return reasons


def _missing_parts(release: Release, fabric: Fabric) -> Iterator[Reason]:
    placement = release.placement
    switches, links = {*release.switches, *placement.route_entries}, {*placement.load, *placement.spare_load}
    for route in placement.routes:
        switches.update(route.path)
    endpoints = {port.endpoint for port in release.chain.service.ports}
    missing = sorted(switches - fabric.switches.keys()) + sorted(endpoints - fabric.endpoints.keys())
    if not missing:
        missing = [f"a link from {a} to {b}" for a, b in sorted(links - fabric.capacity_mbps.keys())]
    if missing:
        yield Reason("no_path", f"It uses {', '.join(missing)}, which this fabric lacks.")


def _about(release: Release, reasons: Iterable[Reason]) -> list[Reason]:
    subject = f"{release.chain.name}, version {release.version}"
    return [replace(reason, message=f"{subject}: {reason.message}") for reason in reasons]
