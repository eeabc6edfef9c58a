"""Decides which cells each register has after a restore.

    **A restore winds back a deployment's registers only if it winds back the deployment.**

It does so if the backup has another acknowledged version, or holds back a version that has served since. Any
other deployment *goes on*: it keeps its stored snapshots, and its registers' members become their keepers, as
in a stop.
"""

from dataclasses import replace

from tasuki.forwarding import Snapshot
from tasuki.p4 import is_added
from tasuki.rollout.counts import accounts
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import as_stored
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.registers.quorums import is_the_tenants
from tasuki.rollout.routing.generations import empty_generation
from tasuki.rollout.view.situation import Situation


def going_on(saved: State, latest: State | None, *, is_restored_since: bool) -> set[str]:
    """Name the deployments that go on. `latest` is the state that is replaced, if the backup is its past.

    If an earlier backup has been restored since, cells that it wound back no longer follow from this one's.
    """
    if latest is None:
        return set()
    return {
        name
        for name in saved.deployments.keys() & latest.deployments.keys()
        if _goes_on(name, saved, latest)
        and not (is_restored_since and _wound_back_at(name, saved) != _wound_back_at(name, latest))
    }


def _wound_back_at(name: str, state: State) -> int:
    return state.totals.get(name, Totals()).wound_back_at


def _note_wound_back(name: str, state: State, serial: int) -> None:
    state.totals[name] = replace(state.totals.get(name, Totals()), wound_back_at=serial)


def _goes_on(name: str, saved: State, latest: State) -> bool:
    then, now = saved.deployments[name], latest.deployments[name]
    if then.version != now.version or None in (then.target, now.target):
        return False
    serves = _serving_version(latest, now)
    return serves == _serving_version(saved, then) or (serves == then.version and not then.paused)


def _serving_version(state: State, deployment: Deployment) -> int | None:
    serving = state.release(deployment.serving)
    return serving.version if serving else None


def go_on(situation: Situation, name: str, latest: State) -> None:
    """Give a restored deployment its latest registers. Their members may be running, silent or ended."""
    state, replaced = situation.state, latest.current(name)
    deployment = state.deployments[name]
    _note_wound_back(name, state, _wound_back_at(name, latest))
    if _serving_version(state, deployment) != _serving_version(latest, latest.deployments[name]):
        # The earlier version would cast the cells to its own shape, and set its own presets.
        situation.update_deployment(deployment, serving=deployment.target, interim=None)
    state.saved_cells = {each: cells for each, cells in state.saved_cells.items() if owner_of(each) != name}
    state.saved_cells.update(
        (each, cells) for each, cells in latest.saved_cells.items() if owner_of(each) == name
    )
    keepers = {
        register: kept
        for register in filter(is_the_tenants, sorted(in_switches(latest, name)))
        if (kept := tuple(as_stored(replaced, register)))
    }
    if not keepers:
        return
    empty = state.current(name)
    if empty is None or empty.stands_for_ended_routes:
        empty = empty_generation(situation, name)
    state.generations[empty.number] = empty = replace(empty, keepers=keepers)
    # The generation that would report a recovery ends with the restore.
    recovering = {register for register, kept in keepers.items() if any(s.may_need_a_recovery for s in kept)}
    accounts.book_lost_registers(situation, empty, recovering)


def book_wound_back(situation: Situation, deployment: Deployment, latest: State | None) -> None:
    """Book the registers whose cells in the backup may not be the latest.

    Those were on the switches during the backup, or have been since, or the store that would know is lost.
    Whatever cells the backup has are used all the same, since they are nearer to the truth than none.
    """
    state, name = situation.state, deployment.id
    _note_wound_back(name, state, state.serial)
    lost = in_switches(state, name)
    lost |= {
        each for each in registers_of(state, deployment) if not latest or _has_changed(each, state, latest)
    }
    if lost:
        accounts.report_lost_registers(situation, name, lost)


def _has_changed(register: str, saved: State, latest: State) -> bool:
    then, now = (
        [(page.start, page.packed) for page in each.saved_cells.get(register, Snapshot()).pages]
        for each in (saved, latest)
    )
    return register in in_switches(latest, owner_of(register)) or then != now


def registers_of(state: State, deployment: Deployment) -> set[str]:
    """Return the tenant's registers in each version that has served or could."""
    releases = state.releases_of(deployment)
    return {each.id for release in releases for each in release.build.registers if not is_added(each.name)}


def in_switches(state: State, deployment: str) -> set[str]:
    current = state.current(deployment)
    return {*current.routing.holders, *current.keepers} if current else set()
