"""Runs a workload folder against a cluster's API, under checked traffic."""

import itertools
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from tasuki.api import RefusedError
from tasuki.client import Client
from tasuki.cluster.layout.ports import PortClaims
from tasuki.emulator.traffic import (
    Traffic,
    TrafficReport,
    TrafficVersion,
    processes_for,
    read_versions,
    with_sinks,
)
from tasuki.errors import ConflictError
from tasuki.fabric import load_fabric, parse_document

_MESSAGE = "Made by `tasuki traffic`."
_COUNTS_LAG_S = 6.0
_DEPLOYMENTS_AT_ONCE = 64


@dataclass(frozen=True, slots=True)
class EditOutcome:
    """Times are from submission. `live_s` is None for a refusal."""

    file: str
    acknowledged_s: float
    live_s: float | None


@dataclass(frozen=True, slots=True)
class Account:
    """What the generator saw, and by deployment and reason what the fabric says that it dropped meanwhile."""

    report: TrafficReport
    drops: Mapping[str, Mapping[str, int]]

    @property
    def lost(self) -> int:
        return sum(abs(tally.lost(self.drops.get(name, {}))) for name, tally in self.report.tallies.items())

    @property
    def unexplained(self) -> int:
        return sum(
            abs(tally.unexplained(self.drops.get(name, {}))) for name, tally in self.report.tallies.items()
        )

    @property
    def drops_by_reason(self) -> dict[str, int]:
        return dict(sum(map(Counter[str], self.drops.values()), Counter[str]()))


