"""Which release a deployment's next routes are for: the next one once that can take over."""

from tasuki.forwarding import Phase
from tasuki.rollout.counts.losses import is_hit
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import difference
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import buffering, early_routes, rest
from tasuki.rollout.routing.harms import avoidable_harm
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.misfits import is_outdated
from tasuki.rollout.view.situation import Situation

BANKS = 2


def has_lost_a_part(situation: Situation, current: Generation) -> bool:
    """Say whether any node or link of its paths, backups or registers is gone, or is to go.

    A switch whose outage it rides out is not lost.
    """
    lasting = current.routing.lasting
    doubtful = difference(lasting, situation.observed.faultless_on(current.number))
    if current.ride:
        doubtful = doubtful - current.granted
    if doubtful and not doubtful <= situation.yet_to_join(current):
        return True
    if lasting.intersection(situation.state.nodes.out_of_service).difference(current.absences):
        return True
    if any(is_gone(situation, rack) for rack in current.invited - current.gone_endpoints):
        return True  # It was only silent when these routes were laid, so they buffer its packets.
    if current.number not in situation.observed.troubled:
        return False
    # A switch that only passes on resumed packets cannot empty while it waits for a lost neighbour.
    for node in current.routing.entries.keys() - lasting:
        progress = situation.heard(node, current)
        if progress and progress.down and progress.phase < Phase.CLOSED:
            return True
    return False


def release_to_run(situation: Situation, deployment: Deployment) -> int | None:
    """Return the serial of the next release once that can take over, and else of the serving one."""
    coming = situation.state.next_release(deployment)
    if coming is None:
        return None
    if deployment.run_state.is_stopping:
        return deployment.serving
    is_ready = coming.serial == deployment.serving or (
        _has_its_copies(situation, deployment, coming)
        and _has_a_free_bank(situation.state, deployment)
        and not would_abandon_packets(situation, deployment, coming)
        and coming.serial not in lent_releases(situation, besides=deployment.id)
    )
    return coming.serial if is_ready else deployment.serving


