"""Aims a fault at one step of a detour, which a deployment takes while a switch is out by plan."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from benchmarks.registers.stages import Stages

from .cluster import Processes
from .record import Note, Recorder

STEPS = ("ordered", "granted", "out", "returning")
AIM_FOR_S = 8
_OUT_FOR_S = 1

Aim = Callable[[Note, str], bool]
"""Says whether a generation's detour round a switch is one to aim at."""


@contextlib.contextmanager
def following(processes: Processes, recorder: Recorder) -> Iterator[Stages]:
    stages, stop = Stages(processes.state, recorder), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        follower = pool.submit(stages.follow, stop)
        try:
            stages.has_caught_up.wait(AIM_FOR_S)
            yield stages
        finally:
            stop.set()
        follower.result()


def await_step(stages: Stages, step: str, rng: random.Random, is_wanted: Aim) -> tuple[Note, str] | None:
    """Return a generation that has just taken this step, and the switch that it does without."""

    def newest() -> dict[str, Note]:
        return {each["deployment"]: each for each in sorted(stages.generations, key=itemgetter("number"))}

    def absences() -> dict[tuple[str, str], bool]:
        """Says of each switch that a deployment goes round whether the routes through it have closed."""
        return {
            (generation["deployment"], switch): len(stages.of(generation["deployment"])) == 1
            for generation in newest().values()
            for switch in generation["missing"]
            if is_wanted(generation, switch)
        }

    deadline = time.time() + AIM_FOR_S
    with stages.changed:
        after = absences()
        while stages.changed.wait(max(0, deadline - time.time())):
            before, after = after, absences()
            if step == "ordered":
                found = after.keys() - before.keys()
            elif step == "returning":
                found = before.keys() - after.keys()
            else:
                found = {key for key, is_granted in after.items() if is_granted and not before.get(key)}
            detours = newest()
            if found := sorted(key for key in found if key[0] in detours):
                break
        else:
            return None
    time.sleep(rng.uniform(0, _OUT_FOR_S) if step == "out" else 0)
    name, switch = rng.choice(found)
    return detours[name], switch


def members_of(generation: Note) -> set[str]:
    registers = generation["registers"].values()
    return {each[role] for each in registers for role in ("owner", "standby", "arbiter") if each[role]}


def has_registers(generation: Note, _switch: str) -> bool:
    return bool(members_of(generation))


def loaders(processes: Processes) -> list[int]:
    """Return the loader and its workers. The loader and the switches have one parent."""
    for each in processes.listed():
        with contextlib.suppress(OSError):
            if each["role"] == "switch" and each.get("running", True):
                parent = int(_read(each["pid"], "stat").rpartition(")")[2].split()[1])
                found = [pid for pid in _children(parent) if _read(pid, "comm") == "~loader\n"]
                return found + [worker for pid in found for worker in _children(pid)]
    return []


def proxies(processes: Processes, orchestrator: str) -> list[int]:
    with contextlib.suppress(OSError):
        [pid] = (each["pid"] for each in processes.listed() if each["name"] == orchestrator)
        return [child for child in _children(pid) if "tasuki.store.proxy" in _read(child, "cmdline")]
    return []


def _read(pid: int, file: str) -> str:
    return Path(f"/proc/{pid}/{file}").read_text()


def _children(pid: int) -> list[int]:
    return [int(child) for child in _read(pid, f"task/{pid}/children").split()]


def strike(pids: list[int], how: str, hold_s: float) -> None:
    """Kill or pause processes that the cluster itself must replace. Their ids may be used again meanwhile."""
    handles = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            handles.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(handles[-1], signal.SIGSTOP if how == "pause" else signal.SIGKILL)
    time.sleep(hold_s)
    for handle in handles:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(handle, signal.SIGCONT)
        os.close(handle)
