"""Prometheus metrics. The fabric's metrics are computed from the API's documents, so the two agree."""

import heapq
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import get_args

import prometheus_client
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from tasuki import api
from tasuki.control.inspection.counted_rows import Cell
from tasuki.forwarding.node import LOST_DIGESTS, NodeReport

_SECONDS_BUCKETS = (0.001, 0.005, 0.025, 0.1, 0.5, 1, 2.5, 5, 10, 30)
_FULLEST_LINKS = 20
_METHODS = ("GET", "PUT", "POST", "PATCH", "DELETE")

_DEPLOYMENT_GAUGES: dict[str, tuple[str, Callable[[api.Deployment], float]]] = {
    "version": ("The latest acknowledged version.", lambda d: d.version),
    "live_version": ("The oldest version that a new packet can get.", lambda d: d.live_version or 0),
    "reachable_version": ("The oldest version at the ports in reach.", lambda d: d.reachable_version or 0),
    "unreachable_ports": ("Ports whose racks are cut off.", lambda d: len(d.unreachable_ports)),
    "acknowledged_timestamp_seconds": (
        "When the latest version was acknowledged.",
        lambda d: d.acknowledged_s,
    ),
    "paused": ("Whether the rollout is paused.", lambda d: d.state == "paused"),
    "degraded": ("Whether its health is `degraded`.", lambda d: d.health == "degraded"),
    "down": ("Whether its health is `down`.", lambda d: d.health == "down"),
    "metadata_bytes": ("The most that is added to a packet, tag included.", lambda d: d.metadata_bytes),
    "budget_bytes": ("The fabric's budget, or its own if that is lower.", lambda d: d.budget_bytes or 0),
    "segments": ("The parts into which the program is split.", lambda d: d.segments),
    "lost_copies": ("Copies that a failure has taken.", lambda d: d.lost_copies),
    "counts_age_seconds": (
        "The age of its counts of packets, or +Inf if that is unknown.",
        lambda d: math.inf if d.counts_age_s is None else d.counts_age_s,
    ),
    "stale_counts_seconds": (
        "For how long some of its counts have been missing, or 0.",
        lambda d: d.stale_counts_s or 0,
    ),
    "stranded_pairs": ("Pairs of ports that have no path.", lambda d: len(d.stranded)),
    "packets_waiting": (
        "Packets that nodes hold until they have a route or their turn.",
        lambda d: d.waiting,
    ),
    "packets_of_unknown_fate": (
        "Packets that count as `switch_failure`, and may not have been lost.",
        lambda d: d.unknown_fate,
    ),
    "queued_packet_ins": ("Packet-ins that wait for a controller.", lambda d: d.queued_packet_ins),
    "queued_digests": ("Digests that wait for a controller.", lambda d: d.queued_digests),
}
_DEPLOYMENT_COUNTERS: dict[str, tuple[str, Callable[[api.Deployment], float]]] = {
    "packets_entered": ("Packets that entered the fabric.", lambda d: d.entered),
    "packets_replicated": ("Packets that multicast and cloning added.", lambda d: d.replicated),
    "packets_entered_or_replicated": (
        "Packets of which a crash hid whether they entered or were copies.",
        lambda d: d.entered_or_replicated,
    ),
    "packets_delivered": ("Packets that left by a port.", lambda d: d.delivered),
    "packets_late": (
        "Packets that a failure held up, and that later ones may have passed.",
        lambda d: d.late,
    ),
    "count_gaps": (
        "Crashes and restores that may have left an unknown number of packets or digests uncounted.",
        lambda d: d.count_gaps,
    ),
    "register_losses": ("Failures that may have cost register writes.", lambda d: d.register_losses),
}


class RequestMetrics:
    """Metrics of the requests that one orchestrator has answered since it started."""

    def __init__(self) -> None:
        self.registry = prometheus_client.CollectorRegistry()
        self.requests = prometheus_client.Counter(
            "tasuki_http_requests",
            "Requests answered.",
            ("method", "route", "status"),
            registry=self.registry,
        )
        self.durations = prometheus_client.Histogram(
            "tasuki_http_request_duration_seconds",
            "From a request to its answer.",
            ("method", "route"),
            registry=self.registry,
            buckets=_SECONDS_BUCKETS,
        )
        self.refusals = prometheus_client.Counter(
            "tasuki_refusals", "Deployments refused, by the first reason.", ("code",), registry=self.registry
        )


