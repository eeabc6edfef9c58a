"""Every timer and threshold of the leader, in one object.

None of them bears on safety. A wrong value makes the leader slow, restless or wasteful, and never lets it
mix versions, exceed a limit or lose what it has acknowledged.

The times are for switches whose outage takes a second at most. `for_outage` gives those for slower ones.
"""

from dataclasses import dataclass, replace
from typing import Any

_USUAL_OUTAGE_S = 1.0
_OUTAGES_IN_A_ROLLOUT = 3
"""The outage that is under way on a host, that of the early copies, and that of the late ones."""
_WAITS_FOR_A_ROLLOUT = (
    "install_timeout_s",
    "stalled_after_s",
    "wait_for_a_move_s",
    "wait_for_a_spare_s",
    "wait_for_room_s",
)


@dataclass(frozen=True, slots=True)
class Policy:
    # Planning

    tick_s: float = 0.25
    """The planner looks this often even with no news, so that the other timers can expire."""
    settled_in_a_tick: int = 12
    """On each tick the planner looks at this many of the settled deployments, unless something has failed."""
    settled_while_hindered: int = 64
    """The higher number that applies while something waits for room, or the fabric is changing."""
    save_counts_every_s: float = 1.0
    """A change to nothing but the nodes' counts waits this long for a save, and is shown only then."""
    longest_batching_s: float = 0.5
    """While edits queue up, the planner pauses for as long as its last step took, up to this."""
    slow_step_s: float = 1.0
    """After a step that took this long, the next step claims no switch."""
    pause_after_a_slow_claim_s: float = 0.5
    """If a slow step failed to claim a switch, no switch is tried for this long, so that rollouts go on."""
    commits_wait_s: float = 5.0
    """A step that keeps requests waiting this long is dropped for them. The next step gets twice as long."""
    answer_within_s: float = 120.0
    """A request that is not decided in this time is rejected, and can no longer be applied."""
    renewals_in_a_step: int = 16
    """Routes are ordered and laid this many at a time, so that every step is short. Repairs have no limit."""
    unawaited_renewals_in_a_step: int = 4
    """The lower limit that applies to routes for which nobody waits."""
    backlog_for_larger_steps: int = 40
    """Once more deployments than this need routes, both limits grow in proportion.

    Each step looks at all that wait, and sends each node one config however many routes it gets. So small
    steps would make a backlog cost more than in proportion.
    """

    pace_above_pps: float = 300_000
    """While more packets than this enter the fabric, a drain's generations take turns: see `pace.py`."""
    paced_generations: int = 6
    """No paced generation is laid while this many generations are under way.

    With no limit a drain is quicker where cores are spare, and sheds packets where they are not. See
    journal/decisions/pacing-drains.md.
    """
    paced_returns: int = 2
    """The lower limit for a return from a detour, which nobody waits for."""
    longest_turn_s: float = 2.0
    """A generation that is slower than this waits for something, and no longer keeps paced work back."""

    # Rides that Tasuki 0.7.0 began: see `riding_out.py`

    flows_return_within_s: float = 0.6
    """A switch that was told to return has by then reported any link that is still suspended."""

    # Failures

    fewest_in_a_burst: int = 8
    """This many nodes lost within `burst_s` are a mass failure, of which more reports are likely."""
    burst_s: float = 1.0
    lull_s: float = 0.25
    """The reports of a mass failure are taken to be complete after a pause this long."""
    longest_wait_for_a_lull_s: float = 0.75
    """The planner waits at most this long for the reports of a mass failure to pause."""
    right_of_way_s: float = 5.0
    """Other work waits this long, at most, for damaged generations to close or stranded flows to flow."""
    hold_down_s: float = 5.0
    """New routes keep off a link that has broken until its ends reach each other, and at least this long."""
    urgent_hold_down_s: float = 0.5
    """The shorter hold-down of a link while flows have no other path."""
    probe_after_s: float = 0.25
    """A node that is out of reach this long is probed by its neighbours.

    Usually its death is known by then.
    """
    suspect_a_cut_after_s: float = 0.4
    """Links that broke this long ago point to a cut. Until then one of their ends may prove to be silent."""
    first_sweep_after_s: float = 10.0
    """A leader has this long to find routes for packets that were buffered before it saw them."""
    sweep_every_s: float = 1.5
    """From then on, buffered packets that no new routes take are swept this often."""
    wait_for_routes_s: float = 20.0
    """Packets that wait for no silent node, but for a reprogramming say, are not dropped for this long."""
    long_absence_s: float = 15.0
    """A node that no sweep could reach for this long drops its oldest buffered packets when it returns."""
    give_up_a_holder_after_s: float = 60.0
    """A switch that the operator has declared off is given up once it has been silent this long."""
    await_successor_s: float = 4.0
    """A crashed node has this long to restart with its queues and counts, before they are called lost."""
    short_absence_s: float = 3.0
    """A status, or another tenant's edit, waits this long for a rack or a holder that may soon be back."""
    rebuild_after_s: float = 8.0
    """Copies move off a switch that is down or isolated this long.

    A switch that is back sooner keeps its copies.
    """

    # Rollouts

    install_timeout_s: float = 30.0
    """A generation that its nodes have not all installed by then is laid afresh."""
    same_wave_s: float = 0.05
    """Early routes may cross other switches whose outage ends this soon after their own switches' outage."""
    late_after_s: float = 1.0
    """Early routes are given up once a switch has taken this much longer than its model says."""
    detour_lasts_s: float = 5.0
    """A harmless detour is kept until no other has begun for this long, since the next wave may need it."""
    amid_waves_s: float = 60.0
    """While waves follow one another, a detour ignores the return of switches that are not its own.

    It does so for at most this long.
    """
    wait_for_closing_s: float = 15.0
    """A detour is also kept until the routes before it have closed, for this long at most."""
    waves_to_wait_for_a_copy: int = 2
    """A release that could run on one copy waits this many reprogrammings for its other copies."""
    wait_for_a_spare_s: float = 30.0
    """How long a release waits for a spare copy whose switch cannot be drained.

    A passing failure may be the only obstacle.
    """
    stop_waits_s: float = 5.0
    """A planned stop waits this long for a node that does not answer. For packets it has no limit."""
    strays_reported_within_s: float = 1.0
    """A rack tells within this time of the packets that it keeps for a port that has yet to open."""
    fewest_in_a_crowd: int = 8
    """This many rollouts at once are a *crowd*. They keep the leader busy, so other work waits."""
    crowd_lull_s: float = 1.0
    """A crowd of first versions is routed together after a lull this long.

    A crowd of moves is routed when it has ended.
    """
    wait_for_a_crowd_s: float = 10.0
    """The longest wait for a crowd, unless `wait_for_each_in_a_crowd_s` gives more."""
    wait_for_each_in_a_crowd_s: float = 0.25
    """The longest wait for a large crowd, for each of its rollouts."""
    detours_ahead_of_a_drain: int = 32
    """This many detours are searched at a time, so that no step takes long."""
    crowded_claims_every_s: float = 4.0
    """While a crowd moves, the switches that it has left are claimed this often, and at its end."""
    retry_drain_s: float = 1.0
    """A blocked drain is tried again once the facts have changed, and no sooner than this."""
    longest_back_off_s: float = 30.0
    """A drain, routes or a move that failed are tried again after this long, even against the same facts."""
    routes_back_off_s: float = 1.0
    """The first back-off of routes, which often wait for a short timer."""
    steps_between_retries: int = 4
    """A blocked drain also waits this many times as long as its step took.

    Slow attempts would otherwise leave no time for anything else.
    """
    wait_for_rest_s: float = 10.0
    """A switch whose detours lack room has the right of way until all is at rest, or for this long."""
    wait_for_room_s: float = 10.0
    """A release that would fit at rest waits this long for its room, and a spare for a drain's grant."""
    place_again_when_crowded_s: float = 0.25
    """On a crowded fabric, a release that waits for rest is placed again this often."""
    give_way_s: float = 2.0
    """A later edit waits at most this long, about one rollout, for an edit that has the right of way."""
    move_after_s: float = 1.0
    """A rollout that has been obstructed for this long is placed again."""
    retry_move_s: float = 5.0
    """A move that found no room is tried again once the facts have changed, and no sooner than this."""
    most_moves: int = 4
    """How often a deployment may move with no new request or failure, before it is reported as stuck."""
    most_compactions_for_a_move: int = 6
    most_versions_behind: int = 3
    """Once edits have overtaken each other this often, no drain or rebuild waits for their flip."""

    # Admission

    edit_search_s: float = 0.3
    """Processor time for the split of an edit. A split that does not fit takes longer."""
    first_search_s: float = 3.0
    """Processor time for the split of a first version."""
    queue_search_s: float = 3.0
    """However many first versions wait, their searches together should take about this long."""
    edit_hops_per_s: float = 40.0
    """An edit's placement may take this many more hops for each second that it saves its rollout."""
    move_hops_per_s: float = 4.0
    """A move's placement may take this many more hops for each second that it saves its rollout."""
    frequent_edits: int = 3
    """Switches are kept for a deployment with this many edits in `frequent_within_s`."""
    frequent_within_s: float = 60.0
    """See `frequent_editors.py`."""
    most_splits: int = 8
    arrivals_when_crowded: int = 8
    carving_search_s: float = 0.8
    most_carvings: int = 3
    """The most carvings of one split on a crowded fabric.

    Each cuts up the segments that still find no room.
    """
    bytes_for_idle_switches: int = 1
    """A first version may add this many more bytes, if its pieces then fit into switches that are in use."""
    most_placements: int = 24
    """The most placements of one split. Each learns from the last one's rejection."""
    obstructed_searches: int = 2
    """This many searches go on at once after a rehearsal has rejected them. A tenant has one at most."""
    suspect_undrainable_s: float = 30.0
    """Once a rehearsal could not drain a switch, every placement tries not to load it for this long."""
    races_before_favour: int = 2
    """A placement that has lost its room to others this often is the next to come to the gate."""
    repeat_within_s: float = 120.0
    """What was worked out for an edit that ran out of time is kept this long, for its repeat."""
    placers: int = 6
    """Placements made side by side may want the same room, so more of them would mostly be thrown away."""
    wait_for_a_vni_s: float = 10.0
    """An edit waits this long for a VNI that its last user is about to release."""
    most_searches_for_room: int = 4
    """The most searches for moves that make room for one version.

    Each learns from the last one's rejection.
    """
    most_split_to_give_way: int = 3
    """Of the deployments that a search for room could not move, this many are split again."""
    wait_for_a_move_s: float = 20.0
    """A version waits this long for each deployment that moves for it, and is then told to try again."""

    # Fairness

    head_start_s: float = 2.0
    """An edit is placed before the moves that came less than this long before it: see `queue.py`."""
    edits_before_busy: int = 3
    """A tenant with more edits than this within `busy_within_s` is busy."""
    busy_within_s: float = 10.0
    """A busy tenant also lets other tenants' edits be loaded first for this long."""
    stalled_after_s: float = 30.0
    """No other work waits for an edit that has been on its way for this long."""

    # Upkeep

    improving_generations_per_s: float = 2.0
    shortening_generations_per_s: float = 1.0
    tidying_generations_per_s: float = 0.1
    """The budgets of better splits, of shorter routes, and of garbage collection: see `budget.py`."""
    edits_before_upkeep_yields: int = 4
    """Upkeep begins no rollout while this many edits are on their way, for `stalled_after_s` at most."""
    improve_search_s: float = 12.0
    improve_after_s: float = 10.0
    """A better split is sought once a release is this old."""
    split_again_after_s: float = 30.0
    """The delay after a failure to replace an earlier compiler's split. It doubles each time."""
    searches_of_a_split: int = 3
    """How often each split is searched again, each time with another seed.

    Results differ by a byte or two on large programs.
    """
    worthwhile_bytes_share: float = 0.04
    """A better split reprograms most of its switches, so it must save this share of the bytes."""
    worthwhile_segments_share: float = 0.2
    """A better split may instead save this share of the segments."""
    compact_after_edits_s: float = 10.0
    """Compaction that is not urgent waits this long after the latest edit."""
    compact_every_s: float = 2.0
    """While too few switches are idle, one segment is tried this often for a move into scraps."""
    compact_again_after_s: float = 300.0
    """Compaction does not try the same segment again for this long."""
    shorten_every_s: float = 2.5
    """One deployment is considered for shorter routes this often."""
    shorten_after_s: float = 20.0
    """A deployment is moved for shorter routes only if its release is this old."""
    worthwhile_hops: float = 1.5
    """Shorter routes must save this many hops."""
    worthwhile_hops_share: float = 0.15
    """Shorter routes must also save this share of the hops."""
    pool_share: float = 0.25
    """The pool is short while under this share of the switches carry no route."""
    hops_for_a_freed_switch: float = 0.8
    """While the pool is short, each switch that a move frees is worth this many hops."""

    # Changes of the fabric, and upgrades

    wait_for_flips_s: float = 3.0
    """A change waits this long for versions that are on their way out, before they get it refused."""
    restarts_at_once: int = 64
    """No switch is drained for a restart while this many switches are out of service for a moment."""
    blocked_after_s: float = 15.0
    """A change is reported as blocked once a switch has been impossible to drain for this long."""
    racks_at_once: int = 4
    """How many racks with a port restart together."""
    rack_restarts_within_s: float = 5.0
    """Routes to a rack that was told to restart stay as they are for this long, and buffer its packets."""
    settle_after_restarts_s: float = 15.0
    """The next racks, or the next machine, wait this long at most for the last to carry traffic again."""

    # Garbage collection of switches that hold only retired segments

    stale_kept_for_undo: int = 12
    """This many of the newest stale switches are kept, since an undo may find its segments there."""
    stale_tolerated_share: float = 0.04
    """While stale switches are below this share of the switches in use, none is worth a detour."""
    stale_in_a_wave: int = 2
    stale_catch_up_share: float = 0.005
    """A drain leaves many stale switches at once.

    Half of the excess may then join a wave, up to this share.
    """
    calm_after_failure_s: float = 10.0
    troubled_share: float = 0.01
    """Collection stops while more than this share of switches has just failed or is being drained."""

    # Showing counts, which may be 5 s behind

    counts_within_s: float = 5.0
    """A status says so if some of its counts are older than this."""
    stored_within_s: float = 4.0
    """A report takes 0.5 s to come, and a sum of counts is shown for 0.25 s."""
    noticing_silence_s: float = 1.5
    """A controller takes about this long to report a node as out of reach."""
    stall_s: float = 3.0
    """A controller that is silent this long, or a planner that takes this long, may be hiding losses."""
    uncounted_for_s: float = 3.25
    """Noticing that a node has frozen takes 1.5 s, and a sum of counts is shown for 0.25 s."""
    longest_catch_up_s: float = 15.0
    """Counts are withheld for at most this long.

    After that, a status with stale counts is better than none.
    """

    def for_outage(self, outage_s: float) -> "Policy":
        """Lengthen each wait for a rollout, so that it still covers all that rollout's outages."""
        more_s = _OUTAGES_IN_A_ROLLOUT * max(0.0, outage_s - _USUAL_OUTAGE_S)
        longer: dict[str, Any] = {name: getattr(self, name) + more_s for name in _WAITS_FOR_A_ROLLOUT}
        return replace(self, **longer)

    def patience_s(self, crowd: int) -> float:
        """Say how long work may wait for a crowd of this size, and 0 if it is too small to be a crowd."""
        if crowd < self.fewest_in_a_crowd:
            return 0.0
        return max(self.wait_for_a_crowd_s, crowd * self.wait_for_each_in_a_crowd_s)


DEFAULT_POLICY = Policy()
