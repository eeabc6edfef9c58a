"""Counts that outlive the nodes that made them, and register writes that may have been lost.

A node counts from its boot. Its last counts are kept as a *tally*, and once it has forgotten them they move
to its deployments' *totals*. A deployment's counts are the sum of both.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace

from msgspec import structs

from tasuki.forwarding import NO_DEPLOYMENT, NOT_DROPS, NodeReport, Phase
from tasuki.forwarding.cpu_port import OVER_RATE, UNREAD
from tasuki.forwarding.node import (
    DIGEST_SWITCH_FAILURE,
    ENTERED_OR_REPLICATED,
    NEVER_ENTERED,
    UNKNOWN_FATE,
    WAITING,
    QueueSummary,
)
from tasuki.rollout.counts import last_counts
from tasuki.rollout.counts.counters import retire_pipeline, take_last_counters
from tasuki.rollout.model.count_records import Tally
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import Derived, IndexedTable, derived_by, differences, inverted
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.state import State, TimelineEvent
from tasuki.rollout.model.totals import add_to_totals, is_kept
from tasuki.rollout.model.vni_transfers import unheard_transfers
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.situation import Situation

_OUTSIDE_THE_ROUTES = ("fabric_overload", "endpoint_overload", "host_unreachable", OVER_RATE, UNREAD)
"""The drops of packets that never entered, or that count as delivered as well."""

# Packets and counters


def absorb_report(situation: Situation, node: str) -> None:
    """Take in the counts of a node's latest report, after those with which its earlier boots ended."""
    state, now_s = situation.state, situation.now_s
    report, before_restart = situation.observed.reports[node], situation.observed.before_restart.get(node)
    if (tally := state.tallies.get(node)) and tally.boot != report.boot:
        if before_restart and before_restart.boot == tally.boot:
            absorb(state, node, before_restart, now_s)
        _note_final_counts(state, node)
        state.tallies[node] = structs.replace(
            _with_last_counts(situation, node, report),
            void_queues=tally.void_queues,
            are_queues_written_off=tally.are_queues_written_off,
        )
    absorb(state, node, report, now_s)


def _note_final_counts(state: State, node: str) -> None:
    """A boot that has left in order has also said all of the generations that it never had."""
    if (tally := state.tallies[node]).boot and tally.left_boot == tally.boot:
        committed = (each for each in state.generations.on(node) if each.stage is not Stage.PENDING)
        final = {each.number for each in committed if node not in each.restarted | each.recounted}
        state.tallies[node] = structs.replace(tally, left=tuple(sorted(final.union(tally.left))))


def absorb(state: State, node: str, report: NodeReport, now_s: float) -> None:
    """Take in a node's counts. What it has forgotten since the last report moves to the totals."""
    tally = state.tallies.get(node) or Tally()
    if (report.boot, report.sequence) == (tally.boot, tally.sequence):
        return
    void_queues, are_queues_written_off = tally.void_queues, tally.are_queues_written_off
    if (report.boot, report.pipeline) != (tally.boot, tally.pipeline):
        retire_pipeline(state, node, now_s)
        tally = structs.replace(tally, counters={})
    if report.boot != tally.boot:
        for deployment, counts in tally.counts.items():
            add_to_totals(state, deployment, counts=counts)
        _count_lost_strays(state, node, tally.strays)
        if tally.boot not in report.inherited_queues_of or are_queues_written_off:
            _count_lost_queues(state, node, tally, now_s)
            void_queues = tuple(report.sealed_queues) if tally.boot else ()
        else:
            _report_unknown_digests(state, node, tally, now_s)

    balances = {number: each for number, each in tally.balances.items() if number in state.generations}
    earlier = {**tally.admitted, **report.once_admitted}
    stand_ins = {n: stand_in for n, stand_in in tally.stand_ins.items() if stand_in in state.generations}
    admitted = {n: each for n, each in earlier.items() if n in state.generations or n in stand_ins}
    closed = {number for number in tally.closed if number in state.generations}
    copier_exits = {n: each for n, each in tally.copier_exits.items() if n in state.generations}
    for number, progress in report.generations.items():
        if progress.copier_exits:
            copier_exits[number] = progress.copier_exits
        if progress.phase is Phase.CLOSED:
            closed.add(number)
        if progress.balance or number in balances:
            balances[number] = progress.balance
        if progress.admitted:
            admitted[number] = progress.admitted
    left = state.generations.keys() & {*tally.left, *(report.generations if report.has_left else ())}
    state.tallies[node] = Tally(
        boot=report.boot,
        sequence=report.sequence,
        pipeline=report.pipeline,
        counts=_kept_counts(state, report),
        balances=balances,
        counters={**tally.counters, **report.idle_counters},
        admitted=admitted,
        deleted=tuple(name for name in _deployments_in(report) if not is_kept(state, name)),
        elsewhere={number: each for number, each in tally.elsewhere.items() if number in state.generations},
        copier_exits=copier_exits,
        closed=tuple(sorted(closed)),
        left=tuple(sorted(left)),
        left_boot=report.boot if report.has_left else tally.left_boot,
        counting=_counting(state, node, tally, report),
        strays=report.strays,
        recovered_boots=tally.recovered_boots,
        earlier_boots=last_counts.boots_before(tally, report),
        last_transfer=max(tally.last_transfer, report.last_transfer),
        heard_s=now_s,
        queued_packet_ins=report.queued_packet_ins,
        queued_digests=_queued_digests(state, node, report),
        stand_ins=stand_ins,
        sealed_queues=_sealed_queues(report, void_queues),
        void_queues=tuple(name for name in void_queues if name in report.sealed_queues),
        waiting=report.waiting,
    )


