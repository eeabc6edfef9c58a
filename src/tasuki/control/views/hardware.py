"""Changes of the fabric, and machines."""

from collections.abc import Iterable
from dataclasses import dataclass

from tasuki import api
from tasuki.control.views.fabric import reasons
from tasuki.fabric import Fabric, dump_fabric
from tasuki.fabric.changes import Ends, difference
from tasuki.rollout import AdminState, Situation
from tasuki.rollout.hardware import changes, machines, outages
from tasuki.rollout.operations import deadlines
from tasuki.rollout.operations.rehearsed_changes import ChangeVerdict
from tasuki.rollout.view import giving_up

_STOPPING_S = 5.0
"""A change is shown as done after this long, even if a machine has yet to say that it has heard."""


def fabric_plan(old: Fabric, new: Fabric, verdict: ChangeVerdict) -> api.FabricPlan:
    found = difference(old, new)
    return api.FabricPlan(
        summary=changes.summary(old, new) if old != new else "nothing",
        is_unchanged=old == new,
        added_switches=tuple(name for name in found.added_nodes if name in new.switches),
        retired_switches=tuple(name for name in found.retired_nodes if name in old.switches),
        remodelled=tuple(
            api.ModelChange(switch=name, old=old.switches[name].model.name, new=new.switches[name].model.name)
            for name in found.remodelled
        ),
        added_racks=tuple(name for name in found.added_nodes if name in new.endpoints),
        retired_racks=tuple(name for name in found.retired_nodes if name in old.endpoints),
        added_links=_links(found.added_links),
        retired_links=_links(found.retired_links),
        resized_links=tuple(
            api.SpeedChange(a=a, b=b, old_mbps=old.capacity_mbps[a, b], new_mbps=new.capacity_mbps[a, b])
            for a, b in found.resized
        ),
        moved=verdict.moved,
        warnings=reasons(verdict.warnings),
        reasons=reasons(verdict.reasons),
    )


def _links(found: Iterable[Ends]) -> tuple[api.LinkEnds, ...]:
    return tuple(api.LinkEnds(a=a, b=b) for a, b in found)


def fabric_change(situation: Situation) -> api.FabricChange:
    topology = situation.state.topology
    if topology is None:
        return api.FabricChange(state="done")
    if topology.change is None:
        behind = changes.machines_behind(situation)
        if behind and 0 <= situation.now_s - topology.ended_s < _STOPPING_S:
            return api.FabricChange(state="stopping", waiting_for=f"machine {', '.join(behind)} to follow")
        return api.FabricChange(state="done")
    wait = deadlines.of_the_change(situation)
    return api.FabricChange(
        state=topology.change.step.value,
        summary=topology.change.summary,
        author=topology.change.author,
        waiting_for=wait.what if wait else "its next step",
        blocked=reasons(wait.reasons if wait else ()),
    )


def move(situation: Situation) -> api.Move:
    topology, wait = situation.state.topology, deadlines.of_the_move(situation)
    if not (topology and topology.move and wait):
        return api.Move(targets={})
    return api.Move(targets=dict(topology.move.targets), waiting_for=wait.what, blocked=reasons(wait.reasons))


@dataclass(frozen=True, slots=True)
class Presence:
    """What a leader hears of a machine.

    `silent_s` is about its supervisor, and `is_silent` about the whole machine.
    """

    control: tuple[str, ...]
    silent_s: float | None
    is_silent: bool


def machine(situation: Situation, name: str, presence: Presence) -> api.Machine:
    shown, nodes = situation.state.machines[name], giving_up.nodes_on(situation, name)
    down = [node for node in nodes if node in situation.observed.down]
    has_failures = presence.silent_s or any(situation.admin_state(n) is not AdminState.DRAINED for n in down)
    off_in_s = giving_up.seconds_until_off(situation, name)
    is_silent = presence.is_silent or off_in_s is not None
    return api.Machine(
        name=name,
        state="off" if off_in_s == 0 else "silent" if is_silent else "degraded" if has_failures else "up",
        silent_s=presence.silent_s and round(presence.silent_s, 1),
        off_in_s=off_in_s,
        nodes=tuple(nodes),
        control=presence.control,
        nodes_down=len(down),
        layout=shown.layout,
        version=shown.software.version,
        outdated=tuple(sorted(shown.outdated)),
        is_upgrading=shown.is_upgrading,
        secrets=shown.secrets,
        waiting_for=machines.waiting_for(situation, name),
        blocked=reasons(deadlines.blocks_of_restarts(situation, name)),
    )


def machine_orders(situation: Situation, name: str, edition: int) -> api.MachineOrders:
    state, topology = situation.state, situation.state.topology
    news = topology if topology and topology.edition != edition else None
    is_changing = topology is not None and bool(topology.change or topology.move)
    return api.MachineOrders(
        edition=topology.edition if topology else 0,
        fabric=dump_fabric(news.installed()).decode() if news else None,
        homes={node: api.Home.model_validate(home) for node, home in news.homes.items()} if news else {},
        restart=machines.orders(situation, name),
        secrets={other: each.secrets for other, each in state.machines.items()},
        off=tuple(other for other in state.machines if outages.is_said_off(state, other)),
        is_busy=is_changing or (name in state.machines and machines.waiting_for(situation, name) is not None),
    )
