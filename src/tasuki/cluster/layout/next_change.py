"""Whether a running cluster can take its next layout now."""

from collections.abc import Sequence
from dataclasses import dataclass

from tasuki import api
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import Role
from tasuki.errors import ConflictError, UnavailableError


@dataclass(frozen=True, slots=True)
class SeenCluster:
    """`away` names the machines that do not answer. With `no_leader`, only the store's members were asked."""

    machines: Sequence[api.Machine]
    members_down: set[str]
    away: set[str]
    no_leader: str = ""


def require_ready(present: Blueprint, changed: Blueprint, seen: SeenCluster) -> None:
    """The control plane restarts in turns for a new layout, so all of it that stays must be in order."""
    moved = {name for name, process in present.processes.items() if changed.processes.get(name) != process}
    if seen.no_leader and moved.isdisjoint(present.names(Role.ORCHESTRATOR)):
        raise UnavailableError(seen.no_leader)
    for name in sorted(moved & changed.processes.keys()):
        if (heir := changed.processes[name].machine) in seen.away:
            raise ConflictError(f"Machine {heir} does not answer, so {name} cannot go there.")
    # The other members' restarts wait for a member that is down, so its move cannot wait for them.
    lost = {name for name in present.names(Role.STORE) if present.seat(name).machine in seen.away}
    mends_the_store = not moved.isdisjoint(seen.members_down | lost)
    for each in seen.machines:
        is_busy = each.layout != present.layout or (each.waiting_for and not mends_the_store)
        if is_busy and each.name in changed.machines.keys() - seen.away:
            raise ConflictError(
                f"Machine {each.name} has yet to finish the last change: see `tasuki machines`."
            )
    if staying := sorted(seen.members_down - moved):
        raise ConflictError(f"{staying[0]} is down. First bring it back, move it, or remove its machine.")
