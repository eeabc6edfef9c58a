"""Holds a record against each promise about registers, order and loss. Nothing here talks to a cluster."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from benchmarks.promises.record import Note
from benchmarks.promises.verdicts import describe
from benchmarks.promises.verdicts.evidence import Finding, spread
from benchmarks.promises.verdicts.excuses import CRASH_S, RETURN_S, WAKE_S

from .hosts import DATAGRAM_BYTES, TAIL, Record, ethernet
from .rounds import CONTROL, CUTS
from .stages import is_changing
from .tenants import FLOWS, PODS, REGISTERS, TENANTS, Tenant, port_of

COUNTED_WITHIN_S = 25  # A packet may be buffered for 20 s, and counts may lag by 5 s.
VISIT = np.dtype(
    [(name, "i8") for name in ("serial", "cell", "count", "flow")] + [("sent", "f8"), ("shown", "f8")]
)
"""One run of one register. Its `flow` is apart for each pass and each copy."""


@dataclass(frozen=True)
class Evidence:
    record: Record

    @cached_property
    def arrivals(self) -> np.ndarray:
        received = self.record.received
        return received[(received["serial"] < len(self.record.sent)) & (received["copy"] < 2)]

    @cached_property
    def failures(self) -> list[Note]:
        """A fault of the leader alone excuses nothing."""
        return [fault for fault in self.record.notes["fault"] if fault["how"] != "pause the leader"]

    @cached_property
    def copies(self) -> np.ndarray:
        """By serial and copy, how many arrived."""
        copies = np.zeros((len(self.record.sent), 2), int)
        np.add.at(copies, (self.arrivals["serial"], self.arrivals["copy"]), 1)
        return copies

    def arrivals_of(self, tenant: Tenant) -> np.ndarray:
        return self.arrivals[self.record.sent["tenant"][self.arrivals["serial"]] == TENANTS.index(tenant)]

    def missing(self, tenant: Tenant) -> np.ndarray:
        """A serial for each copy that did not arrive."""
        own = self.record.sent["tenant"] == TENANTS.index(tenant)
        return np.nonzero((self.copies[:, : tenant.fan_out] == 0) & own[:, None])[0]

    def is_near_a_failure(self, tenant: Tenant, serials: np.ndarray) -> np.ndarray:
        """Say which were sent within 1 s of one. On a slow machine, older packets are still under way."""
        at, near = self.record.sent["at"][serials], np.zeros(len(serials), bool)
        arrivals = self.arrivals_of(tenant)
        arrived, sent = arrivals["at"].copy(), self.record.sent["at"][arrivals["serial"]]
        for failure in self.failures:
            first, last = np.searchsorted(arrived, [failure["at"] - CRASH_S, failure["at"]])
            since = sent[first:last].min(initial=failure["at"] - CRASH_S)
            near |= (since < at) & (at < failure["struck"] + CRASH_S)
        return near

    def failures_in(self, played: Note) -> list[Note]:
        return [failure for failure in self.failures if played["began"] < failure["at"] < played["ended"]]

    def rounds_with_a_loss(self, tenant: Tenant) -> list[Note]:
        rounds = self.record.notes["round"]
        totals = [played["rows"][tenant.name]["register_losses"] for played in rounds]
        return [played for played, rise in zip(rounds, np.diff(totals, prepend=0), strict=True) if rise]

    def histories(self) -> Iterator[tuple[Tenant, str, float, float, np.ndarray]]:
        """Yield each register's visits, in spans of time. Only two kills with a reported loss end one."""
        for tenant in TENANTS:
            losses = [each for each in self.rounds_with_a_loss(tenant) if len(self.kills_in(each)) > 1]
            starts = [-np.inf, *(played["ended"] for played in losses)]
            ends = [*(self.kills_in(played)[1] for played in losses), np.inf]
            for register in tenant.registers:
                visits = self._visits(tenant, register)
                for start, end in zip(starts, ends, strict=True):
                    yield (
                        tenant,
                        register,
                        start,
                        end,
                        visits[(start < visits["sent"]) & (visits["shown"] < end)],
                    )

    def kills_in(self, played: Note) -> list[float]:
        return sorted(failure["at"] for failure in self.failures_in(played) if failure["how"] == "kill")

    def _visits(self, tenant: Tenant, register: str) -> np.ndarray:
        """Copies that show the same count from before they were made are one visit."""
        arrivals, parts = self.arrivals_of(tenant), []
        for number in range(tenant.passes):
            visits = np.zeros(len(arrivals), VISIT)
            visits["serial"], visits["shown"] = arrivals["serial"], arrivals["at"]
            visits["sent"] = self.record.sent["at"][arrivals["serial"]]
            visits["count"] = arrivals["counts"][:, tenant.passes - 1 - number, REGISTERS.index(register)]
            visits["flow"] = (
                4 * arrivals["flow"] + 2 * number + arrivals["copy"] * (register == "leaving_own")
            )
            visits["cell"] = visits["flow"] * register.endswith("_own")
            parts.append(visits[np.unique(visits[["serial", "flow", "count"]], return_index=True)[1]])
        return np.concatenate(parts)

    def when(self, at: float) -> str:
        return f"{at - self.record.notes['setup'][0]['at']:.2f} s"

    def bunches(self, times: np.ndarray, what: str) -> list[str]:
        """One line for each run of packets, given when they were sent."""
        times = np.sort(times)
        runs = np.split(times, np.flatnonzero(np.diff(times) > 3) + 1) if len(times) else []
        return [f"{len(run)} {what}, from {self.when(run[0])} to {self.when(run[-1])}" for run in runs]


