"""Switches, endpoints and maintenance."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from tasuki import api
from tasuki.errors import NotFoundError
from tasuki.fabric import Fabric, Reason, StageUse, SwitchModel, dump_fabric
from tasuki.forwarding import NodeReport
from tasuki.place import reserve
from tasuki.rollout import AdminState, Situation, State, maintenance_progress
from tasuki.rollout.intent import growth
from tasuki.rollout.registers.stakes import registers_at_stake
from tasuki.wire.directory import Directory

CHARGED_RESOURCES: tuple[api.Resource, ...] = ("table_slots", "sram_blocks", "tcam_blocks", "registers")
"""In the order of a `StageUse`."""

_UNHEARD = NodeReport(boot="", sequence=0)
_EMPTY = StageUse()


def reasons(found: Iterable[Reason]) -> tuple[api.Reason, ...]:
    return tuple(map(api.Reason.model_validate, found))


def fabric(shown: Fabric) -> api.Fabric:
    return api.Fabric.model_validate_json(dump_fabric(shown))


def fabric_status(situation: Situation) -> api.FabricStatus:
    shown, reports = situation.fabric, situation.observed.reports
    states = {name: switch_state(situation, name) for name in shown.switches}
    states.update((name, "down") for name in shown.endpoints if not situation.up(name))
    return api.FabricStatus(
        nodes=len(shown.switches) + len(shown.endpoints),
        links=len(shown.links),
        revision=situation.state.topology.revision if situation.state.topology else 0,
        drained_links=tuple(api.LinkEnds(a=a, b=b) for a, b in sorted(map(sorted, shown.drained_links))),
        states={name: state for name, state in states.items() if state != "in_service"},
        blocked=tuple(name for name, node in situation.state.nodes.items() if node.blocked),
        broken_links=tuple(api.BrokenLink(a=min(ends), b=max(ends)) for ends in situation.outage().links),
        loads=link_loads(situation),
        used={name: used for name in shown.switches if (used := _used(reports.get(name, _UNHEARD)))},
    )


def link_loads(situation: Situation) -> tuple[api.LinkLoad, ...]:
    reserved: dict[tuple[str, str], float] = defaultdict(float)
    for deployment in situation.state.deployments:
        if (current := situation.state.current(deployment)) and current.release is not None:
            for link, mbps in current.routing.load.items():
                reserved[link] += mbps
    measured = {
        (name, neighbour): mbps
        for name, report in situation.observed.reports.items()
        if report.link_mbps and situation.up(name)
        for neighbour, mbps in report.link_mbps.items()
    }
    capacity_mbps = situation.fabric.capacity_mbps
    return tuple(
        api.LinkLoad(
            a=link[0],
            b=link[1],
            reserved_mbps=round(reserved[link], 3),
            measured_mbps=measured.get(link, 0.0),
            mbps=capacity_mbps[link],
        )
        for link, mbps in (reserved | measured).items()
        if mbps and link in capacity_mbps
    )


def charged_shares(situation: Situation) -> dict[api.Resource, float]:
    """Return what the deployments are charged, as shares of all that they may have."""
    charged = reserve.total(
        growth.charge(situation.state, each) for each in situation.state.deployments.values()
    )
    amounts = zip(CHARGED_RESOURCES, charged, *growth.capacity_and_reserve(situation.network), strict=True)
    return {name: taken / max(1, limit - kept) for name, taken, limit, kept in amounts}


def _used(report: NodeReport) -> dict[api.Resource, int]:
    stages = [stage for stage in report.stages if stage != _EMPTY]
    used: dict[api.Resource, int] = {
        "stages": len(stages),
        "table_slots": sum(stage.tables for stage in stages),
        "sram_blocks": sum(stage.sram_blocks for stage in stages) + report.kept_sram_blocks,
        "tcam_blocks": sum(stage.tcam_blocks for stage in stages),
        "registers": sum(stage.arrays for stage in stages),
        "route_entries": report.route_entries,
    }
    return {resource: amount for resource, amount in used.items() if amount}


def endpoint(situation: Situation, directory: Directory, name: str) -> api.Endpoint:
    return api.Endpoint(
        name=name,
        state="up" if situation.up(name) else "down",
        vxlan=str(directory.nodes[name].vxlan),
        switches=situation.fabric.endpoints[name].switches,
    )


def switch_state(situation: Situation, name: str) -> api.SwitchState:
    """Return a switch's state for the API. A drained switch that is off is not shown as down."""
    admin_state = situation.state.node(name).admin_state
    return admin_state.value if situation.up(name) or admin_state is AdminState.DRAINED else "down"