def _with_last_counts(situation: Situation, node: str, report: NodeReport) -> Tally:
    """Complete the tally of a boot that has ended. Add later boots that were never heard to the totals.

    A restore counts the packets of the routes that it ends by itself. So of the ended boot it takes only the
    counters, unless it still awaits this rack's final counts.
    """
    state = situation.state
    if ended := last_counts.of_its_boot(state.tallies[node], report):
        take_last_counters(state, node, ended)
    tally = state.tallies[node]
    later = last_counts.never_heard(tally, report)
    for never_heard in later:
        _count_lost_strays(state, node, never_heard.strays)
        for deployment, counts in never_heard.counts.items():
            add_to_totals(state, deployment, counts=counts)
    if not (ended and last_counts.are_awaited_by_restores(state, node)):
        return structs.replace(tally, recovered_boots=())
    tally = last_counts.with_packet_counts(situation, node, tally, ended)
    return structs.replace(tally, recovered_boots=tuple(each.boot for each in (ended, *later)))


def _sealed_queues(report: NodeReport, void: tuple[str, ...]) -> Mapping[str, QueueSummary]:
    return {name: summary for name, summary in report.sealed_queues.items() if name not in void}


def _deployments_in(report: NodeReport) -> Iterable[str]:
    """Name the deployments of which a node has counts or messages."""
    queued = (name for name, count in (report.queued_packet_ins or report.queued_digests).items() if count)
    return dict.fromkeys((*report.counts, *queued))


def date_silences(situation: Situation, before: State, reporters: Iterable[str]) -> None:
    """Store since when each node that is out of reach has been so, and forget it once the node is back."""
    tallies, observed = situation.state.tallies, situation.observed
    for node in tallies.keys() & observed.down.keys():
        if tallies[node].silent_since_s is None:
            tallies[node] = structs.replace(
                tallies[node], silent_since_s=silent_since_s(situation, node, before)
            )
    for node in reporters:
        if tallies[node].silent_since_s is not None and node in observed.back and node not in observed.down:
            tallies[node] = structs.replace(tallies[node], silent_since_s=None)


def silent_since_s(situation: Situation, node: str, state: State) -> float:
    """Say when a node that is out of reach was last heard, or an earlier time if that is not known.

    A node that this leader has never heard from, and that the previous leader did not miss, fell silent after
    that leader's term. A rack with ports reports every 2 s, and may answer keepalives for a while after its
    stream has died.
    """
    observed, tally = situation.observed, state.tallies.get(node)
    if node in situation.fabric.endpoints and node in observed.reports and observed.reports[node].generations:
        return observed.heard_s[node]
    missed_s = observed.down[node]
    if tally and node not in observed.reports:
        if tally.silent_since_s is not None:
            return min(tally.silent_since_s, missed_s)
        missed_s = min(missed_s, max(each.heard_s for each in state.tallies.values()) or missed_s)
    return missed_s - situation.policy.noticing_silence_s


