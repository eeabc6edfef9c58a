"""Holds a record against each promise and target. Nothing here talks to a cluster."""

from collections.abc import Callable

from ..record import Record
from . import (
    ages,
    arrays,
    controllers,
    entries,
    errands,
    ledger,
    levels,
    order,
    overload,
    packets,
    reach,
    requests,
    restores,
    timing,
)
from .evidence import Evidence, Finding

Check = Callable[[Evidence], Finding]
SHOWN_BREACHES = 8

PROMISES: tuple[Check, ...] = (
    requests.acknowledgements_last,
    requests.keys_apply_once,
    requests.misfits_are_refused,
    requests.versions_go_live,
    requests.pauses_hold,
    requests.rollouts_end,
    timing.leaders_are_replaced,
    timing.successors_lead_in_time,
    requests.requests_are_answered,
    requests.errors_are_problems,
    requests.unknown_keys_are_errors,
    requests.changes_are_audited,
    requests.maintenance_lasts,
    requests.drains_end,
    requests.operations_end,
    requests.limits_hold,
    requests.tenants_are_apart,
    packets.one_version_each,
    packets.live_means_live,
    reach.reachable_means_live,
    reach.edits_reach_what_they_can,
    packets.none_made_up,
    order.flows_keep_order,
    order.flips_keep_order,
    packets.budget_holds,
    packets.changes_lose_nothing,
    packets.upgrades_lose_nothing,
    packets.drained_may_go_off,
    packets.one_failure_costs_a_second,
    packets.several_failures_cost_a_second,
    packets.woken_nodes_carry,
    packets.buffering_ends,
    packets.drops_are_counted,
    packets.drops_have_true_reasons,
    overload.excess_goes_first,
    packets.counts_never_fall,
    packets.overestimates_have_a_cause,
    packets.accounts_balance,
    packets.counts_keep_up,
    ages.ages_are_true,
    packets.counts_never_run_ahead,
    packets.counts_are_shown,
    packets.endpoint_gaps_are_reported,
    ages.gaps_are_flagged,
    packets.registers_keep_count,
    arrays.one_failure_undoes_no_write,
    packets.lost_writes_are_reported,
    arrays.old_writes_survive,
    arrays.registers_read_true,
    arrays.presets_hold,
    arrays.counters_keep_count,
    entries.writes_are_whole,
    entries.writes_are_live,
    entries.writes_last,
    entries.writes_end,
    ledger.entries_follow_their_rules,
    ledger.packets_meet_the_entries,
    ledger.full_frames_pass,
    ledger.bytes_never_rise_unasked,
    ledger.deletions_last,
    controllers.controllers_see_only_a_delay,
    controllers.backups_stay_backups,
    errands.written_cells_last,
    errands.pipelines_clear_or_keep,
    errands.primaries_hear_everything,
    errands.digests_wait,
    errands.meters_keep_their_rates,
    errands.dead_ends_are_counted,
    errands.errands_lose_nothing,
    restores.backups_restore,
)
TARGETS: tuple[Check, ...] = (
    timing.successors_are_prompt,
    timing.edits_resume,
    timing.traffic_returns,
    timing.copies_return,
    timing.good_edits_pass,
    levels.memory_levels_off,
    levels.tags_level_off,
    levels.room_levels_off,
    levels.store_levels_off,
)


def describe(name: str, finding: Finding, good: str = "held", bad: str = "BROKEN") -> list[str]:
    verdict = bad if finding.breaches else good if finding.cases else "untried"
    lines = [f"{verdict:8}{name:32}{finding.cases:9}  {finding.remark}".rstrip()]
    lines += [f"        {breach[:300]}" for breach in finding.breaches[:SHOWN_BREACHES]]
    if len(finding.breaches) > SHOWN_BREACHES:
        lines.append(f"        and {len(finding.breaches) - SHOWN_BREACHES} more")
    return lines


def report(record: Record) -> tuple[str, bool]:
    """One verdict for each check, then the figures; and whether the run passed."""
    seen, lines = Evidence(record), [str(record.setup["settings"])]
    flaws = [f"UNSOUND: {mishap['what']}" for mishap in record.notes["mishap"]]
    flaws += ["UNSOUND: the run did not finish"] * (not record.notes["end"])
    flaws += ["UNSOUND: nothing was delivered"] * (not len(record.received))
    flaws += [
        f"UNSOUND: the receiver dropped {end['overflowed']}"
        for end in record.notes["end"]
        if end["overflowed"]
    ]
    passed = not flaws
    for check in PROMISES + TARGETS:
        finding = check(seen)
        words = ("held", "BROKEN") if check in PROMISES else ("met", "MISSED")
        lines += describe(check.__name__, finding, *words)
        passed &= not finding.breaches
    phases = [f"{p['name']} at {record.when(p['at'])} (load {p['load']:.0f})" for p in record.notes["phase"]]
    lines += ["", ", ".join(phases), timing.describe_faults(seen), *timing.describe_losses(seen)]
    return "\n".join([*lines, "", *levels.describe_levels(seen), *flaws]), passed