def _split(visits: np.ndarray, by: str) -> Iterator[np.ndarray]:
    return (visits[visits[by] == value] for value in np.unique(visits[by]))


def none_mangled(seen: Evidence) -> Finding:
    """Each packet leaves by its port, having met one version and each register, and is otherwise as sent."""
    strangers = len(seen.record.received) - len(seen.arrivals)
    breaches = [f"{strangers} packets arrived that were never sent"] * bool(strangers)
    for tenant in TENANTS:
        got = seen.arrivals_of(tenant)
        sent = seen.record.sent[got["serial"]]
        targets = np.array([target for _, target in FLOWS])[sent["flow"]]
        counted = [[n < tenant.passes and r in tenant.registers for r in REGISTERS] for n in range(2)]
        is_right = (got["length"] == DATAGRAM_BYTES) & (got["tail"] == TAIL) & (got["flow"] == sent["flow"])
        is_right &= got["ethernet"] == np.array([ethernet(flow) for flow in range(len(FLOWS))])[sent["flow"]]
        is_right &= (got["target"] == targets) & (got["passes"] == tenant.passes - 1)
        is_right &= got["vni_shifted"] >> 8 == tenant.first_vni + port_of(targets, got["copy"])
        is_right &= (got["early"] == got["late"]) & (got["early"] > 0) & (got["copy"] < tenant.fan_out)
        is_right &= ((got["counts"] > 0) == counted).all(axis=(1, 2))
        breaches += seen.bunches(sent["at"][~is_right], f"packets of {tenant.name} were mangled")
    return Finding(len(seen.record.received), breaches)


def none_duplicated(seen: Evidence) -> Finding:
    twice = seen.record.sent["at"][(seen.copies > 1).any(axis=1)]
    return Finding(len(seen.arrivals), seen.bunches(twice, "packets arrived twice"))


def no_count_twice(seen: Evidence) -> Finding:
    breaches, cases = [], 0
    for tenant, register, _, _, visits in seen.histories():
        visits = visits[np.argsort(visits["shown"])]
        repeats = np.delete(visits, np.unique(visits["cell"] << 32 | visits["count"], return_index=True)[1])
        breaches += seen.bunches(repeats["sent"], f"counts of {tenant.name}.{register} were given twice")
        cases += len(visits)
    return Finding(cases, breaches)


def no_count_undone(seen: Evidence) -> Finding:
    """Once a packet or a reading has shown a count, no later packet or reading finds less."""
    breaches, cases = [], 0
    for tenant, register, start, end, visits in seen.histories():
        readings = [
            (reading["asked"], reading["ended"], reading["cells"])
            for reading in seen.record.notes["reading"]
            if (reading["name"], reading["register"]) == (tenant.name, register)
            if start < reading["asked"] and reading["ended"] < end
        ]
        undone = [np.zeros(0)]
        for own in _split(visits, "cell"):
            read = np.array([(a, b, cells.get(str(own["cell"][0]), 0)) for a, b, cells in readings]).reshape(
                -1, 3
            )
            began, ended = np.append(own["sent"], read[:, 0]), np.append(own["shown"], read[:, 1])
            found, left = np.append(own["count"] - 1, read[:, 2]), np.append(own["count"], read[:, 2])
            order = np.argsort(ended)
            shown = np.maximum.accumulate(np.append(0, left[order]))
            undone.append(began[found < shown[np.searchsorted(ended[order], began)]])
        breaches += seen.bunches(
            np.concatenate(undone), f"looks at {tenant.name}.{register} found a count undone"
        )
        cases += len(visits) + len(readings)
    return Finding(cases, breaches)