def _count_lost_strays(state: State, endpoint: str, strays: Mapping[int, int]) -> None:
    """Count them as their endpoint would have, had it lived to give them up."""
    for deployment, packets in _strays_by_deployment(state, endpoint, strays).items():
        reasons = ("unknown_vni",) if deployment == NO_DEPLOYMENT else ("entered", "no_path")
        add_to_totals(state, deployment, counts=dict.fromkeys(reasons, packets))


def _strays_by_deployment(state: State, endpoint: str, strays: Mapping[int, int]) -> Counter[str]:
    unclaimed, owned, in_doubt = dict(strays), Counter[str](), unheard_transfers(state, endpoint)
    for deployment in state.deployments.values() if strays else ():
        serving = state.release(deployment.serving)
        for port in serving.chain.service.host_ports if serving else ():
            if port.endpoint == endpoint and port.vni not in in_doubt:
                owned[deployment.id] += unclaimed.pop(port.vni, 0)
    return owned + Counter({NO_DEPLOYMENT: sum(unclaimed.values())})


def book_dead_queues(situation: Situation) -> None:
    """Count what waited for controllers on the nodes that are gone. Those nodes may never restart.

    A rack that restarts by order leaves its queues to its successor, which says whether it got them. The
    successor of a node that has crashed is awaited only for a while.
    """
    state = situation.state
    for node in sorted(situation.observed.down.keys() & state.tallies.keys()):
        tally = state.tallies[node]
        has_a_successor = node in situation.fabric.endpoints and state.node(node).is_restarting
        if not (tally.queued or tally.sealed_queues) or has_a_successor or not is_gone(situation, node):
            continue
        since_s = situation.now_s if tally.queues_orphaned_s is None else tally.queues_orphaned_s
        is_awaited = situation.now_s < since_s + situation.policy.await_successor_s
        if is_awaited and node in situation.observed.dead and not state.stop:
            if tally.queues_orphaned_s is None:
                state.tallies[node] = structs.replace(tally, queues_orphaned_s=since_s)
        else:
            _count_lost_queues(state, node, tally, situation.now_s)
            state.tallies[node] = structs.replace(
                tally, queued_packet_ins={}, queued_digests={}, sealed_queues={}, are_queues_written_off=True
            )


def queued_messages(state: State, deployment: str) -> tuple[int, int]:
    """Count the packet-ins and the digests that wait for a deployment's controllers, wherever they are."""
    tallies = state.tallies.queues.get(deployment, {}).values()
    sealed = (each for node in state.tallies.with_queues for each in state.unstored_queues(node).values())
    others = [each for each in sealed if each.deployment == deployment]
    others += (each.summary for each in state.stored_queues_of(deployment).values())
    packet_ins = sum(tally.queued_packet_ins.get(deployment, 0) for tally in tallies)
    digests = sum(tally.queued_digests.get(deployment, 0) for tally in tallies)
    return (
        packet_ins + sum(each.waiting for each in others if each.has_packet_ins),
        digests + sum(each.waiting for each in others if not each.has_packet_ins),
    )


def _count_lost_queues(state: State, node: str, tally: Tally, now_s: float) -> None:
    """Count the messages for controllers on a node that is gone.

    Any queued since its last report are unknown.

    The gap for packet-ins is left to `settlement.py`, which reports one for every crash of a rack.
    """
    for reason, queued in ((UNREAD, tally.queued_packet_ins), (DIGEST_SWITCH_FAILURE, tally.queued_digests)):
        for deployment, waiting in queued.items():
            add_to_totals(state, deployment, counts={reason: waiting})
    for sealed in state.unstored_queues(node).values():
        reason = UNREAD if sealed.has_packet_ins else DIGEST_SWITCH_FAILURE
        add_to_totals(state, sealed.deployment, counts={reason: sealed.waiting})
    _report_unknown_digests(state, node, tally, now_s)


def _report_unknown_digests(state: State, node: str, tally: Tally, now_s: float) -> None:
    """Even a switch whose queues are recovered may have made digests that had not reached them."""
    for deployment in tally.queued_digests:
        if is_kept(state, deployment):
            add_to_totals(state, deployment, count_gaps=1)
            message = f"The counts may lack digests that {node} made after its last report."
            state.record(TimelineEvent(now_s, "packets_lost", message, deployment=deployment))


