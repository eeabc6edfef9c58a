"""When the promises allow a packet to be lost. Control faults, edits, drains and upgrades allow nothing."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection
from functools import cache
from itertools import pairwise

from ..machines import CONTROL_MACHINES, NODE_MACHINES
from ..record import Note, Record

CRASH_S = 1  # The allowance after a failure. Packets sent this long before it are in flight.
WAKE_S = 0.3  # A node that was only paused carries traffic after "about 0.2 s", with or without a leader.
RETURN_S = 10  # The allowance for one that comes back empty. It excuses only flows with no other path.
SILENCE_S = 2  # So long without an answer, and there is no leader.
FAIL_OVER_S = 10  # The target for a leader to be back.
WAIT_S = 20  # A buffered packet waits so long for a switch that is being reprogrammed.
RECALL_S = 15  # Hosts may still be the ones in use this long after others were seen.
READING_S = 3  # Hosts seen this long after a packet was sent may already have been in use.
ROUTES_LAPSE_S = 10  # Routes may still be the ones in use this long after others were seen.
LAST_PACKETS_S = 0.1  # A packet sent within this time of a deletion or a stop may enter after it.
FENCED_WITHIN_S = 5  # From the end of a cut until a controller has reached the nodes behind it.
STEPS_IN_A_SECOND = 10  # How finely paths are worked out.

LEADERLESS_ROLES = ("leader", "store", "control")
LOADING_EVENTS = ("reprogramming", "reprogrammed", "restarted")
ROLLOUT_EVENTS = ("acknowledged", "rearranged", "flipped")

AT_CRASH = "within 1 s of a failure"
NO_PATH = "with no path left"
NO_ENTRANCE = "sent to a failed endpoint"
RACK_RESTARTED = "while an upgrade restarted a rack"
STOPPED = "sent to a cluster that was stopped"
CALM = "with no node failed"
POWERED_OFF = "while drained switches were off"
AFTER_ONE = "over 1 s after one failure, with a path left"
AFTER_SEVERAL = "over 1 s after several failures, with a path left"


def led_again_by(fault: Note) -> float:
    """When a leader must be back. A fault that leaves a majority does not have to end first."""
    if "cut" in fault and fault["cut"]["machine"] in NODE_MACHINES:
        return fault["at"]
    leaves_a_majority = fault["role"] in ("leader", "store") or "cut" in fault
    return (fault["at"] if leaves_a_majority else fault["until"]) + FAIL_OVER_S


def _forced_silences(record: Record) -> list[tuple[float, float]]:
    """When an injected fault left no leader. A cluster that loses its leader unprovoked has no excuse."""
    # A leader that still holds its counts back already answers about copies.
    answers = sorted(reading["ended"] for reading in record.notes["statuses"] + record.notes["copies"])
    faults = [f for f in record.notes["fault"] if f["role"] in LEADERLESS_ROLES and f["at"] < led_again_by(f)]
    silences = []
    for start, end in pairwise(answers):
        # A leader that has answered since a fault ended has got over it.
        causes = [
            led_again_by(f) for f in faults if f["at"] < end and start < min(f["until"], led_again_by(f))
        ]
        if causes and end - start > SILENCE_S:
            silences.append((start, min(end, max(causes))))
    return silences


def _due_back(returned: float, silences: list[tuple[float, float]]) -> float:
    """A node that returns carries nothing until it is reconciled, so its time runs only under a leader."""
    due = returned + RETURN_S
    for start, end in silences:
        if returned < end and start < due:
            due += end - max(start, returned)
    return due


def _with_its_return(fault: Note, silences: list[tuple[float, float]]) -> Note:
    """Adds `out_until`, when its nodes must give paths again, and `back`, when it must leave no trace."""
    if fault["how"] == "pause":
        return fault | {"out_until": fault["until"] + WAKE_S, "back": fault["until"] + RETURN_S}
    back = _due_back(fault["until"], silences)
    return fault | {"out_until": back, "back": back}


def _readings_at(notes: list[Note], failure: Note) -> list[Note]:
    """Those that may have been true as a failure began: of the seconds before it, and one on either side."""
    times = [note["ended"] for note in notes]
    first, last = bisect_left(times, failure["at"] - ROUTES_LAPSE_S), bisect_left(times, failure["at"])
    return notes[max(0, first - 1) : last + 1]


class Excuses:
    def __init__(self, record: Record) -> None:
        self._record, fabric = record, record.setup["fabric"]
        spans = ((f["at"], led_again_by(f)) for f in record.notes["fault"] if f["role"] in LEADERLESS_ROLES)
        self.outages = [(since, until) for since, until in spans if since < until]
        self.silences = _forced_silences(record)
        self.failures = [
            _with_its_return(fault, self.silences)
            for fault in record.notes["fault"]
            if fault["role"] in ("switch", "endpoint", "machine")
        ]
        self.rack_restarts = [
            note | {"back": note["until"] + RETURN_S} for note in record.notes["rack_restart"]
        ]
        self.stops = [
            (fault["at"] - LAST_PACKETS_S, _due_back(fault["until"], self.silences))
            for fault in record.notes["fault"]
            if fault["how"] == "stop"
        ]
        self.cuts = [
            fault | {"back": fault["until"] + RETURN_S} for fault in record.notes["fault"] if "cut" in fault
        ]
        self._uplinks = {endpoint["name"]: endpoint["switches"] for endpoint in fabric["endpoints"]}
        self._neighbours = {switch["name"]: set() for switch in fabric["switches"]}
        for link in fabric["links"]:
            self._neighbours[link["a"]].add(link["b"])
            self._neighbours[link["b"]].add(link["a"])
        self.copies = defaultdict(list)
        for note in record.notes["copies"]:
            self.copies[note["name"]].append(note)
        self._routed = defaultdict(list)
        for note in record.notes["routed"]:
            self._routed[note["name"]].append(note)
        self._rollouts = defaultdict(list)
        for event in record.notes["event"]:
            if event["what"] in ROLLOUT_EVENTS:
                self._rollouts[event["deployment"]].append(event)
        self._loadings = [e for e in record.notes["event"] if e["what"] in LOADING_EVENTS]
        self._islands, self._has_path = cache(self._find_islands), cache(self._find_path)

    def failures_around(self, start: float, end: float) -> list[Note]:
        return [f for f in self.failures if f["at"] - CRASH_S < end and start < f["back"]]

    def repair_spans(self, failure: Note) -> list[tuple[float, float]]:
        """When routes may change for a failure, and for its end. Only a leader lays them."""
        return [(at, _due_back(at, self.silences)) for at in (failure["at"], failure["until"])]

    def crashes_around(self, start: float, end: float) -> list[Note]:
        """The failures that took a node's memory. A pause or a cut takes none, until it is given up."""
        failures = self.failures_around(start, end)
        return [each for each in failures if each["how"] != "pause" or each.get("given_up", math.inf) < end]

    def wrongly_given_up(self, racks: Collection[str | None] = ()) -> list[Note]:
        """The cuts behind which all these racks ran on, although the operator said that they were off."""
        cuts = (each for each in self.failures if "given_up" in each and each["how"] == "pause")
        return [cut for cut in cuts if set(racks) - {None} <= set(cut["names"])]

    def not_yet_given_up(self, racks: Collection[str | None]) -> list[tuple[float, float]]:
        """When a machine with one of these racks held `live_version` back, before it was given up."""
        lost = (each for each in self.failures if "given_up" in each and set(racks) & set(each["names"]))
        return [(failure["at"], failure["given_up"]) for failure in lost]

    def hosts(self, name: str, failure: Note, *, stateful: bool = False) -> set[str]:
        """The switches that may have run a deployment, or its registers and meters, as a failure came."""
        found = set()
        for notes, key in ((self.copies[name], "loaded"), (self._routed[name], "hosts")):
            for note in _readings_at(notes, failure):
                indices = note.get("stateful") if stateful else None
                found.update(*(h for i, h in enumerate(note[key]) if indices is None or i in indices))
        return found

    def hits(self, name: str, failure: Note) -> bool:
        """Whether it took a host of a deployment, one of its racks, or a switch on its routes."""
        readings = _readings_at(self._routed[name], failure)
        if not readings or any("nodes" not in note for note in readings):
            return True
        nodes = self.hosts(name, failure).union(*(note["nodes"] for note in readings))
        return not nodes.isdisjoint(failure["names"])

    def crashed_holders(self, name: str, start: float, end: float) -> set[str]:
        """The holders of a deployment's registers or meters that lost their memory in this span."""
        crashes = self.crashes_around(start, end)
        return {s for f in crashes for s in self.hosts(name, f, stateful=True).intersection(f["names"])}

    def is_one_failure(self, name: str, crash: Note) -> bool:
        """Whether it took one node or one machine, while the deployment had got over every other crash.

        No pause or cut excuses a node's crash. It takes two to leave both copies of a write on one machine:
        the first puts two members there, and the second hides the third.
        """
        span = crash["at"], _due_back(crash["at"], self.silences)
        crashes, failures = (
            sum(other is not crash and self.hits(name, other) for other in around(*span))
            for around in (self.crashes_around, self.failures_around)
        )
        return not crashes and (len(crash["names"]) == 1 or ("cut" in crash and failures < 2))

    def may_lose_of(self, name: str, start: float, end: float) -> bool:
        """Whether a failure in this span hit the deployment, or all nodes were stopped."""
        return any(self.hits(name, f) for f in self.failures_around(start, end)) or self.is_stopped(
            start, end
        )

    def is_stopped(self, start: float, end: float) -> bool:
        """Whether this span meets a planned stop, or the time that the start after it may take."""
        return any(since < end and start < until for since, until in self.stops)

    def out_of_reach(self, start: float, end: float) -> list[Note]:
        """The cuts in this span in which no controller could hear some nodes that ran on."""
        return [
            fault
            for fault in self.cuts
            if fault["at"] < end and start < fault["until"] and fault["cut"]["machine"] in NODE_MACHINES
            if set(CONTROL_MACHINES) <= set(fault["cut"]["from"])
        ]

    def may_lose_between(self, start: float, end: float) -> bool:
        """For the checks that do not ask about paths: whether any node had failed, or all were stopped."""
        return bool(self.failures_around(start, end)) or self.is_stopped(start, end)

    def leaderless_s(self, start: float, end: float) -> float:
        """For how long in this span an injected fault left no leader."""
        return sum(max(0, min(end, until) - max(start, since)) for since, until in self.silences)

    def has_no_uplink(self, endpoint: str, at: float) -> bool:
        """Whether all its switches had failed, and might not be in the routes again yet."""
        failed = {name for failure in self.failures_around(at, at) for name in failure["names"]}
        return failed.issuperset(self._uplinks[endpoint])

    def entrance(self, stream: int, flow: int) -> str:
        return next(iter(self._record.setup["streams"][stream]["versions"].values()))[flow]["ends"][0]

    def circumstance(self, at: float, stream: int, flow: int, files: list[str]) -> str:
        """`files` are the versions that the packet may have met. It had no path if one of them had none."""
        if self.is_stopped(at, at):
            return STOPPED
        if not (failures := self.failures_around(at, at)):
            if any(restart["at"] - CRASH_S < at < restart["back"] for restart in self.rack_restarts):
                return RACK_RESTARTED
            off = [f for f in self._record.notes["fault"] if f["role"] == "drained"]
            return POWERED_OFF if any(f["at"] - CRASH_S < at < f["until"] for f in off) else CALM
        if self.entrance(stream, flow) in self._failed(at, at):
            return NO_ENTRANCE
        step = math.floor(at * STEPS_IN_A_SECOND) / STEPS_IN_A_SECOND
        for file in files:
            ends = self._record.setup["streams"][stream]["versions"][file][flow]["ends"]
            if not self._has_path(stream, tuple(filter(None, ends)), step):
                return NO_PATH
        if any(at < failure["at"] + CRASH_S for failure in failures):
            return AT_CRASH
        return AFTER_ONE if len({name for f in failures for name in f["names"]}) == 1 else AFTER_SEVERAL

    def lacks_a_path(self, at: float, stream: int, flow: int, files: list[str]) -> bool:
        """Whether a packet had none when it was sent, or lost its last while it was in flight."""
        times = [at, *(f["at"] + 0.01 for f in self.failures if at <= f["at"] < at + CRASH_S)]
        return any(
            self.circumstance(t, stream, flow, files) in (NO_PATH, NO_ENTRANCE, STOPPED) for t in times
        )

    def _failed(self, start: float, end: float) -> set[str]:
        """The nodes that give no path at some time in this span."""
        return {
            name for f in self.failures_around(start, end) if start < f["out_until"] for name in f["names"]
        }

    def _find_path(self, stream: int, ends: tuple[str, ...], at: float) -> bool:
        """Whether working switches join the endpoints and a copy of each segment.

        The copies are known in two ways, as loaded and as routed. A path by either is a path.
        """
        if not (failed := self._failed(at, at + 1 / STEPS_IN_A_SECOND)):
            return True
        if not failed.isdisjoint(ends):
            return False
        out, uplinks = frozenset(failed | self._in_maintenance(at)), [self._uplinks[end] for end in ends]
        since = min(f["at"] for f in self.failures_around(at, at + 1 / STEPS_IN_A_SECOND)) - RECALL_S
        hit = filter(failed.intersection, self._hosts_between(stream, since, at + READING_S))
        lost_in_loading = {switch for switch in self._loading(at) if not self._comes_back(switch, at)}
        loaded = [set(hosts) - lost_in_loading for hosts in hit]
        return self._joins(uplinks + loaded, out) or self._joins(
            uplinks + self._routed_hosts(stream, at), out
        )

    def _joins(self, groups: list[Collection[str]], out: frozenset[str]) -> bool:
        """Whether one connected part of the fabric has a switch of every group."""
        island = self._islands(out)
        return bool(set.intersection(*({island[s] for s in group if s in island} for group in groups)))

    def _routed_hosts(self, stream: int, at: float) -> list[list[str]]:
        """Each segment's hosts, by every reading of the routes that may have been true at this time."""
        readings = self._routed[self._record.setup["streams"][stream]["name"]]
        times = [seen["ended"] for seen in readings]
        first, last = max(0, bisect_left(times, at - ROUTES_LAPSE_S) - 1), bisect_left(times, at)
        return [hosts for seen in readings[first : last + 1] for hosts in seen["hosts"]]

    def _hosts_between(self, stream: int, start: float, end: float) -> list[list[str]]:
        whole = self._hosts_by_whole_readings(self._record.setup["streams"][stream], start, end)
        return whole + self._hosts_amid_an_edit(stream, end - READING_S)

    def _hosts_amid_an_edit(self, stream: int, at: float) -> list[list[str]]:
        """A reading is of the latest version, which may lack a segment yet, and then does not serve.

        But a segment whose copies had all failed before that version existed is one that it inherited: from
        the serving version, if nothing else was under way then, and no packet has got through since.
        Such a reading lapses `CRASH_S` after the next flip, or `RECALL_S` after it was taken.
        """
        described, found = self._record.setup["streams"][stream], []
        name, lately = described["name"], at - CRASH_S
        edits = [e["at_s"] for e in self._rollouts[name] if e["what"] == "acknowledged"]
        for seen in self.copies[name]:
            if at - RECALL_S < seen["ended"] < at + READING_S and not all(seen["loaded"]):
                edited = max((edit for edit in edits if edit < seen["asked"]), default=-math.inf)
                earlier = (f for f in self.failures if f["struck"] < edited and seen["ended"] < f["until"])
                failed = {s for f in earlier if self._served(name, f["struck"], lately) for s in f["names"]}
                lost = [h for h in seen["loaded"] if len(h) >= described["copies"] and failed.issuperset(h)]
                if lost and not self._got_through(stream, edited, max(seen["ended"], lately)):
                    found += lost
        return found

    def _served(self, name: str, start: float, end: float) -> bool:
        """What was placed last before `start` had been flipped to by then, and still served at `end`."""
        before = [event for event in self._rollouts[name] if event["at_s"] < start]
        if not before or before[-1]["what"] != "flipped":
            return False
        newer = (e for e in before if e["what"] == "acknowledged" and e["version"] > before[-1]["version"])
        flips = (e for e in self._rollouts[name] if e["what"] == "flipped" and start <= e["at_s"] < end)
        return not any(newer) and not any(flips)

    def _got_through(self, stream: int, start: float, end: float) -> bool:
        sent, received = self._record.sent, self._record.received
        serials = received["serial"][(start < received["at"]) & (received["at"] < end)]
        packets = sent[serials[serials < len(sent)]]
        return bool(((packets["stream"] == stream) & (start < packets["at"])).any())

    def _hosts_by_whole_readings(self, described: Note, start: float, end: float) -> list[list[str]]:
        """Each segment's copies, as read then. A reading lapses `RECALL_S` after the next.

        Readings of one deployment may be far apart. If none came, the next stands in for the segments of
        which it shows every copy, unless the last one before showed others, or they may have been elsewhere
        meanwhile. That takes two placements, the first version's included.
        """
        whole = [seen for seen in self.copies[described["name"]] if all(seen["loaded"])]
        if within := [seen for seen in whole if start < seen["ended"] < end]:
            old = sum(seen["ended"] < end - READING_S - RECALL_S for seen in within)
            return [hosts for seen in within[max(0, old - 1) :] for hosts in seen["loaded"]]
        if not (after := next((seen for seen in whole if seen["ended"] >= end), None)):
            return []
        before = next((seen for seen in reversed(whole) if seen["ended"] <= start), after | {"asked": 0})
        if self._placements(described["name"], before["asked"], after["ended"]) > 1:
            return []
        return [h for h in after["loaded"] if len(h) >= described["copies"] and h in before["loaded"]]

    def _placements(self, name: str, start: float, end: float) -> int:
        notes = self._record.notes
        edits = [w for w in notes["write"] if w["action"] == "edit" and w["name"] == name]
        moves = [e for e in notes["event"] if e["what"] == "rearranged" and e["deployment"] == name]
        edited = sum(start < edit["ended"] and edit["began"] < end for edit in edits)
        return edited + sum(start < move["at_s"] < end for move in moves)

    def _in_maintenance(self, at: float) -> set[str]:
        """They matter only beside a failure."""
        drains = self._record.notes["drain"] + self._record.notes["operation"]
        return {name for d in drains if d["at"] < at < d["until"] + RETURN_S for name in d["names"]}

    def _loading(self, at: float) -> set[str]:
        loading = set()
        for event in self._loadings:
            if event["what"] == "reprogramming" and event["at_s"] < at + CRASH_S:
                loading.update(event["switches"])
            elif event["what"] != "reprogramming" and event["at_s"] < at - CRASH_S:
                loading.difference_update(event["switches"])
        return loading

    def _find_islands(self, out: frozenset[str]) -> dict[str, int]:
        island: dict[str, int] = {}
        for number, first in enumerate(self._neighbours):
            frontier = [first]
            while frontier:
                if (switch := frontier.pop()) not in island and switch not in out:
                    island[switch] = number
                    frontier += self._neighbours[switch]
        return island

    def _comes_back(self, switch: str, at: float) -> bool:
        """Whether a switch that is being reprogrammed is back in time for buffered packets, and unharmed."""
        ends = (e for e in self._loadings if e["what"] == "reprogrammed" and e["at_s"] > at - CRASH_S)
        back = next((event["at_s"] for event in ends if switch in event["switches"]), math.inf)
        return back < at + WAIT_S and not any(switch in f["names"] for f in self.failures_around(at, back))
