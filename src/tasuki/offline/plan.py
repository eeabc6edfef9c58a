"""The result of placing a workload, and its files."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from tasuki.fabric import Refusal
from tasuki.offline.jobs import CompiledSplit
from tasuki.place import Chain, Placement


@dataclass(frozen=True, slots=True)
class PlannedDeployment:
    """A deployment's split and where it goes."""

    chain: Chain
    placement: Placement
    compiled: CompiledSplit

    def pps_and_hops(self) -> list[tuple[float, int]]:
        """Lists the packets a second that take each route, and its length."""
        pps: dict[tuple[int, int], float] = defaultdict(float)
        for demand in self.chain.service.demand:
            pps[demand.from_port, demand.to_port] += demand.pps
        return [(r.share * pps[r.from_port, r.to_port], len(r.path)) for r in self.placement.routes]


@dataclass(frozen=True, slots=True)
class WorkloadPlan:
    """The deployments that were placed, and the refusals of the rest by name."""

    deployments: tuple[PlannedDeployment, ...]
    refused: Mapping[str, Refusal]

    def hosts(self) -> set[str]:
        """Returns the switches that hold anything."""
        return set[str]().union(*(deployment.placement.hosts() for deployment in self.deployments))

    def hops_by_traffic(self) -> float:
        """Returns the mean length of a route, weighted by the packets that take it."""
        routes = [route for deployment in self.deployments for route in deployment.pps_and_hops()]
        return sum(pps * hops for pps, hops in routes) / (sum(pps for pps, _ in routes) or 1)


def write_plan(plan: WorkloadPlan, folder: Path) -> Path:
    """Writes each segment's program and entries, and last the `plan.json` that names them."""
    folder.mkdir(parents=True, exist_ok=True)
    document = {
        "deployments": [_write_deployment(deployment, folder) for deployment in plan.deployments],
        "refused": [{"name": name, "reasons": refusal.reasons} for name, refusal in plan.refused.items()],
    }
    (file := folder / "plan.json").write_bytes(msgspec.json.encode(document))
    return file


def _write_deployment(deployment: PlannedDeployment, folder: Path) -> dict[str, Any]:
    name, split, placement = deployment.chain.name, deployment.compiled.split, deployment.placement
    (folder / name).mkdir(exist_ok=True)
    segments = []
    for index, segment in enumerate(split.segments):
        program, entries = f"{name}/{index}.json", f"{name}/{index}.entries.json"
        (folder / program).write_bytes(segment.program)
        (folder / entries).write_bytes(deployment.compiled.entries[index])
        hosts = [
            {"switch": copy.switch, "tables": copy.layout.tables, "arrays": copy.layout.arrays}
            for copy in placement.copies[index]
        ]
        segments.append(
            {"program": program, "entries": entries, "hosts": hosts, "carried_bytes": segment.carried_bytes}
        )
    return {
        "name": name,
        "tag_bytes": deployment.chain.service.tag_bytes,
        "metadata_bytes": deployment.chain.metadata_bytes,
        "segments": segments,
        "routes": [
            {"from": r.from_port, "to": r.to_port, "share": r.share, "path": r.path, "runs": r.runs}
            for r in placement.routes
        ],
        "warnings": (*deployment.chain.warnings, *placement.warnings),
    }