def _counting(state: State, switch: str, tally: Tally, report: NodeReport) -> tuple[str, ...]:
    """Return the segments that may be counting. On a switch that was found empty, none can have begun to.

    Such a switch may still install routes that had been cancelled by then. It reports them, but no packet
    takes them.
    """
    node = state.node(switch)
    was_emptied = node.pipeline.number > report.pipeline or node.admin_state is AdminState.DRAINED
    if was_emptied and (report.boot, report.pipeline) == (tally.boot, tally.pipeline):
        return tuple(segment for segment in report.counting if segment in tally.counting)
    left = (state.generations.get(n) for n, progress in report.generations.items() if progress.left_for)
    if tally.counting and any(each and switch not in each.absences for each in left):
        return tuple(sorted({*tally.counting, *report.counting}))  # It has yet to hear that it is to return.
    return report.counting


def _queued_digests(state: State, switch: str, report: NodeReport) -> Mapping[str, int]:
    """Leave out the empty queues of a switch that has been let go. As in `_counting`, none can fill."""
    node = state.node(switch)
    if node.admin_state is AdminState.DRAINED or node.is_restarting:
        return {name: count for name, count in report.queued_digests.items() if count}
    return report.queued_digests


def with_latest_counts(given: State, observed: Observed) -> State:
    """Bring the tallies' packet counts up to date. `absorb` takes the same reports later."""
    state = replace(given, tallies=given.tallies.copy())
    for node, tally in given.tallies.items():
        for report in (observed.reports.get(node), observed.before_restart.get(node)):
            if report and report.boot == tally.boot and report.sequence > tally.sequence:
                latest = structs.replace(
                    tally,
                    counts=_kept_counts(state, report),
                    balances=_with_buffered(tally.balances, report),
                    strays=report.strays,
                    queued_packet_ins=report.queued_packet_ins,
                    queued_digests=_queued_digests(state, node, report),
                    sealed_queues=_sealed_queues(report, tally.void_queues),
                    waiting=report.waiting,
                )
                if latest != state.tallies[node]:  # Each new record is encoded and stored.
                    state.tallies[node] = latest
    return state


def _kept_counts(state: State, report: NodeReport) -> Mapping[str, Mapping[str, int]]:
    if report.counts.keys() <= state.deployments.keys():
        return report.counts
    return {name: counts for name, counts in report.counts.items() if is_kept(state, name)}


def _with_buffered(balances: Mapping[int, int], report: NodeReport) -> Mapping[int, int]:
    """Raise a node's balances where it buffers packets, of which no other node could tell after its crash.

    No balance may fall here. What has come out is dated against its sources' reports, as only a step can do.
    """
    raised = dict(balances)
    for number, progress in report.generations.items():
        if progress.buffered and progress.balance > balances.get(number, 0):
            raised[number] = progress.balance
    return raised


def have_tallies_moved(before: State, after: State) -> bool:
    """Say whether any tally differs in more than its date. An idle rack reports only to show the time."""
    for node, tally in differences(before.tallies, after.tallies).items():
        earlier = before.tallies.get(node)
        if tally is None or earlier is None or _redated(tally, earlier) != earlier:
            return True
    return False


def _redated(tally: Tally, like: Tally) -> Tally:
    return structs.replace(tally, sequence=like.sequence, heard_s=like.heard_s)


def retire_node(state: State, node: str, now_s: float) -> None:
    """Move the last counts of a node that has left the fabric to the totals."""
    tally = state.tallies[node]
    retire_pipeline(state, node, now_s)
    _count_lost_strays(state, node, tally.strays)
    _count_lost_queues(state, node, tally, now_s)
    del state.tallies[node]
    for deployment, counts in tally.counts.items():
        add_to_totals(state, deployment, counts=counts)


def _update_counting_nodes(
    index: IndexedTable[str, frozenset[str]], node: str, old: Tally | None, new: Tally | None
) -> None:
    before, after = (tally.counts.keys() if tally else {}.keys() for tally in (old, new))
    for deployment in () if before == after else before ^ after:
        index.put(deployment, index.get(deployment, frozenset()) ^ {node} or None)


_counting_nodes: Derived[str, Tally, str, frozenset[str]] = derived_by(_update_counting_nodes)
"""By deployment, the nodes that have counts of it. That seldom changes, however fast the counts do."""


def packet_counts(state: State, losses: Mapping[int, int] | None = None) -> dict[str, Counter[str]]:
    """Return the `packets_of` each deployment, and of NO_DEPLOYMENT."""
    return {name: packets_of(state, name, losses) for name in (*state.deployments, NO_DEPLOYMENT)}