def registers_keep_order(seen: Evidence) -> Finding:
    """A flow's counts rise in the order of sending, and in its own cell by no more than it has sent."""
    breaches, cases, sent = [], 0, seen.record.sent
    places = np.zeros(len(sent), int)  # Each packet's number in its flow.
    for key in np.unique(keys := sent["tenant"].astype(int) << 8 | sent["flow"]):
        places[keys == key] = np.arange((keys == key).sum())
    for tenant, register, _, _, visits in seen.histories():
        passed, leapt = [np.zeros(0)], [np.zeros(0)]
        for own in _split(np.sort(visits, order="serial"), "flow"):
            steps = np.diff(own["count"])
            passed.append(own["sent"][:-1][steps < 1])
            leapt.append(
                own["sent"][1:][(steps > np.diff(places[own["serial"]])) & register.endswith("_own")]
            )
        breaches += seen.bunches(np.concatenate(passed), f"packets met {tenant.name}.{register} out of order")
        breaches += seen.bunches(np.concatenate(leapt), f"counts of {tenant.name}.{register} rose too far")
        cases += len(visits)
    return Finding(cases, breaches)


def lost_writes_take_two_crashes(seen: Evidence) -> Finding:
    """A loss is reported, also as an event, only where two switches were killed."""
    breaches, cases = [], 0
    for tenant in TENANTS:
        events = [
            e["at_s"]
            for e in seen.record.notes["event"]
            if e["what"] == "register_writes_lost" and e["deployment"] == tenant.name
        ]
        for played in seen.rounds_with_a_loss(tenant):
            kinds, cases = [failure["how"] for failure in seen.failures_in(played)], cases + 1
            where = f"{tenant.name} reported lost writes in the round from {seen.when(played['began'])}"
            if kinds.count("kill") < 2:
                breaches.append(f"{where}, which had only {kinds}")
            elif not any(played["began"] < at < played["ended"] for at in events):
                breaches.append(f"{where}, with no event")
    return Finding(len(seen.record.notes["round"]), breaches, f"{cases} were reported")


def _stranded_pods(failure: Note) -> set[str]:
    """Return the pods whose flows one failure, with no other, may leave with no path."""
    if failure["how"] not in CUTS:
        return {failure["node"].removeprefix("rack-")}.intersection(PODS)
    ways = [way for way in failure["ways"] if CONTROL not in way]
    cut_from = Counter(pod for way in set(map(frozenset, ways)) for pod in way)
    return (
        set(PODS)
        if failure["how"] == "halves"
        else {pod for pod, n in cut_from.items() if n == len(PODS) - 1}
    )


def _may_lack_a_path(seen: Evidence, tenant: Tenant, serials: np.ndarray) -> np.ndarray:
    """After two failures in one round, any flow may lack one, for as long as one of them lasts."""
    sent, lacks = seen.record.sent[serials], np.zeros(len(serials), bool)
    for played in seen.record.notes["round"]:
        failures = seen.failures_in(played)
        for failure in failures:
            pods = set(PODS) if len(failures) > 1 else _stranded_pods(failure)
            ends = [(a, *(port_of(b, n) for n in range(tenant.fan_out))) for a, b in FLOWS]
            flows = [flow for flow, ports in enumerate(ends) if pods.intersection(PODS[p - 1] for p in ports)]
            back = failure["until"] + (RETURN_S if failure["how"] == "kill" else WAKE_S)
            lacks |= (failure["at"] < sent["at"]) & (sent["at"] < back) & np.isin(sent["flow"], flows)
    return lacks


def a_failure_costs_a_second(seen: Evidence) -> Finding:
    """A packet is lost only if it was sent within 1 s of a failure, or has no path. Changes lose none."""
    breaches, cases = [], 0
    for tenant in TENANTS:
        missing = seen.missing(tenant)
        lost = missing[~seen.is_near_a_failure(tenant, missing) & ~_may_lack_a_path(seen, tenant, missing)]
        breaches += seen.bunches(
            seen.record.sent["at"][lost], f"packets of {tenant.name} were lost with a path"
        )
        cases += len(missing)
    return Finding(len(seen.record.sent), breaches, f"{cases} are missing")


def overtaken_only_at_failures(seen: Evidence) -> Finding:
    """Each packet that is counted as `overtaken` needs a missing one, sent lately within 1 s of a failure."""
    breaches, cases = [], 0
    for tenant in TENANTS:
        missing = seen.missing(tenant)
        times, used, counted = seen.record.sent["at"][missing[seen.is_near_a_failure(tenant, missing)]], 0, 0
        for reading in seen.record.notes["counts"]:
            rise = reading["drops"].get(tenant.name, {}).get("overtaken", 0) - counted
            first, last = np.searchsorted(times, [reading["began"] - COUNTED_WITHIN_S, reading["ended"]])
            used, counted = max(used, first) + rise, counted + rise
            if used > last:
                breaches.append(f"{tenant.name}: {used - last} too many by {seen.when(reading['ended'])}")
                used = last
        cases += counted
    return Finding(cases, breaches)


