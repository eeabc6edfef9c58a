"""What each machine's supervisor reports, and what it is told in return.

A supervisor says which of its processes are *outdated*: they run an earlier Tasuki than it does, or an
earlier model of switch. The leader says when each may restart. One machine has the turn at a time. Its
switches go first, each once it is empty, then its part of the control plane, and last its endpoints, which
cannot be drained. A change of the fabric may hold its nodes back, but never its control plane.
An order names a boot, so it does no harm if it is late or repeated.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace

from tasuki.rollout.counts.losses import Damage
from tasuki.rollout.hardware import departures, outages, restarts
from tasuki.rollout.hardware.departures import Departure
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.records import HomeRecord, MachineRecord
from tasuki.rollout.model.state import State
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.situation import Situation
from tasuki.software import SoftwareVersion


@dataclass(frozen=True, slots=True)
class SupervisorReport:
    """`addresses` are those of the added nodes that the machine has started, by their device ids."""

    software: SoftwareVersion
    edition: int = 0
    outdated: Mapping[str, str] = field(default_factory=dict)
    is_upgrading: bool = False
    addresses: Mapping[int, Mapping[str, str]] = field(default_factory=dict)
    secrets: tuple[str, ...] = ()
    layout: str = "1"
    removed: Collection[str] = ()
    """The machines that the leader's own cluster file has removed."""
    added_in: str = "1"
    """The first layout that has the reporting machine, by the leader's own cluster file."""


def is_earlier(layout: str, *, than: str) -> bool:
    """Compare two layouts' labels by the number with which each begins."""
    first, second = (label.partition("-")[0] for label in (layout, than))
    return (len(first), first) < (len(second), second)


def may_be_removed(state: State, name: str, layout: str) -> bool:
    """Say whether a machine with this layout is unknown to a cluster that has gone on to a later one."""
    heard = (each for each in state.machines.values() if each.changed_s)  # Not those of a backup.
    is_behind = any(is_earlier(layout, than=each.layout) for each in heard)
    namesake = state.machines.get(name)
    return is_behind and (namesake is None or is_earlier(layout, than=namesake.added_in))


def is_news(state: State, name: str, report: SupervisorReport) -> bool:
    known = state.machines.get(name)
    if outages.is_said_off(state, name) or not state.machines.keys().isdisjoint(report.removed):
        return True
    return known is None or _as_reported(known, report) != known or _homes(state, report) != _homes(state)


def _as_reported(known: MachineRecord, report: SupervisorReport) -> MachineRecord:
    """An upgrade lasts until the machine's turn has ended, which is later than its last restart."""
    return replace(
        known,
        software=report.software,
        edition=report.edition,
        outdated=report.outdated,
        secrets=report.secrets,
        layout=report.layout,
        added_in=report.added_in if is_earlier(known.added_in, than=report.added_in) else known.added_in,
        is_upgrading=known.is_upgrading or report.is_upgrading,
    )


def _homes(state: State, report: SupervisorReport | None = None) -> dict[str, HomeRecord]:
    """Return the added nodes' homes, with any addresses that a report is the first to give."""
    homes = dict(state.topology.homes) if state.topology else {}
    for node, home in homes.items():
        if report and not home.addresses and home.device_id in report.addresses:
            homes[node] = replace(home, addresses=report.addresses[home.device_id])
    return homes


def hear(given: Situation, name: str, report: SupervisorReport) -> State:
    """Store a supervisor's report."""
    situation = given.draft()
    state = situation.state
    known = state.machines.get(name, MachineRecord(report.software))
    state.machines[name] = replace(_as_reported(known, report), changed_s=situation.now_s)
    if report.is_upgrading and not known.is_upgrading:
        versions = f"from Tasuki {known.software.version} to {report.software.version}"
        situation.record("upgrade_requested", f"Machine {name} is to go {versions}.", author=OPERATOR)
    if known.secrets and report.secrets and report.secrets[0] != known.secrets[0]:
        situation.record("rotated", f"Machine {name} shows the secrets {report.secrets[0]}.", author=OPERATOR)
    outages.end(situation, name)
    for gone in sorted(state.machines.keys() & set(report.removed)):
        del state.machines[gone]
        outages.end(situation, gone, "is no longer waited for")
        situation.record("machine_removed", f"Machine {gone} has left the cluster.", author=OPERATOR)
    if state.topology and (homes := _homes(state, report)) != state.topology.homes:
        state.set_topology(replace(state.topology, homes=homes, edition=state.next_serial()))
    return state


def orders(situation: Situation, name: str) -> dict[str, str]:
    """Return the boots that are to end now, by process. A machine ignores boots that are not its own."""
    machine = situation.state.machines.get(name)
    if machine is None:
        return {}
    ordered = {node: each.boot for node, each in situation.state.nodes.restarting.items()}
    if name == _next_to_restart_control(situation):
        ordered |= _outdated_control(situation, machine)
    return ordered