@dataclass(frozen=True, slots=True)
class Timed:
    """Middleware. Labels come from the route and never from the request, which keeps them few."""

    app: ASGIApp
    metrics: RequestMetrics

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        started_s, status = time.monotonic(), 500

        async def note_status(message: Message) -> None:
            nonlocal status
            status = message.get("status", status)
            await send(message)

        try:
            await self.app(scope, receive, note_status)
        finally:
            method = scope["method"] if scope["method"] in _METHODS else "other"
            route = getattr(scope.get("route"), "path", "other")
            self.metrics.requests.labels(method, route, status).inc()
            self.metrics.durations.labels(method, route).observe(time.monotonic() - started_s)


@dataclass(frozen=True, slots=True)
class _Ready(Collector):
    metrics: Iterable[Metric]

    def collect(self) -> Iterable[Metric]:
        return self.metrics


def render(metrics: Iterable[Metric]) -> bytes:
    return prometheus_client.generate_latest(_Ready(metrics))


def of_orchestrator(
    requests: RequestMetrics, *, leads: bool, certificates_end_s: float | None
) -> Iterator[Metric]:
    meaning = "When the first of this machine's certificates ends."
    yield GaugeMetricFamily(
        "tasuki_certificate_expiry_timestamp_seconds", meaning, certificates_end_s or math.inf
    )
    yield GaugeMetricFamily("tasuki_leader", "Whether this orchestrator leads.", leads)
    yield from requests.registry.collect()


def of_deployments(
    deployments: Sequence[api.Deployment], drops: Sequence[api.Drops], budget_bytes: int
) -> Iterator[Metric]:
    yield GaugeMetricFamily("tasuki_metadata_budget_bytes", "The most that a packet may gain.", budget_bytes)
    labels = ("deployment", "tenant")
    for family, table in (
        (GaugeMetricFamily, _DEPLOYMENT_GAUGES),
        (CounterMetricFamily, _DEPLOYMENT_COUNTERS),
    ):
        for name, (meaning, value_of) in table.items():
            metric = family(f"tasuki_deployment_{name}", meaning, labels=labels)
            for deployment in deployments:
                metric.add_metric((deployment.name, deployment.tenant or ""), value_of(deployment))
            yield metric
    dropped = CounterMetricFamily(
        "tasuki_deployment_packets_dropped", "Packets dropped, by reason.", labels=(*labels, "reason")
    )
    for (name, tenant, reason), packets in _from_zero(deployments, drops).items():
        dropped.add_metric((name, tenant, reason), packets)
    yield dropped
    lost = CounterMetricFamily(
        "tasuki_deployment_digests_lost",
        "Digests that a primary missed, by reason.",
        labels=(*labels, "reason"),
    )
    for each in deployments:
        for reason in LOST_DIGESTS:
            lost.add_metric((each.name, each.tenant or "", reason), each.lost_digests.get(reason, 0))
    yield lost


def _from_zero(
    deployments: Sequence[api.Deployment], drops: Sequence[api.Drops]
) -> dict[tuple[str, str, str], int]:
    """`increase()` misses the first drops of a series that begins with them, so alarming ones begin at 0."""
    alarming = ("no_path", "link_overload", "fabric_overload", "switch_failure", "overtaken", "over_budget")
    zeros = {(d.name, d.tenant or "", reason): 0 for d in deployments for reason in alarming}
    zeros["", "", "unknown_tag"] = 0
    return zeros | {(row.deployment or "", row.tenant or "", row.reason): row.packets for row in drops}


def of_program(
    deployment: str, cells: Sequence[Cell], tables: Sequence[api.TableSummary]
) -> Iterator[Metric]:
    labels = "deployment", "counter", "index", "row"
    packets = CounterMetricFamily("tasuki_program_packets", "Packets in a counter's cell.", labels=labels)
    sizes = CounterMetricFamily("tasuki_program_bytes", "Bytes in a counter's cell.", labels=labels)
    for cell in cells:
        values = deployment, cell.counter, str(cell.number), cell.row
        packets.add_metric(values, cell.packets)
        sizes.add_metric(values, cell.size_bytes)
    rows = GaugeMetricFamily(
        "tasuki_table_rows", "The rows that a table has.", labels=("deployment", "table")
    )
    room = GaugeMetricFamily(
        "tasuki_table_most_rows", "The rows that it may have.", labels=("deployment", "table")
    )
    for table in tables:
        if table.keys:
            rows.add_metric((deployment, table.name), table.entries)
            room.add_metric((deployment, table.name), table.max_size)
    yield from (packets, sizes, rows, room)