def _has_its_copies(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """A flip keeps to `min_copies`, unless the serving release has fewer, or a first one is stuck."""
    if counted_on(situation, deployment, coming):
        return True
    serving, least = situation.state.release(deployment.serving), coming.chain.service.min_copies
    if least > 1 and (serving or deployment.stuck):
        least = max(1, min(least, *map(len, situation.hosts(serving or coming))))
    has_enough = all(len(hosts) >= least for hosts in situation.hosts(coming))
    return has_enough and not awaits_a_copy(situation, deployment, coming)


def counted_on(situation: Situation, deployment: Deployment, release: Release | None) -> frozenset[str]:
    """Return the loading switches that a release's routes may cross, if it is to be routed early."""
    if release is None or release.serial in (
        deployment.serving,
        situation.memory.too_early.get(deployment.id),
    ):
        return frozenset()
    back = early_routes.switches_to_count_on(situation, release)
    return back if back and can_wait_for_an_outage(situation, deployment) else frozenset()


def can_wait_for_an_outage(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment's routes may stay as they are, since no others would do less harm."""
    state, current = situation.state, situation.state.current(deployment.id)
    if current is None or deployment.run_state is not RunState.RUNNING or state.may_drop():
        return False
    if current.ride or current.waits or avoidable_harm(situation, current) or is_hit(situation, current):
        return False
    if current.silent_waits and not current.routing.stranded:
        return False
    if buffering.may_be_buffering(situation, deployment.id) or buffering.needs_pickup(
        situation, deployment.id
    ):
        return False
    return not (has_lost_a_part(situation, current) or is_outdated(state, current))


def would_abandon_packets(situation: Situation, deployment: Deployment, coming: Release | None) -> bool:
    """Say whether a flip must wait, since only the build that began a packet can resume it.

    Packets may need resuming after a failure, and during any hand-over of a register, which may yet break.
    """
    serving = situation.state.release(deployment.serving)
    if serving is None or coming is None or serving is coming:
        return False
    may_wait = buffering.may_be_buffering(situation, deployment.id)
    return (may_wait or buffering.may_await_cells(situation, deployment.id)) and serving.build != coming.build


def awaits_a_copy(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """Say whether a release that could run on the copies that it has should wait for the others.

    A release is safer on all of its copies, so it waits a little for a switch that is being loaded. It waits
    for a switch that has yet to be drained too, because its own traffic could make that impossible after the
    flip. It stops only once that copy can be neither loaded nor moved, and a failure that is to blame has had
    time to heal.
    """
    state = situation.state
    current = state.current(deployment.id)
    # If something has come back, the release that serves is repaired first, and may need no hasty flip.
    is_dropping = bool(current and current.routing.stranded and not rest.what_is_back(situation, current))
    for segment, copy in coming.copies():
        switch = copy.switch
        if deployment.lacks_routes and state.node(switch).is_restarting:
            continue  # No packet passes meanwhile, and the switch's machine may take any time.
        # A switch reports its pipeline as it begins to load it. A flip would then move the cells twice.
        is_unready_holder = segment.registers and situation.admin_state(switch) is AdminState.REPROGRAMMING
        if not situation.up(switch) or (segment.id in situation.loaded(switch) and not is_unready_holder):
            continue
        if situation.admin_state(switch) in (AdminState.DRAINING, AdminState.REPROGRAMMING):
            wave_s = 1 + situation.fabric.switches[switch].model.reprogram_ms / 1000
            patience_s = situation.policy.waves_to_wait_for_a_copy * wave_s
            is_ordered = segment.id in state.node(switch).segments
            if not (is_ordered or copy.late or is_dropping or switch in state.under_maintenance()):
                patience_s = situation.policy.wait_for_a_spare_s  # The switch may yet be recalled.
            if situation.now_s < coming.created_s + patience_s:
                return True
        elif situation.in_service(switch) and not copy.late and not is_dropping:
            is_overdue = situation.now_s > coming.created_s + situation.policy.wait_for_a_spare_s
            is_unobtainable = switch in state.under_maintenance() or (
                state.node(switch).blocked
                and (is_overdue or _runs_where_it_did(situation, deployment, coming))
            )
            if not (is_unobtainable and deployment.is_stuck_on(coming)):
                return True
    return False


def _runs_where_it_did(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """Say whether a new version would put the same traffic on the same copies. Waiting gains nothing."""
    serving = situation.state.release(deployment.serving)
    if serving is None or serving.version == coming.version or serving.chain != coming.chain:
        return False
    return list(map(set, situation.hosts(serving))) == list(map(set, situation.hosts(coming)))


def lent_releases(situation: Situation, *, besides: str | None = None) -> set[int]:
    """Return the releases whose room a detour has borrowed, and is about to give back."""
    lent: set[int] = set()
    for generation in situation.state.generations.unusual:
        borrower = generation.deployment
        if generation.borrows_from and generation.stage is not Stage.CLOSED and borrower != besides:
            is_passing = generation.missing & situation.reprogramming() or rest.what_is_back(
                situation, generation
            )
            if is_passing and borrower not in situation.memory.routes:
                lent |= generation.borrows_from
    return lent


def _has_a_free_bank(state: State, deployment: Deployment) -> bool:
    """Say whether only the serving entries are left. The next entries were sized to fit beside them alone."""
    in_use = set()
    for generation in state.generations_of(deployment.id):
        if generation.stage is Stage.COMMITTED and (release := state.release(generation.release)):
            in_use.add(release.build.banks)
    return len(in_use) < BANKS


def is_a_repair(situation: Situation, deployment: Deployment, release: Release | None) -> bool:
    """Say whether a release is of the version that serves, whose packets may be waiting for new routes."""
    current = situation.state.current(deployment.id)
    serving = situation.state.release(current.release) if current else None
    if current is None or serving is None or release is None or serving.version != release.version:
        return False
    if current.routing.stranded or current.waits or current.silent_waits:
        return True
    return is_hit(situation, current) or buffering.may_be_buffering(situation, deployment.id)
