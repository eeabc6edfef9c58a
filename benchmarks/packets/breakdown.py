"""Where a run's time goes: by kind of thread, by an edit's phase, and by a drain's switch."""

import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.main_job.summary import quantile
from tasuki.client import Client

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_LEAST_SHOWN_CORES = 0.05
_NODES = ("switch", "endpoint")
_NODES_THREADS = ("switch datapath", "endpoint datapath", "nodes' Python")


class Spent(NamedTuple):
    """One thread's seconds so far. The kernel's are mostly sending, receiving and waking."""

    kind: str
    computing_s: float
    kernel_s: float
    awaiting_a_core_s: float


class Sample(NamedTuple):
    at_s: float
    threads: Mapping[str, Spent]
    disk_s: float
    """How long any thread of the machine has waited for a disk."""
    stolen_s: float
    """How long the cores of a virtual machine have waited for its host's."""


def sample(roles: Mapping[int, str]) -> Sample:
    """Read the threads of these processes, and of their children, whose role is `role+`.

    The switches' loader is a child of their fork server.
    """
    if switch := next((pid for pid, role in roles.items() if role == "switch"), None):
        with suppress(OSError):
            fork_server = int(Path(f"/proc/{switch}/stat").read_text().rpartition(")")[2].split()[1])
            roles = {**roles, fork_server: "fork server"}
    threads = dict(thread for pid, role in roles.items() for thread in _threads(pid, role, roles))
    waited_us = Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")
    stolen_ticks = Path("/proc/stat").read_text().split()[8]
    return Sample(time.monotonic(), threads, int(waited_us) / 1e6, int(stolen_ticks) / _TICKS_PER_S)


def _threads(pid: int, role: str, known: Mapping[int, str]) -> Iterator[tuple[str, Spent]]:
    with suppress(OSError):  # The process has ended.
        for folder in Path(f"/proc/{pid}/task").iterdir():
            thread = folder.name
            name, _, rest = (folder / "stat").read_text().rpartition(")")
            user, kernel, reaped_user, reaped_kernel = map(int, rest.split()[11:15])
            kind = role
            if role in _NODES:
                kind = f"{role} datapath" if name.endswith("(datapath") else "nodes' Python"
            waited_s = int((folder / "schedstat").read_text().split()[1]) / 1e9
            yield thread, Spent(kind, user / _TICKS_PER_S, kernel / _TICKS_PER_S, waited_s)
            if thread == str(pid):
                children = role.removesuffix("+") + "+"
                yield f"{pid}+", Spent(children, reaped_user / _TICKS_PER_S, reaped_kernel / _TICKS_PER_S, 0)
                for child in set(map(int, (folder / "children").read_text().split())) - known.keys():
                    yield from _threads(child, children, known)


def describe_threads(title: str, before: Sample, after: Sample) -> str:
    """For each kind of thread: the cores that computed, those in the kernel, and the threads awaiting one."""
    window_s, sums = after.at_s - before.at_s, defaultdict[str, Counter[int]](Counter)
    busiest: list[tuple[float, float, str]] = []
    for thread, (kind, *now_s) in after.threads.items():
        _, *then_s = before.threads.get(thread, (kind, 0, 0, 0))
        for column, (now, then) in enumerate(zip(now_s, then_s, strict=True)):
            sums[kind][column] += (now - then) / window_s
        busiest.append(
            ((sum(now_s[:2]) - sum(then_s[:2])) / window_s, (now_s[2] - then_s[2]) / window_s, kind)
        )
    shown = [
        f"{kind} {cores[0]:.1f}/{cores[1]:.1f}/{cores[2]:.1f}"
        for kind, cores in sorted(sums.items())
        if cores.total() >= _LEAST_SHOWN_CORES
    ]
    hottest = sorted((each for each in busiest if each[2] in _NODES_THREADS), reverse=True)[:3]
    top = "busiest " + " ".join(f"{ran:.2f}+{queued:.2f}" for ran, queued, _ in hottest)
    disk, stolen = (after.disk_s - before.disk_s) / window_s, (after.stolen_s - before.stolen_s) / window_s
    return f"{title}, user/kernel/queued: {', '.join(shown)}; disk {disk:.0%}, stolen {stolen:.1f}; {top}"


def describe_phases(client: Client, deployments: Iterable[str]) -> Iterator[str]:
    """The phases of the edits that reprogrammed a switch, as the leader recorded them."""
    edits = []
    for name in deployments:
        loaded = {each.version for each in client.rollouts(name) if each.version > 1 and each.waves}
        edits += (each.phases_s for each in client.versions(name) if each.number in loaded and each.live_s)
    if edits:
        spreads = (f"{phase} {_spread([1000 * edit[phase] for edit in edits], 0)}" for phase in edits[0])
        yield f"{len(edits)} edits of tables, ms p50/p90/last: {', '.join(spreads)}"


def describe_slow_path(client: Client) -> str:
    """What has gone through the nodes' Python since they started, and the generations that were laid."""
    counts = (
        f"{''.join(sample.labels.values()) or sample.name.removeprefix('tasuki_')} {sample.value:,.0f}"
        for family in text_string_to_metric_families(client.metrics())
        if family.name.startswith(("tasuki_slow_path", "tasuki_generations"))
        for sample in family.samples
        if sample.value and not sample.name.endswith("_created")
    )
    return f"through Python, and generations: {', '.join(counts)}"


def describe_departures(left_s: Sequence[float]) -> str:
    return f"s p50/p90/last {_spread(left_s, 1)}" if left_s else "none left"


def _spread(values: Sequence[float], digits: int) -> str:
    return "/".join(f"{quantile(values, share):.{digits}f}" for share in (0.5, 0.9, 1))