def _next_to_restart_control(situation: Situation) -> str | None:
    """Choose the machine to restart its control plane next.

    Switches go first only for a new version. A rotation must not wait for blocked drains.
    """
    machines = situation.state.machines
    if borrower := next((name for name, machine in machines.items() if machine.has_borrowed_turn), None):
        return borrower
    name = next((name for name, machine in machines.items() if machine.has_turn), None)
    return None if name and machines[name].is_upgrading and _due_switches(situation, machines[name]) else name


def _lend_turn(situation: Situation) -> None:
    """Let one other machine at a time restart its control plane, while only switches are left in a turn."""
    machines = situation.state.machines
    for name, machine in list(machines.items()):
        if machine.has_borrowed_turn:
            is_over = machine.is_upgrading or not _outdated_control(situation, machine)
            if is_over or giving_up.is_off(situation, name):
                machines[name] = replace(machine, has_borrowed_turn=False)
            return
    holder = next((machine for machine in machines.values() if machine.has_turn), None)
    if holder and _due_switches(situation, holder) and not _outdated_control(situation, holder):
        for name, machine in sorted(giving_up.awaited_machines(situation).items()):
            if _outdated_control(situation, machine) and not machine.is_upgrading:
                machines[name] = replace(machine, has_borrowed_turn=True)
                return


def advance(situation: Situation) -> None:
    """Pass the turn on, and order the restarts that have become safe."""
    state = situation.state
    restarts.follow_hard_cases(situation)
    _lend_turn(situation)
    name = next((name for name, machine in state.machines.items() if machine.has_turn), None)
    if name is None:
        _give_turn(situation)
        return
    machine = state.machines[name]
    if giving_up.is_off(situation, name):
        state.machines[name] = replace(machine, has_turn=False)
        return
    if not restarts.may_restart(state, machine):
        if not _outdated_control(situation, machine):
            state.machines[name] = replace(machine, has_turn=False)
        return
    restarts.advance(situation)
    is_settled = _has_settled(situation, machine)
    if is_settled and not _due_switches(situation, machine) and not _outdated_control(situation, machine):
        restarts.restart_racks(situation, machine)
    if is_settled and not machine.outdated:
        state.machines[name] = replace(machine, has_turn=False, is_upgrading=False)
        if machine.is_upgrading:
            message = f"Machine {name} runs Tasuki {machine.software.version}."
            situation.record("upgraded", message, author=OPERATOR)


def _give_turn(situation: Situation) -> None:
    state = situation.state
    for name, machine in sorted(giving_up.awaited_machines(situation).items()):
        may_begin = restarts.may_restart(state, machine) or _outdated_control(situation, machine)
        if (machine.outdated or machine.is_upgrading) and may_begin:
            state.machines[name] = replace(machine, has_turn=True)
            situation.record(
                "restarting", f"Machine {name} begins to restart {len(machine.outdated)} processes."
            )
            return


def _due_switches(situation: Situation, machine: MachineRecord) -> list[str]:
    if not restarts.may_restart(situation.state, machine):
        return []
    return [name for name in machine.outdated if name in situation.fabric.switches]


def _outdated_control(situation: Situation, machine: MachineRecord) -> dict[str, str]:
    return {name: boot for name, boot in machine.outdated.items() if name not in situation.fabric.neighbours}


def _has_settled(situation: Situation, machine: MachineRecord) -> bool:
    """Say whether what was restarted carries traffic again, or has had its time to."""
    if situation.now_s > machine.changed_s + situation.policy.settle_after_restarts_s:
        return True
    is_awaited = any(not giving_up.is_given_up(situation, name) for name in situation.state.nodes.restarting)
    return not is_awaited and not Damage(situation).hit


def waiting_for(situation: Situation, name: str) -> str | None:
    """Say what a machine's restarts are waiting for, and None once there are none."""
    machines = situation.state.machines
    machine = machines[name]
    if not (machine.outdated or machine.has_turn or machine.is_upgrading):
        return None
    if situation.state.stop:
        return "the cluster to start again"
    if not machine.has_turn:
        ahead = [other for other, each in machines.items() if each.has_turn]
        return f"machine {ahead[0]} to finish" if ahead else "its turn"
    if switches := _due_switches(situation, machine):
        return f"{len(switches)} of its switches to be drained and restarted"
    if control := _outdated_control(situation, machine):
        return f"{', '.join(sorted(control))} to restart"
    waits = (departures.waiting_for(situation, rack, Departure.RESTART) for rack in sorted(machine.outdated))
    return next((wait.what for wait in waits if wait), "its racks to restart and carry traffic again")