def switches(situation: Situation, directory: Directory) -> list[api.Switch]:
    guests = _guests(situation.state)
    return [_switch(situation, directory, name, guests) for name in situation.fabric.switches]


def switch(situation: Situation, directory: Directory, name: str) -> api.SwitchDetail:
    if name not in situation.fabric.switches:
        raise NotFoundError(f"The fabric has no switch named {name}.")
    model, used = situation.fabric.switches[name].model, situation.observed.reports.get(name, _UNHEARD).stages
    stages = tuple(_stage_use(model, used[stage : stage + 1], 1) for stage in range(model.stages))
    return api.SwitchDetail(
        **dict(_switch(situation, directory, name, _guests(situation.state))), stages=stages
    )


def _guests(state: State) -> Mapping[str, set[str]]:
    guests = defaultdict(set)
    for deployment in state.deployments.values():
        for release in state.releases_of(deployment):
            for _, copy in release.copies():
                guests[copy.switch].add(deployment.name)
    return guests


def _switch(
    situation: Situation, directory: Directory, name: str, guests: Mapping[str, set[str]]
) -> api.Switch:
    shown, report = situation.fabric.switches[name], situation.observed.reports.get(name, _UNHEARD)
    model = shown.model
    return api.Switch(
        name=name,
        model=model.name,
        domain=shown.domain,
        state=switch_state(situation, name),
        p4runtime=str(directory.nodes[name].p4runtime),
        device_id=directory.nodes[name].device_id,
        reprogram_count=report.reprogram_count,
        resources={
            "stages": api.Use(used=sum(stage != _EMPTY for stage in report.stages), limit=model.stages),
            **_stage_use(model, report.stages, model.stages),
            "sram_blocks": api.Use(used=_used(report).get("sram_blocks", 0), limit=model.totals.sram_blocks),
            "route_entries": api.Use(used=report.route_entries, limit=model.route_entries),
        },
        deployments=tuple(sorted(guests.get(name, ()))),
        blocked=reasons(situation.state.node(name).blocked),
    )


def _stage_use(model: SwitchModel, used: Sequence[StageUse], stages: int) -> dict[api.Resource, api.Use]:
    return {
        "table_slots": api.Use(used=sum(s.tables for s in used), limit=stages * model.tables_per_stage),
        "sram_blocks": api.Use(
            used=sum(s.sram_blocks for s in used), limit=stages * model.sram_blocks_per_stage
        ),
        "tcam_blocks": api.Use(
            used=sum(s.tcam_blocks for s in used), limit=stages * model.tcam_blocks_per_stage
        ),
        "registers": api.Use(used=sum(s.arrays for s in used), limit=stages * model.registers_per_stage),
    }


def maintenance(situation: Situation, name: str) -> api.Maintenance:
    request = situation.state.maintenance.get(name)
    if request is None:
        raise NotFoundError(f"There is no maintenance named {name}.")
    progress = maintenance_progress(situation, request)
    return api.Maintenance(
        name=name,
        state=progress.state,
        switches=request.switches,
        allow_drops=request.allow_drops,
        created_s=request.created_s,
        drained=progress.drained,
        blocked=tuple(
            api.BlockedSwitch(switch=s, reasons=reasons(why), is_down=not situation.up(s))
            for s, why in progress.blocked.items()
        ),
        links=tuple(api.LinkEnds(a=a, b=b) for a, b in request.links),
        drained_links=tuple(api.LinkEnds(a=a, b=b) for a, b in progress.drained_links),
        links_blocked=reasons(progress.links_blocked),
        registers_at_stake=reasons(
            registers_at_stake(situation, () if request.keep_registers else request.said_off)
        ),
    )
