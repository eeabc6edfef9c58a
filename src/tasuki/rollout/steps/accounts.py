"""Counts that outlive the nodes that made them, and the packets that no node could count."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki.forwarding import NO_DEPLOYMENT, Export, NodeReport, Phase
from tasuki.rollout.facts.observer import Observed
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Cells, Elsewhere, Generation, State, Tally, Totals


def owner_of(segment: str) -> str:
    """A segment's id begins with its deployment's."""
    return segment.split(":", 1)[0]


def absorb(state: State, node: str, report: NodeReport, before_restart: NodeReport | None) -> None:
    """Takes in a node's counts. What it has forgotten since the last report moves to the totals."""
    tally = state.tallies.get(node) or Tally()
    if (report.boot, report.sequence) == (tally.boot, tally.sequence):
        return
    if (report.boot, report.pipeline) != (tally.boot, tally.pipeline):
        for segment, arrays in tally.counters.items():
            _add(state, owner_of(segment), counters=arrays)
        tally = replace(tally, counters={})
    if report.boot != tally.boot:
        for deployment, counts in _last_counts(tally, before_restart).items():
            _add(state, deployment, counts=counts)
    balances = {number: balance for number, balance in tally.balances.items() if number in state.generations}
    balances.update(
        (number, p.balance) for number, p in report.generations.items() if p.balance or number in balances
    )
    earlier = {**tally.admitted, **report.once_admitted}
    admitted = {number: counts for number, counts in earlier.items() if number in state.generations}
    admitted.update((number, p.admitted) for number, p in report.generations.items() if p.admitted)
    elsewhere = {number: then for number, then in tally.elsewhere.items() if number in state.generations}
    counts_now = {name: counts for name, counts in report.counts.items() if _is_kept(state, name)}
    counters = {**tally.counters, **report.idle_counters}
    deleted = tuple(name for name in report.counts if name not in counts_now)
    state.tallies[node] = Tally(
        report.boot,
        report.sequence,
        report.pipeline,
        counts_now,
        balances,
        counters,
        admitted,
        deleted,
        elsewhere,
    )


def _last_counts(tally: Tally, before_restart: NodeReport | None) -> Mapping[str, Mapping[str, int]]:
    """Of the tally's boot. Later counts than its own may have been shown, and must not go back."""
    return before_restart.counts if before_restart and before_restart.boot == tally.boot else tally.counts


def _is_kept(state: State, deployment: str) -> bool:
    return deployment in state.deployments or deployment == NO_DEPLOYMENT


def _add(
    state: State,
    deployment: str,
    *,
    counts: Mapping[str, int] | None = None,
    counters: Mapping[str, Cells] | None = None,
    register_losses: int = 0,
) -> None:
    if _is_kept(state, deployment):
        totals = state.totals.get(deployment, Totals())
        summed = {name: add_cells([totals.counters.get(name, {}), c]) for name, c in (counters or {}).items()}
        state.totals[deployment] = Totals(
            dict(Counter(totals.counts) + Counter(counts)),
            {**totals.counters, **summed},
            totals.register_losses + register_losses,
        )


def add_cells(arrays: Iterable[Cells]) -> Cells:
    total: dict[int, tuple[int, int]] = {}
    for cells in arrays:
        for index, (packets, size_bytes) in cells.items():
            before = total.get(index, (0, 0))
            total[index] = before[0] + packets, before[1] + size_bytes
    return total


def date_reports(situation: Situation, before: State) -> None:
    """Notes beside each endpoint's new report what the others had said, in case it proves to be its last."""
    state = situation.state
    for endpoint in situation.fabric.endpoints.keys() & situation.observed.reports.keys():
        if (tally := state.tallies[endpoint]) is not before.tallies.get(endpoint):
            held = situation.observed.reports[endpoint].generations.keys() & state.generations.keys()
            dates = {number: _elsewhere(before, state.generations[number], endpoint) for number in held}
            state.tallies[endpoint] = replace(tally, elsewhere={**tally.elsewhere, **dates})


def _elsewhere(state: State, generation: Generation, endpoint: str) -> Elsewhere:
    exits = received = 0
    for node in generation.routing.entries:
        if node != endpoint and (tally := state.tallies.get(node)):
            admitted = tally.admitted.get(generation.number, {})
            exits += admitted.get(node, 0) - tally.balances.get(generation.number, 0)
            received += admitted.get(endpoint, 0)
    return Elsewhere(exits, received)


def unseen_entries(situation: Situation, closed: Generation) -> int:
    """A bound on what entered at endpoints that failed along with a switch of theirs, so that none can tell.

    Those packets cancel real losses as they leave elsewhere, but only those that left since the last report.
    """
    state, nodes, endpoints = situation.state, closed.routing.entries, situation.fabric.endpoints
    reports = (situation.heard(node, closed) for node in nodes)
    if not any(progress and progress.cut for progress in reports):
        return 0
    silent = {node for node in nodes if not situation.holds(node, closed)}
    since = [
        _elsewhere(state, closed, name).exits - _at_last_report(state, closed, name).exits
        for name in silent & endpoints.keys()
        if not silent.isdisjoint(endpoints[name].switches)
    ]
    return max([0, *since])


def _at_last_report(state: State, generation: Generation, endpoint: str) -> Elsewhere:
    return state.tallies[endpoint].elsewhere.get(generation.number, Elsewhere())