def drops_are_counted(seen: Evidence) -> Finding:
    """Only `switch_failure` may count more than is missing. A packet lost before it is copied counts once."""
    breaches, totals = [], Counter()
    for tenant in TENANTS:
        drops, missing = Counter(seen.record.notes["counts"][-1]["drops"][tenant.name]), seen.missing(tenant)
        is_untrue = drops.keys() - {"switch_failure", "overtaken", "no_path"}
        if is_untrue or not len(set(missing)) <= drops.total() <= len(missing) + drops["switch_failure"]:
            breaches.append(
                f"{tenant.name}: {len(set(missing))} to {len(missing)} are missing: {dict(drops)}"
            )
        totals += drops
    return Finding(totals.total(), breaches, f"counted {dict(totals)}")


def changes_keep_order_at_ports(seen: Evidence) -> Finding:
    """From a round's first failure until it is at rest, no order is promised at ports."""
    breaches, cases = [], 0
    for tenant in TENANTS:
        got = np.sort(seen.arrivals_of(tenant), order="serial")
        for played in seen.record.notes["round"]:
            if failures := seen.failures_in(played):
                sent_at = seen.record.sent["at"][got["serial"]]
                got = got[(got["at"] < min(f["at"] for f in failures)) | (played["ended"] < sent_at)]
        late = [np.zeros(0, int)]
        for own in (own for copies in _split(got, "copy") for own in _split(copies, "flow")):
            late.append(own["serial"][:-1][np.diff(own["at"]) < 0])
        times = seen.record.sent["at"][np.concatenate(late)]
        breaches += seen.bunches(times, f"packets of {tenant.name} were passed, with no failure")
        cases += len(got)
    return Finding(cases, breaches)


def all_comes_to_rest(seen: Evidence) -> Finding:
    """After each round's faults, edits go live, drains end, and every flow carries packets again."""
    notes = seen.record.notes
    breaches = [
        f"at {seen.when(played['ended'])}: {played['unrest']}"
        for played in notes["round"]
        if played["unrest"]
    ]
    breaches += [
        f"the drain from {seen.when(drain['at'])} did not end: {drain['seen']}"
        for drain in notes["drain"]
        if drain["seen"]["state"] == "draining"
    ]
    return Finding(len(notes["round"]), breaches, spread([p["ended"] - p["mended"] for p in notes["round"]]))


Check = Callable[[Evidence], Finding]
CHECKS: tuple[Check, ...] = (
    none_mangled,
    none_duplicated,
    no_count_twice,
    no_count_undone,
    registers_keep_order,
    lost_writes_take_two_crashes,
    a_failure_costs_a_second,
    overtaken_only_at_failures,
    drops_are_counted,
    changes_keep_order_at_ports,
    all_comes_to_rest,
)


def where_faults_fell(seen: Evidence) -> Counter[str]:
    """Count the faults by kind, and by what the leader had stored as each struck."""
    counts, machines = Counter[str](), seen.record.notes["setup"][0]["machines"]
    for fault in seen.record.notes["fault"]:
        own = ([g for g in fault["generations"] if g["deployment"] == tenant.name] for tenant in TENANTS)
        changing = [
            generation for generations in own if is_changing(generations) for generation in generations
        ]
        cut = {machine for way in fault.get("ways", ()) for machine in way}
        hit = [
            (role, members)
            for generation in changing
            for members in generation["registers"].values()
            for role in ("owner", "standby", "arbiter")
            if members[role] and (members[role] == fault.get("node") or machines[members[role]] in cut)
        ]
        counts.update({"faults", fault["how"], *(f"hit a changing register's {role}" for role, _ in hit)})
        counts["in a flip or a hand-over"] += bool(changing)
        counts["between a commit and the keepers' release"] += any(each["has_keepers"] for each in changing)
        counts["hit a member of a changing register"] += bool(hit)
        counts["hit one whose standby keeps only cells"] += any(each["keeps_only_cells"] for _, each in hit)
    return counts


def report(record: Record) -> tuple[str, bool]:
    """Return one verdict for each check, then the figures; and whether the run passed."""
    seen, notes = Evidence(record), record.notes
    flaws = [f"UNSOUND: {mishap['what']}" for mishap in notes["mishap"]]
    flaws += ["UNSOUND: the run did not finish"] * (not notes["end"])
    flaws += ["UNSOUND: the receiver dropped packets" for end in notes["end"] if end["overflowed"]]
    lines, passed = [str(notes["setup"][0]["settings"])], not flaws
    for check in CHECKS:
        finding = check(seen)
        lines += describe(check.__name__, finding)
        passed &= not finding.breaches
    lines += ["", *(f"{count:6}  {what}" for what, count in sorted(where_faults_fell(seen).items())), *flaws]
    return "\n".join(lines), passed
