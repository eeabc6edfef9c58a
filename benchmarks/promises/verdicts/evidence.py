"""The record, sorted out: each deployment's line of writes, and what became of each packet."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from ..record import Note, Record
from ..workload import DROPPED
from .excuses import FENCED_WITHIN_S, LAST_PACKETS_S, LEADERLESS_ROLES, Excuses, led_again_by

FLIGHT_S = 2  # A packet that never arrived may have met a version submitted this long after it was sent.


@dataclass(frozen=True)
class Finding:
    """`cases` says how much was examined, so that a check with nothing to look at is not taken for a pass."""

    cases: int
    breaches: list[str] = field(default_factory=list)
    remark: str = ""


def took_effect(write: Note) -> bool:
    return 200 <= write["status"] < 300 and write["action"] != "repeat"


def spread(seconds: list[float]) -> str:
    if not seconds:
        return ""
    median, p99 = np.quantile(seconds, [0.5, 0.99], method="higher")
    return f"median {median:.3f} s, p99 {p99:.3f} s, worst {max(seconds):.3f} s"


@dataclass(frozen=True)
class Fates:
    """By serial."""

    copies: np.ndarray
    arrived: np.ndarray
    count: np.ndarray
    matches_any: np.ndarray  # Some acknowledged version, submitted before it arrived, gives this output.
    matches_live: np.ndarray  # So does one that is no older than what was live when it was sent.
    droppable: np.ndarray  # Such a version's program drops it.
    matches_reachable: np.ndarray  # As `matches_live`, by what was said to be reachable at its port.


@dataclass(frozen=True)
class Life:
    """A deployment from its creation to its deletion. Versions, counts and registers start anew in each.

    Packets sent from `live` to `end` must be served by it. Those sent from `since` on may have been.
    """

    stream: int
    name: str
    versions: list[Note]
    readings: list[Note]  # The deployment's row in each reading wholly within it, with that reading's times.
    since: float
    live: float
    end: float

    @property
    def was_deleted(self) -> bool:
        return self.end < math.inf


@dataclass(frozen=True)
class Evidence:
    record: Record

    @cached_property
    def streams(self) -> list[Note]:
        return self.record.setup["streams"]

    @cached_property
    def changes(self) -> defaultdict[str, list[Note]]:
        """Each deployment's acknowledged versions and deletions, in order."""
        changes = defaultdict(list)
        for write in self.record.notes["write"]:
            if took_effect(write) or self._deleted_unanswered(write):
                changes[write["name"]].append(write)
        return changes

    def _deleted_unanswered(self, write: Note) -> bool:
        """An attempt whose answer was lost deleted it, as an event confirms, and the next found nothing."""
        if (write["action"], write["status"]) != ("delete", 404) or not write["doubts"]:
            return False
        return any(
            (event["what"], event["deployment"]) == ("deleted", write["name"])
            and write["began"] < event["at_s"] < write["ended"]
            for event in self.record.notes["event"]
        )

    @cached_property
    def readings(self) -> list[Note]:
        return sorted(self.record.notes["statuses"], key=lambda reading: reading["ended"])

    @cached_property
    def excuses(self) -> Excuses:
        return Excuses(self.record)

    def versions(self, name: str) -> list[Note]:
        return [write for write in self.changes[name] if write["action"] != "delete"]

    def entry_writes(self, name: str) -> list[Note]:
        """In order. One that was found applied, and never answered, is taken to end with the next."""
        writes, ended = [], math.inf
        for write in reversed([each for each in self.record.notes["entry_write"] if each["name"] == name]):
            ended = write["ended"] or ended
            writes.append(write | {"ended": ended})
        return writes[::-1]

    def is_refused_for_a_drained_rack(self, request: Note) -> bool:
        """Whether it got `no_path` while a drain was allowed to cut the quiet rack off."""
        reasons = request["answer"].get("reasons") or [{}]
        drains = (drain for drain in self.record.notes["drain"] if drain.get("allow_drops"))
        return all(reason.get("code") == "no_path" for reason in reasons) and any(
            drain["at"] < request["ended"] and request["began"] < drain["until"] + 1 for drain in drains
        )

    def unhindered_s(self, start: float, end: float, holds: list[tuple[float, float]]) -> float:
        """The length of a span, less the holds and the time for which a fault may leave no leader."""
        control = (fault for fault in self.record.notes["fault"] if fault["role"] in LEADERLESS_ROLES)
        faults = [(fault["at"], min(fault["until"], led_again_by(fault))) for fault in control]
        wait_s, free_from = 0.0, start
        for hindered_from, hindered_until in sorted([*faults, *holds, (end, end)]):
            wait_s += max(0, min(hindered_from, end) - free_from)
            free_from = max(free_from, hindered_until)
        return wait_s

    def holds(self, name: str) -> list[tuple[float, float]]:
        """The spans in which a deployment's rollouts were paused for certain."""
        return [(hold["at"], hold["until"]) for hold in self.record.notes["hold"] if hold["name"] == name]

    @cached_property
    def lives(self) -> list[Life]:
        lives = []
        for index, stream in enumerate(self.streams):
            versions, since = [], -math.inf
            for change in self.changes[stream["name"]]:
                if change["action"] != "delete":
                    versions.append(change)
                elif versions:
                    lives.append(self._life(index, versions, since, change["began"]))
                    versions, since = [], lives[-1].end
            if versions:
                lives.append(self._life(index, versions, since, math.inf))
        return lives

    def _life(self, stream: int, versions: list[Note], since: float, deleted: float) -> Life:
        name, readings = self.streams[stream]["name"], []
        for reading in self.readings:
            is_within = versions[0]["ended"] < reading["asked"] and reading["ended"] < deleted
            if is_within and (row := reading["rows"].get(name)):
                readings.append(row | {"asked": reading["asked"], "ended": reading["ended"]})
        live = self.live_at(name)[self.versions(name).index(versions[0])]
        return Life(stream, name, versions, readings, since, live, deleted - LAST_PACKETS_S)

    def sent_between(self, stream: int, start: float, end: float) -> np.ndarray:
        """The serials of one deployment's packets."""
        sent = self.record.sent
        first, last = np.searchsorted(sent["at"], [start, end])
        return first + np.flatnonzero(sent["stream"][first:last] == stream)

    @cached_property
    def _live_times(self) -> dict[str, np.ndarray]:
        return {each["name"]: self._first_said(each["name"], "live_version") for each in self.streams}

    def _first_said(self, name: str, key: str, port: int | None = None) -> np.ndarray:
        """For each version, when a status that did not name the port first had it or a later one as `key`."""
        by_number = defaultdict(list)
        for index, write in enumerate(self.versions(name)):
            by_number[write["answer"]["version"]].append((write["began"], index))
        seen = np.full(len(self.versions(name)), np.inf)
        for reading in self.readings:
            row = reading["rows"].get(name, {})
            number = None if port in (row.get("unreachable_ports") or ()) else row.get(key)
            if known := [index for began, index in by_number[number] if began < reading["asked"]]:
                seen[known[-1]] = min(seen[known[-1]], reading["ended"])
        return np.minimum.accumulate(seen[::-1])[::-1]

    def live_at(self, name: str) -> np.ndarray:
        """For each version, when it or a later one was first said to be live."""
        return self._live_times[name]

    def racks_of(self, name: str) -> set[str | None]:
        versions = (v for each in self.streams if each["name"] == name for v in each["versions"].values())
        flows = [flow for version in versions for flow in version]
        return {rack for flow in flows for rack in flow.get("racks", flow["ends"])}

    @cached_property
    def _flows(self) -> list[tuple[Note, np.ndarray]]:
        """Each flow's description, with its packets' serials."""
        sent, flows = self.record.sent, []
        for index, stream in enumerate(self.streams):
            own = np.flatnonzero(sent["stream"] == index)
            numbers = sent["flow"][own]
            for number, flow in enumerate(next(iter(stream["versions"].values()))):
                flows.append((flow, own[numbers == number]))
        return flows

    @cached_property
    def entry_ports(self) -> np.ndarray:
        """By serial."""
        ports = np.zeros(len(self.record.sent), int)
        for flow, serials in self._flows:
            ports[serials] = flow.get("port", 0)
        return ports

    @cached_property
    def informed_until(self) -> np.ndarray:
        """By serial: what was said to be live by this time is the oldest that the packet may meet.

        It is the time of sending. For a packet that stayed on a machine which the operator had wrongly said
        was off, it is the start of that machine's cut.
        """
        at = self.record.sent["at"]
        until = at.copy()
        for flow, serials in self._flows:
            for cut in self.excuses.wrongly_given_up(flow["ends"]):
                is_behind = (cut["given_up"] < at[serials]) & (at[serials] < cut["until"] + FENCED_WITHIN_S)
                until[serials[is_behind]] = cut["at"]
        return until

    def with_an_end_at(self, racks: Collection[str], end: int) -> np.ndarray:
        """By serial: it entered (`end` is 0) or was to leave (1) at one of these racks."""
        found = np.zeros(len(self.record.sent), bool)
        for flow, serials in self._flows:
            if flow["ends"][end] in racks:
                found[serials] = True
        return found

    @cached_property
    def fates(self) -> Fates:
        sent, received = self.record.sent, self.record.received
        received = received[received["serial"] < len(sent)][::-1]
        serials = received["serial"].astype(np.int64)
        arrived, outcome, count = sent["at"] + FLIGHT_S, np.zeros(len(sent), "u8"), np.zeros(len(sent), "i8")
        arrived[serials], outcome[serials], count[serials] = (received[c] for c in ("at", "outcome", "count"))
        fates = Fates(
            np.bincount(serials, minlength=len(sent)), arrived, count, *np.zeros((4, len(sent)), bool)
        )
        for index, stream in enumerate(self.streams):
            self._match(stream, np.flatnonzero(sent["stream"] == index), outcome, fates)
        return fates

    def _match(self, stream: Note, serials: np.ndarray, outcome: np.ndarray, fates: Fates) -> None:
        sent, writes = self.record.sent[serials], self.versions(stream["name"])
        informed_until = self.informed_until[serials]
        oldest = np.searchsorted(self.live_at(stream["name"]), informed_until) - 1
        newest = np.searchsorted([write["began"] for write in writes], fates.arrived[serials]) - 1
        reachable, ports = np.zeros_like(oldest), self.entry_ports[serials]
        for port in np.unique(ports).tolist():
            said = self._first_said(stream["name"], "reachable_version", port)
            reachable[ports == port] = np.searchsorted(said, informed_until[ports == port]) - 1
        for start, end in self.holds(stream["name"]):
            while_held = (start < fates.arrived[serials]) & (fates.arrived[serials] < end)
            newest[while_held] = sum(write["began"] < start for write in writes) - 1
        for file, flows in stream["versions"].items():
            uses = np.array([-2] + [index for index, write in enumerate(writes) if write["file"] == file])
            last_use = uses[np.searchsorted(uses, newest, side="right") - 1]
            expected = np.array([flow["outcome"] for flow in flows], "u8")[sent["flow"]]
            same, current = expected == outcome[serials], last_use >= np.maximum(oldest, 0)
            fates.matches_any[serials] |= same & (last_use >= 0)
            fates.matches_live[serials] |= same & current
            fates.matches_reachable[serials] |= same & (last_use >= np.maximum(reachable, 0))
            fates.droppable[serials] |= (expected == DROPPED) & current

    @cached_property
    def served(self) -> np.ndarray:
        """By serial: its deployment was live when it was sent, and not about to be deleted."""
        served = np.zeros(len(self.record.sent), bool)
        for life in self.lives:
            served[self.sent_between(life.stream, life.live, life.end)] = True
        return served

    @cached_property
    def losses(self) -> defaultdict[str, list[int]]:
        """The serials of packets that should have arrived and did not, by their circumstance."""
        lost = np.flatnonzero((self.fates.copies == 0) & ~self.fates.droppable & self.served)
        losses = defaultdict(list)
        for serial, (at, stream, flow) in zip(lost.tolist(), self.record.sent[lost].tolist(), strict=True):
            files = self.files_met(self.streams[stream]["name"], at)
            losses[self.excuses.circumstance(at, stream, flow, files)].append(serial)
        return losses

    def files_met(self, name: str, at: float) -> list[str]:
        """The versions that a packet sent at this time, which never arrived, may have met."""
        oldest = max(0, np.searchsorted(self.live_at(name), at) - 1)
        return [write["file"] for write in self.versions(name)[oldest:] if write["began"] < at + FLIGHT_S]

    def bunches(self, serials: list[int] | np.ndarray, what: str) -> list[str]:
        """One line for each run of these packets, by deployment."""
        lines, sent = [], self.record.sent[np.sort(np.asarray(serials, np.int64))]
        for index in np.unique(sent["stream"]):
            times = sent["at"][sent["stream"] == index]
            for run in np.split(times, np.flatnonzero(np.diff(times) > 3) + 1):
                span = f"sent from {self.record.when(run[0])} to {self.record.when(run[-1])}"
                lines.append((run[0], f"{self.streams[index]['name']}: {len(run)} packets {what}, {span}"))
        return [line for _, line in sorted(lines)]