def unaccounted(situation: Situation, closed: Generation) -> int:
    """Packets that entered a generation and were neither delivered nor dropped with a reason."""
    state, nodes = situation.state, closed.routing.entries.keys()
    balance = sum(state.tallies[node].balances.get(closed.number, 0) for node in nodes)
    endpoints = nodes & situation.fabric.endpoints.keys()
    return balance + closed.unseen + sum(_unreported(situation, closed, name) for name in endpoints)


def _unreported(situation: Situation, closed: Generation, endpoint: str) -> int:
    """What switches got from an endpoint beyond its last report is missing from that endpoint's balance."""
    state = situation.state
    reported = state.tallies[endpoint].admitted.get(closed.number, {}).get(endpoint, 0)
    if situation.up(endpoint) and not situation.holds(endpoint, closed):
        # It will never say more. Some of what it did report may have died on a link, and hide later packets.
        reported = min(reported, _at_last_report(state, closed, endpoint).received)
    return max(0, _elsewhere(state, closed, endpoint).received - reported)


def is_final(situation: Situation, endpoint: str, closed: Generation) -> bool:
    """Whether all is known of what entered at an endpoint. If it has restarted, only its switches can say."""
    uplinks = (s for s in situation.fabric.endpoints[endpoint].switches if s in closed.routing.entries)
    return situation.reached(endpoint, closed, Phase.CLOSED) and (
        situation.holds(endpoint, closed) or all(situation.reached(s, closed, Phase.CLOSED) for s in uplinks)
    )


def book_lost_packets(situation: Situation, closed: Generation) -> None:
    if closed.lost:
        _add(situation.state, closed.deployment, counts={"switch_failure": closed.lost})
        message = f"Up to {closed.lost} packets were lost with a failed node."
        situation.record("packets_lost", message, deployment=closed.deployment)


def book_lost_writes(situation: Situation, generation: Generation) -> None:
    """Books what the holders have seen, at once: they may be reprogrammed before the generation closes."""
    holders = {node for nodes in generation.routing.holders.values() for node in nodes}
    progress = [p for node in holders if (p := situation.progress(node, generation))]
    _book_registers(situation, generation, {r for p in progress for r in p.took_over | p.incomplete})


def book_unheard_holders(situation: Situation, closed: Generation) -> None:
    """A holder out of reach cannot say what it saw. A standby can have run only if the owner was cut off."""
    progress = {node: p for node in closed.routing.entries if (p := situation.progress(node, closed))}
    cut = {neighbour for p in progress.values() for neighbour in p.cut}
    finished = {node for node, p in progress.items() if p.phase is Phase.CLOSED}
    doubtful = {
        register
        for register, (owner, *standbys) in closed.routing.holders.items()
        if (owner in progress and owner not in finished)
        or (owner in cut and not finished.issuperset(standbys))
    }
    _book_registers(situation, closed, doubtful)


def book_abandoned_cells(situation: Situation, old: Generation, new: Generation) -> None:
    """Cells are whole only if their owner stays their owner, or hands them over."""
    release = situation.state.release(new.release)
    kept = (
        {register.id for segment in release.chain.segments for register in segment.registers}
        if release
        else ()
    )
    abandoned = {
        register
        for register, (owner, *_) in old.routing.holders.items()
        if register in kept and not (situation.holds(owner, old) and _passes_on(new, owner, register))
    }
    _book_registers(situation, old, abandoned)


def _passes_on(new: Generation, owner: str, register: str) -> bool:
    actions = (entry.action for entry in new.routing.entries.get(owner, ()))
    handed_over = {r.id for a in actions if isinstance(a, Export) and a.hand_over for r in a.registers}
    return register in handed_over or new.routing.holders.get(register, ())[:1] == (owner,)


def _book_registers(situation: Situation, generation: Generation, registers: set[str]) -> None:
    generation = situation.state.generations[generation.number]
    if news := registers - generation.doubtful:
        situation.state.generations[generation.number] = replace(
            generation, doubtful=generation.doubtful | news
        )
        _add(situation.state, generation.deployment, register_losses=1)
        message = f"Writes may have been lost from {', '.join(sorted(news))}."
        situation.record("register_writes_lost", message, deployment=generation.deployment)


def packet_counts(
    state: State, observed: Observed | None = None, early_losses: Mapping[int, int] | None = None
) -> dict[str, Counter[str]]:
    """Each deployment's packets since its first version: entered, delivered, and dropped by reason.

    Packets that no deployment claimed, such as those of a VNI unknown to their endpoint, are under
    NO_DEPLOYMENT. What is `observed` counts too, whether or not the planner has absorbed it yet, and
    so do the `early_losses` of generations whose books are still open.
    """
    counts = {
        name: Counter(state.totals.get(name, Totals()).counts) for name in (*state.deployments, NO_DEPLOYMENT)
    }
    observed = observed or Observed()
    boots = {
        (node, tally.boot): _last_counts(tally, observed.before_restart.get(node))
        for node, tally in state.tallies.items()
    }
    boots.update(((node, report.boot), report.counts) for node, report in observed.reports.items())
    for counted in boots.values():
        for name in counted.keys() & counts.keys():
            counts[name].update(counted[name])
    for generation in state.generations.values():
        if lost := max(generation.lost, (early_losses or {}).get(generation.number, 0)):
            counts[generation.deployment]["switch_failure"] += lost
    return counts