class Exercise:
    """Threads may share it, so long as each deployment's edits are submitted one after another.

    Deliveries go to free ports, or to ports from `first_port` up, on which several machines can agree.
    """

    def __init__(self, workload: Path, state: Path, *, first_port: int | None = None) -> None:
        self.client = Client.from_state(state)
        fabric = load_fabric((workload / "fabric.json").read_bytes())
        firsts, edits = (read_versions(workload / folder, fabric) for folder in ("deployments", "edits"))
        self.vxlan = {endpoint.name: endpoint.vxlan for endpoint in self.client.endpoints()}
        self._claims = PortClaims()
        take_port = self._claims.take if first_port is None else itertools.count(first_port).__next__
        versions = with_sinks(firsts + edits, self.vxlan, take_port)
        self.firsts, self.edits = versions[: len(firsts)], versions[len(firsts) :]
        expect = workload / "expect.json"
        self.refused_edits = (
            parse_document(expect.read_bytes(), "expect.json").get("refused_edits", {})
            if expect.exists()
            else {}
        )
        # The generator numbers versions from 1, wherever the cluster's count stands.
        self._versions_before: dict[str, int] = {}
        self._drops_before: dict[str, Counter[str]] = {}
        self._required: dict[str, int] = {}
        self._requiring = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.client.__exit__()
        self._claims.close()

    @property
    def demand_pps(self) -> float:
        return sum(demand.pps for version in self.firsts for demand in version.service.demand)

    def deploy(self, bodies: Mapping[str, bytes] = {}, *, replaces: bool = False) -> list[str]:
        """Waits until the first versions are live. Returns the refused deployments, which are then left out.

        `bodies` are the requests that have been read already, by name. Unless it `replaces` any
        deployment, it raises ConflictError if somebody else has made or edited one of the same name.
        """
        latest = {each.name: each.version for each in self.client.deployments()}
        taken = sorted(latest.keys() & {version.name for version in self.firsts})
        others = [name for name in taken if self.client.versions(name)[-1].message != _MESSAGE]
        if others and not replaces:
            raise ConflictError(
                f"This would replace deployments that `tasuki traffic` did not make: {', '.join(others)}. "
                "Delete them, or give --replace."
            )

        def submit(version: TrafficVersion) -> tuple[str, int | None]:
            name = version.name
            return name, self._submit(name, bodies.get(name) or version.request(), latest.get(name, 0))

        with ThreadPoolExecutor(_DEPLOYMENTS_AT_ONCE) as pool:
            numbers = dict(pool.map(submit, self.firsts))
        for name, number in numbers.items():
            if number is not None:
                self.client.wait_until_live(name, number)
                self._versions_before[name] = number - 1
        self.firsts = [version for version in self.firsts if numbers[version.name] is not None]
        self.edits = [version for version in self.edits if numbers.get(version.name) is not None]
        return [name for name, number in numbers.items() if number is None]

    @contextmanager
    def traffic(
        self,
        pps: float,
        *,
        hosts: Collection[str] | None = None,
        processes: int | None = None,
        at: float = 0,
        follow: bool = False,
    ) -> Iterator[Traffic]:
        """`pps` is for all machines together. Sending starts no sooner than the Unix time `at`.

        With `follow`, someone else submits the edits, in order, on a cluster that began empty.
        """
        tenants = [version.tenant() for version in self.firsts]
        with Traffic(tenants, self.vxlan, hosts=hosts, processes=processes or processes_for(pps)) as traffic:
            if follow:
                self._allow_every_edit(traffic)
            self._drops_before = {}
            self._drops_before = self.drops()
            time.sleep(max(0, at - time.time()))
            traffic.set_scale(pps / self.demand_pps)
            yield traffic

    def edit(self, traffic: Traffic, version: TrafficVersion) -> EditOutcome:
        """Submits a version and waits until it is live, telling the generator what is right at each step."""
        started_s = time.monotonic()
        number = self.submit(traffic, version)
        acknowledged_s = time.monotonic() - started_s
        live_s = None if number is None else self.wait_until_live(traffic, version.name, number) - started_s
        return EditOutcome(version.path.stem, acknowledged_s, live_s)

    def submit(
        self, traffic: Traffic, version: TrafficVersion, *, at_s: float = 0, body: bytes = b""
    ) -> int | None:
        """Submits a version, no sooner than the monotonic time `at_s`.

        Returns its number, or None if it is refused.

        `body` is the version's request, if that has been read already.
        """
        name, before = version.name, self._versions_before.get(version.name, 0)
        position, body = self.client.deployment(name).version - before + 1, body or version.request()
        is_acceptable = version.path.stem not in self.refused_edits
        if is_acceptable:
            traffic.allow(name, position, version.vectors())
        time.sleep(max(0, at_s - time.monotonic()))
        number = self._submit(name, body)
        if number is None and is_acceptable:
            traffic.withdraw(name, position)
        return number

    def wait_until_live(self, traffic: Traffic, name: str, number: int) -> float:
        """Returns the monotonic time of the news. From then on, a packet of an older version is wrong."""
        self.client.wait_until_live(name, number)
        live_s = time.monotonic()
        with self._requiring:
            self._required[name] = number = max(number, self._required.get(name, 0))
            traffic.require(name, number - self._versions_before.get(name, 0))
        return live_s

    def _allow_every_edit(self, traffic: Traffic) -> None:
        positions = Counter(version.name for version in self.firsts)
        for version in self.edits:
            if version.path.stem not in self.refused_edits:
                positions[version.name] += 1
                traffic.allow(version.name, positions[version.name], version.vectors())

    def require_what_is_live(self, traffic: Traffic) -> None:
        for deployment in self.client.deployments():
            if live := deployment.live_version:
                traffic.require(deployment.name, live - self._versions_before.get(deployment.name, 0))

    def finish(self, traffic: Traffic) -> Account:
        """Stops the traffic, and gives the fabric's counts the time that they may take to catch up."""
        report, deadline = traffic.finish(), time.monotonic() + _COUNTS_LAG_S
        while True:
            if not (account := Account(report, self.drops())).unexplained or time.monotonic() > deadline:
                return account
            time.sleep(_COUNTS_LAG_S / 12)

    def drops(self) -> dict[str, Counter[str]]:
        """What the fabric has dropped since the traffic began. Drops of no deployment are under ""."""
        counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        names = {"", *(version.name for version in self.firsts)}
        for drops in self.client.drops():
            counts[drops.deployment or ""][drops.reason] += drops.packets
        return {name: counts[name] - self._drops_before.get(name, Counter()) for name in sorted(names)}

    def _submit(self, name: str, body: bytes, base_version: int | None = None) -> int | None:
        try:
            return self.client.apply(name, body, base_version=base_version, message=_MESSAGE).version
        except RefusedError:
            return None
