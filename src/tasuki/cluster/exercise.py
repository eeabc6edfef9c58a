"""Runs a workload folder against a cluster's API, under checked traffic."""

import itertools
import ssl
import time
import uuid
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import httpx

from tasuki.cluster.layout.ports import PortClaims
from tasuki.cluster.state import StateFolder
from tasuki.emulator.traffic import Report, Traffic, Version, processes_for, read_versions, with_sinks
from tasuki.errors import TasukiError, UnavailableError
from tasuki.fabric import load_fabric, parse_document

_POLL_S = 0.05
_PATIENCE_S = 300.0
_COUNTS_LAG_S = 6.0
_DEPLOYMENTS_AT_ONCE = 8


@dataclass(frozen=True, slots=True)
class EditOutcome:
    """Times are from submission. `live_s` is None for a refusal."""

    file: str
    acknowledged_s: float
    live_s: float | None


@dataclass(frozen=True, slots=True)
class Account:
    """What the generator saw, and by deployment and reason what the fabric says that it dropped meanwhile."""

    report: Report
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
        info = StateFolder(state).read_info()
        self._urls = list(info.api)
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {info.token}"},
            verify=ssl.create_default_context(cafile=info.authority),
            timeout=_PATIENCE_S,
            trust_env=False,
        )
        fabric = load_fabric((workload / "fabric.json").read_bytes())
        firsts, edits = (read_versions(workload / folder, fabric) for folder in ("deployments", "edits"))
        endpoints = {port.endpoint for version in firsts + edits for port in version.service.ports}
        self.vxlan = {
            name: self.ask("GET", f"endpoints/{name}").json()["vxlan"] for name in sorted(endpoints)
        }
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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()
        self._claims.close()

    @property
    def demand_pps(self) -> float:
        return sum(demand.pps for version in self.firsts for demand in version.service.demand)

    def deploy(self) -> list[str]:
        """Waits until the first versions are live. Gives those refused, which are then left out."""
        with ThreadPoolExecutor(_DEPLOYMENTS_AT_ONCE) as pool:
            numbers = dict(
                zip((v.name for v in self.firsts), pool.map(self._submit, self.firsts), strict=True)
            )
        for name, number in numbers.items():
            if number is not None:
                self._wait_until_live(name, number)
                self._versions_before[name] = number - 1
        self.firsts = [version for version in self.firsts if numbers[version.name] is not None]
        self.edits = [version for version in self.edits if numbers.get(version.name) is not None]
        return [name for name, number in numbers.items() if number is None]

    @contextmanager
    def traffic(
        self, pps: float, *, hosts: Collection[str] | None = None, processes: int | None = None
    ) -> Iterator[Traffic]:
        """`pps` is for all machines together."""
        tenants = [version.tenant() for version in self.firsts]
        with Traffic(tenants, self.vxlan, hosts=hosts, processes=processes or processes_for(pps)) as traffic:
            self._drops_before = self._drops()
            traffic.set_scale(pps / self.demand_pps)
            yield traffic

    def edit(self, traffic: Traffic, version: Version) -> EditOutcome:
        """Submits it and waits until it is live, telling the generator what is right at each step."""
        name, before = version.name, self._versions_before.get(version.name, 0)
        position, body = self.status(name)["version"] - before + 1, version.request()
        if version.path.stem not in self.refused_edits:
            traffic.allow(name, position, version.vectors())
        started = time.monotonic()
        number = self._submit(version, body)
        acknowledged_s = time.monotonic() - started
        if number is None:
            if version.path.stem not in self.refused_edits:
                traffic.withdraw(name, position)
            return EditOutcome(version.path.stem, acknowledged_s, None)
        self._wait_until_live(name, number)
        live_s = time.monotonic() - started
        traffic.require(name, number - before)
        return EditOutcome(version.path.stem, acknowledged_s, live_s)

    def allow_every_edit(self, traffic: Traffic) -> None:
        """For when someone else submits the edits, in order, on a cluster that began empty."""
        positions = Counter(version.name for version in self.firsts)
        for version in self.edits:
            if version.path.stem not in self.refused_edits:
                positions[version.name] += 1
                traffic.allow(version.name, positions[version.name], version.vectors())

    def require_what_is_live(self, traffic: Traffic) -> None:
        for name in (version.name for version in self.firsts):
            if live := self.status(name)["live_version"]:
                traffic.require(name, live - self._versions_before.get(name, 0))

    def finish(self, traffic: Traffic) -> Account:
        """Stops the traffic, and gives the fabric's counts the time that they may take to catch up."""
        report, deadline = traffic.finish(), time.monotonic() + _COUNTS_LAG_S
        while True:
            drops = {name: dict(now - self._drops_before[name]) for name, now in self._drops().items()}
            if not (account := Account(report, drops)).unexplained or time.monotonic() > deadline:
                return account
            time.sleep(_COUNTS_LAG_S / 12)

    def status(self, name: str) -> Any:
        return self.ask("GET", f"deployments/{name}").json()

    def ask(self, method: str, path: str, body: bytes | None = None) -> httpx.Response:
        """Tries each orchestrator until one answers. A refusal is returned, and other errors are raised."""
        headers = {"Idempotency-Key": uuid.uuid4().hex, "Content-Type": "application/json"}
        attempts = (
            self._try(url, method, path, body, headers)
            for _ in _patiently(f"{method} {path}")
            for url in tuple(self._urls)
        )
        return next(response for response in attempts if response is not None)

    def _try(
        self, url: str, method: str, path: str, body: bytes | None, headers: Mapping[str, str]
    ) -> httpx.Response | None:
        try:
            response = self._http.request(method, f"{url}/v1/{path}", content=body, headers=headers)
        except httpx.TransportError:
            return None
        if response.is_success or response.status_code == httpx.codes.CONFLICT:
            self._urls = [url, *(other for other in self._urls if other != url)]
            return response
        if response.is_client_error:
            raise TasukiError(f"{method} {path} failed: {response.text}")
        return None

    def _submit(self, version: Version, body: bytes | None = None) -> int | None:
        response = self.ask("PUT", f"deployments/{version.name}", body or version.request())
        return int(response.json()["version"]) if response.is_success else None

    def _wait_until_live(self, name: str, number: int) -> None:
        for _ in _patiently(f"Version {number} of {name}"):
            if (self.status(name)["live_version"] or 0) >= number:
                return

    def _drops(self) -> dict[str, Counter[str]]:
        return {version.name: Counter(self.status(version.name)["drops"]) for version in self.firsts}


def _patiently(what: str) -> Iterator[None]:
    deadline = time.monotonic() + _PATIENCE_S
    while time.monotonic() < deadline:
        yield
        time.sleep(_POLL_S)
    raise UnavailableError(f"{what} did not come about within {_PATIENCE_S:.0f} s.")