def of_fabric(
    cluster: api.Cluster, switches: Sequence[api.Switch], maintenance: Sequence[api.Maintenance]
) -> Iterator[Metric]:
    yield GaugeMetricFamily("tasuki_epoch", "Rises with each new leader.", cluster.epoch)
    yield GaugeMetricFamily("tasuki_frozen", "Whether the store is behind the nodes.", bool(cluster.frozen))
    yield GaugeMetricFamily("tasuki_endpoints_down", "Endpoints out of reach.", len(cluster.endpoints_down))
    yield from _of_failures(cluster)
    alive = [(controller.name, controller.alive) for controller in cluster.controllers]
    yield _gauges("tasuki_controller_up", "Whether a controller follows the leader.", "controller", alive)
    yield _gauges("tasuki_switches", "Switches, by state.", "state", cluster.switches.items())
    fullest = [
        (
            name,
            max((use.used / max(1, use.limit) for use in (s.resources[name] for s in switches)), default=0),
        )
        for name in get_args(api.Resource)
    ]
    yield _gauges(
        "tasuki_fullest_switch_ratio", "Use over limit, on the fullest switch.", "resource", fullest
    )
    used = [(name, sum(s.resources[name].used for s in switches)) for name in get_args(api.Resource)]
    limits = Counter({name: sum(s.resources[name].limit for s in switches) for name, _ in used})
    shares = [(name, amount / max(1, limits[name])) for name, amount in used]
    yield _gauges("tasuki_fabric_use_ratio", "Use over limit, of all switches together.", "resource", shares)
    blocked = [(each.name, len(each.blocked)) for each in maintenance]
    yield _gauges(
        "tasuki_maintenance_blocked_switches", "Switches that cannot be drained.", "maintenance", blocked
    )


def _of_failures(cluster: api.Cluster) -> Iterator[Metric]:
    """Build the metrics of failed parts.

    A part has the label `machine` only if that whole machine is down, so that one alert covers all of its
    parts.
    """
    parts = GaugeMetricFamily(
        "tasuki_part_down", "Each part that does not answer.", labels=("role", "name", "machine")
    )
    lost_with = {name: [each.name] for each in cluster.machines_down for name in (*each.nodes, *each.control)}
    for failure in cluster.failures:
        parts.add_metric((failure.role, failure.name, *lost_with.get(failure.name, ())), 1)
    yield parts
    machines = GaugeMetricFamily(
        "tasuki_machine_down", "Each machine that is silent or off.", labels=("machine", "state")
    )
    for machine in cluster.machines_down:
        machines.add_metric((machine.name, machine.state), 1)
    yield machines


def of_slow_paths(reports: Collection[NodeReport]) -> Iterator[Metric]:
    """Build the metrics of what nodes do in Python. They are gauges, since a node's restart lowers them."""
    packets: Counter[str] = Counter()
    for report in reports:
        packets.update(report.slow_path_packets)
    meaning = "Packets that the running nodes' datapaths have handed to Python, by the reason."
    yield _gauges("tasuki_slow_path_packets", meaning, "reason", sorted(packets.items()))
    meaning = "How often the running nodes' Python has stopped their datapaths."
    yield GaugeMetricFamily("tasuki_slow_path_turns", meaning, sum(each.slow_path_turns for each in reports))


def of_links(loads: Sequence[api.LinkLoad]) -> Iterator[Metric]:
    """Build the metrics of link use.

    Only the fullest links have a series, since a large fabric has tens of thousands.
    """
    for kind in ("reserved", "measured"):
        meaning = f"The {kind} load over capacity, on the {_FULLEST_LINKS} links where that is highest."
        metric = GaugeMetricFamily(f"tasuki_link_{kind}_ratio", meaning, labels=("from", "to"))
        ratios = ((getattr(each, f"{kind}_mbps") / each.mbps, each.a, each.b) for each in loads)
        for ratio, *ends in heapq.nlargest(_FULLEST_LINKS, ratios):
            metric.add_metric(ends, ratio)
        yield metric


def of_admission(charged_shares: Mapping[api.Resource, float], undecided_s: float) -> Iterator[Metric]:
    meaning = "What deployments are charged, over the fabric's room less its reserve."
    yield _gauges("tasuki_fabric_charged_ratio", meaning, "resource", charged_shares.items())
    meaning = "For how long the oldest version has been neither acknowledged nor refused, or 0."
    yield GaugeMetricFamily("tasuki_undecided_version_seconds", meaning, undecided_s)


def _gauges(name: str, meaning: str, label: str, values: Iterable[tuple[str, float]]) -> Metric:
    metric = GaugeMetricFamily(name, meaning, labels=(label,))
    for key, value in values:
        metric.add_metric((key,), value)
    return metric