def packets_of(state: State, deployment: str, losses: Mapping[int, int] | None = None) -> Counter[str]:
    """Add up a deployment's packets since its first version: entered, delivered, and dropped by reason.

    Packets that no deployment claimed, such as those of a VNI unknown to their endpoint, are under
    NO_DEPLOYMENT. The generations' `losses` count too, whether or not the planner has stored them yet.
    """
    counts = _tallied_and_totals(state, deployment)
    for generation in state.generations_of(deployment):
        if lost := max(generation.lost, losses.get(generation.number, 0) if losses else 0):
            counts.update({"switch_failure": lost, UNKNOWN_FATE: lost})
    if by_node := _waiting_by_deployment(state.tallies).get(deployment):
        counts[WAITING] = sum(by_node.values())
    return counts


@inverted
def _waiting_by_deployment(tally: Tally) -> Mapping[str, int]:
    """What a silent node held is counted among the packets of unknown fate instead."""
    return tally.waiting if tally.silent_since_s is None else {}


def _tallied_and_totals(state: State, deployment: str) -> Counter[str]:
    parts = [
        state.tallies[node].counts[deployment] for node in _counting_nodes(state.tallies).get(deployment, ())
    ]
    total: dict[str, int] = {}
    for by_reason in (*parts, totals.counts if (totals := state.totals.get(deployment)) else {}):
        for reason, packets in by_reason.items():
            total[reason] = total.get(reason, 0) + packets
    return Counter(total)


def inside(counts: Counter[str]) -> int:
    """Return how many of a deployment's packets have entered and not come out, by its counts."""
    drops = sum(count for reason, count in counts.items() if reason not in (*NOT_DROPS, *_OUTSIDE_THE_ROUTES))
    gone_in = counts["entered"] + counts["replicated"] + counts[ENTERED_OR_REPLICATED]
    return gone_in - (counts["delivered"] + drops - sum(counts[each] for each in NEVER_ENTERED))


def balance_of(state: State, generation: Generation) -> int:
    """Return how many packets the stored reports show inside a generation, less those counted as lost."""
    reported = sum(tally.balances.get(generation.number, 0) for tally in state.tallies.values())
    return reported + generation.retired_balance - generation.lost


def unexplained_packets(state: State, deployment: str) -> int:
    """Return how many packets have gone in and not come out, and are in no present generation's books."""
    counts = _tallied_and_totals(state, deployment)
    in_generations = sum(balance_of(state, each) + each.lost for each in state.generations_of(deployment))
    return inside(counts) - in_generations


def report_count_gap(situation: Situation, deployment: str, why: str) -> None:
    """Report that a deployment's packet counts may lack packets, and that their number is unknown."""
    add_to_totals(situation.state, deployment, count_gaps=1)
    message = f"An unknown number of packets may be missing from the counts. {why}"
    situation.record("packets_lost", message, deployment=deployment)


# Registers


def book_lost_writes(situation: Situation, generation: Generation) -> None:
    """Book the holders' recoveries at once: they may be reprogrammed before the generation closes."""
    doubtful: defaultdict[int, set[str]] = defaultdict(set)
    for node in {node for holders in generation.routing.holders.values() for node in holders}:
        progress = situation.progress(node, generation)
        for register, number in progress.recovered.items() if progress else ():
            doubtful[number].add(register)
    for number in sorted(doubtful.keys() & situation.state.generations.keys()):
        book_lost_registers(situation, situation.state.generations[number], doubtful[number])


def book_lost_registers(situation: Situation, generation: Generation, registers: set[str]) -> None:
    """Report, once for each generation, that these registers may lack writes of earlier generations."""
    known = situation.state.generations[generation.number].doubtful
    if news := registers - known:
        situation.update_generation(generation, doubtful=known | news)
        report_lost_registers(situation, generation.deployment, news)


def book_written_off(situation: Situation, generation: Generation, registers: set[str]) -> None:
    """Report, once for each generation, that these registers have lost the writes that it made itself."""
    known = situation.state.generations[generation.number].written_off
    if news := registers - known:
        situation.update_generation(generation, written_off=known | news)
        report_lost_registers(situation, generation.deployment, news)


def report_lost_registers(situation: Situation, deployment: str, registers: set[str]) -> None:
    add_to_totals(situation.state, deployment, register_losses=1)
    message = f"Writes may have been lost from {', '.join(sorted(registers))}."
    situation.record("register_writes_lost", message, deployment=deployment)
