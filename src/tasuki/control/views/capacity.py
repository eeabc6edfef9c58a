"""The report of `tasuki capacity`. It packs every copy once more, and so runs in a worker."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal, TypeVar

from tasuki import api
from tasuki.control.views.fabric import CHARGED_RESOURCES
from tasuki.fabric import Fabric, StageUse, pack, stage_use, sum_stage_use
from tasuki.place import Bookings, ChainSegment, Placed, Placement, each_copy, reserve, single_failures
from tasuki.rollout import Situation
from tasuki.rollout.intent import growth
from tasuki.rollout.operations.status import warnings_of_routes

_USUAL_COPIES = 2

_Value = TypeVar("_Value")
_Stages = Mapping[str, tuple[StageUse, ...]]


@dataclass(frozen=True)
class TenantHoldings:
    """The latest version of each deployment, by its tenant. Switches that are `away` take no new copy."""

    fabric: Fabric
    by_tenant: Mapping[str, list[Placed]]
    charged: StageUse
    away: frozenset[str]

    @classmethod
    def of(cls, situation: Situation) -> "TenantHoldings":
        state, by_tenant = situation.state, defaultdict(list)
        for deployment in state.deployments.values():
            if target := state.release(deployment.target):
                warnings = tuple(warnings_of_routes(situation, deployment))
                without_routes = Placement(target.placement.copies, (), {}, {}, warnings)
                by_tenant[deployment.tenant].append((target.chain, without_routes))
        charged = reserve.total(growth.charge(state, each) for each in state.deployments.values())
        away = state.requested().union(situation.observed.down)
        return cls(replace(situation.fabric), by_tenant, charged, frozenset(away))

    def report(self) -> api.Capacity:
        fabric, resources = self.fabric, {}
        amounts = zip(
            self._uses(fabric.switches).items(), self.charged, reserve.held_back(fabric), strict=True
        )
        for (resource, use), charged, kept in amounts:
            left = max(0, min(use.limit - use.used, use.limit - kept - charged))
            resources[resource] = api.ResourceCapacity(
                **dict(use), charged=charged, held_back=kept, left=left
            )
        largest_segment, largest_program = {}, {}
        rows = [self._free(name, self._stages) for name in fabric.switches if name not in self.away]
        for index, resource in enumerate(CHARGED_RESOURCES):
            free = sorted([0] * _USUAL_COPIES + [row[index] for row in rows])
            largest_segment[resource] = free[-_USUAL_COPIES]
            largest_program[resource] = min(
                min(sum(free), resources[resource].left) // _USUAL_COPIES, sum(free[:-1])
            )
        domains = tuple(self._domain(name, switches) for name, switches in self._domains.items())
        return api.Capacity(
            switches=sum(domain.switches for domain in domains),
            idle_switches=sum(domain.idle_switches for domain in domains),
            resources=resources,
            domains=domains,
            tenants=tuple(map(self._tenant, sorted(self.by_tenant))),
            largest_segment=largest_segment,
            largest_program=largest_program,
            losses=tuple(self._losses()),
        )

    @cached_property
    def _placed(self) -> list[Placed]:
        return sorted(
            (each for own in self.by_tenant.values() for each in own), key=lambda each: each[0].name
        )

    @cached_property
    def _stages(self) -> _Stages:
        bookings = Bookings()
        for placed in self._placed:
            bookings.book(*placed)
        return bookings.occupancy().stages

    @cached_property
    def _domains(self) -> dict[str, set[str]]:
        return _grouped({name: switch.domain for name, switch in self.fabric.switches.items()})

    def _uses(self, switches: Collection[str]) -> dict[api.Resource, api.Use]:
        used = reserve.total(stage for name in switches for stage in self._stages.get(name, ()))
        limits = reserve.capacity_of(self.fabric.switches[name] for name in switches)
        return _by_resource([api.Use(used=a, limit=b) for a, b in zip(used, limits, strict=True)])

    def _free(self, switch: str, stages: _Stages) -> StageUse:
        limits, used = self.fabric.switches[switch].model.totals, reserve.total(stages.get(switch, ()))
        return StageUse(*(limit - taken for limit, taken in zip(limits, used, strict=True)))

    def _domain(self, name: str, switches: set[str]) -> api.DomainCapacity:
        hosts = {switch for switch in switches if self.fabric.switches[switch].model.stages}
        idle = hosts - self._stages.keys()
        return api.DomainCapacity(
            name=name, switches=len(hosts), idle_switches=len(idle), resources=self._uses(switches)
        )

    def _tenant(self, name: str) -> api.TenantCapacity:
        own = self.by_tenant[name]
        used = reserve.total(
            stage for placed in own for s, copy in each_copy(placed) for stage in copy.use(s)
        )
        return api.TenantCapacity(name=name or None, deployments=len(own), used=_by_resource(used))

    def _losses(self) -> Iterator[api.Loss]:
        machines = _grouped(self.fabric.machines)
        for name, nodes in machines.items() if len(machines) > 1 else ():
            yield self._loss("machine", name, nodes)
        for name, nodes in self._domains.items():
            yield self._loss("domain", name, nodes)

    def _loss(self, kind: Literal["domain", "machine"], name: str, nodes: set[str]) -> api.Loss:
        racks = {
            r.name for r in self.fabric.endpoints.values() if r.name in nodes or nodes.issuperset(r.switches)
        }
        labels = {f"{kind} {name}", *(f"switch {node}" for node in nodes)}
        return api.Loss(
            kind=kind,
            name=name,
            switches=len(nodes & self.fabric.switches.keys()),
            ports_cut_off=tuple(
                chain.name
                for chain, _ in self._placed
                if any(p.endpoint in racks for p in chain.service.ports)
            ),
            stopped=tuple(
                chain.name
                for chain, placement in self._placed
                if labels & single_failures(placement.warnings)
                or _loses_a_segment((chain, placement), nodes | racks)
            ),
            without_room=tuple(sorted(self._without_room(nodes))),
        )

    def _without_room(self, lost: set[str]) -> set[str]:
        """Rebuild the lost copies, the largest first, each on the fullest switch that holds it."""
        homeless: list[tuple[str, ChainSegment, set[str]]] = []
        for chain, placement in self._placed:
            for segment, copies in zip(chain.segments, placement.copies, strict=True):
                hosts = {copy.switch for copy in copies}
                homeless += [(chain.name, segment, hosts)] * len(hosts & lost)
        stages, failed = dict(self._stages), set()
        others = self.fabric.switches.keys() - lost - self.away if homeless else ()
        free = {switch: self._free(switch, stages).sram_blocks for switch in sorted(others)}
        for name, segment, hosts in sorted(homeless, key=lambda each: -each[1].needs.totals().sram_blocks):
            blocks = segment.needs.totals().sram_blocks
            for switch in sorted(
                (s for s in free if free[s] >= blocks and s not in hosts), key=free.__getitem__
            ):
                used = stages.get(switch, ())
                if layout := pack(segment.needs, self.fabric.switches[switch].model, used):
                    stages[switch] = sum_stage_use([used, stage_use([(layout, segment.needs)])])
                    free[switch] -= blocks
                    hosts.add(switch)
                    break
            else:
                failed.add(name)
        return failed


def _by_resource(values: Collection[_Value]) -> dict[api.Resource, _Value]:
    return dict(zip(CHARGED_RESOURCES, values, strict=True))


def _loses_a_segment(placed: Placed, lost: set[str]) -> bool:
    """Say whether a deployment that keeps a port would lose all copies of a segment.

    Its warnings do not say so if it asked for one copy.
    """
    chain, placement = placed
    keeps_a_port = any(port.endpoint not in lost for port in chain.service.host_ports)
    return keeps_a_port and any(all(copy.switch in lost for copy in copies) for copies in placement.copies)


def _grouped(group_of: Mapping[str, str]) -> dict[str, set[str]]:
    groups = defaultdict(set)
    for node, group in group_of.items():
        groups[group].add(node)
    return groups
