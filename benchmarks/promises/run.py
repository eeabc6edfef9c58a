"""One run: deploy the workload, keep clients and traffic going through the phases, and let it all settle."""

import contextlib
import os
import random
import socket
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

from benchmarks.writes import probe

from . import backups, overload, sharded, traffic
from .clients import Writer, admit_tenant, trespass, write_entries
from .cluster import PATIENCE_S, Api, Processes
from .controller import Controllers
from .errands import METERED, STEERED, Errands
from .faults import PHASES, Saboteur
from .ledger import LEDGER, Ledger, race_deletions
from .observer import Observer
from .poller import Poller, polling
from .probes import WRITTEN, depth_of, probe_streams
from .record import Note, Recorder
from .workload import TENANT, Stream, read_json, read_streams

Job = Callable[[threading.Event], None]
QUIET_S = 7  # Longer than counts may lag.
LONGEST_PHASE_S = 90


@dataclass(frozen=True)
class Settings:
    workload: Path
    seed: int
    minutes: float
    phases: list[str]
    pps: int
    gap_s: float
    listen: str
    commit: str
    is_large: bool


@dataclass(frozen=True)
class Run:
    settings: Settings
    api: Api
    recorder: Recorder
    processes: Processes | None  # None when the faults come from elsewhere.

    @cached_property
    def _fabric(self) -> Note:
        return read_json(self.recorder.folder / "fabric.json")

    def play(self) -> None:
        probes = probe_streams(self._fabric)
        if self.settings.is_large:
            probes.append(sharded.stream(self._fabric))
        streams = read_streams(self.settings.workload, probes)
        folder = self.recorder.folder
        self._note_setup(streams)
        names = [stream.name for stream in streams]
        observer = Observer(self.api, self.recorder, names, self._rng("observer"))
        poller = Poller(self.api, self.recorder, names)
        receiver = traffic.open_receiver(self.settings.listen)
        writers = self._writers(streams, "{}:{}".format(*receiver.getsockname()))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(Writer.edit, writers))
        ledger = Ledger(self.api, self.recorder, self._fabric, self.settings.listen, self._rng("ledger"))
        ledger.open()
        errands = Errands(self.api, self.recorder, self._fabric, self.settings.listen, self._rng("errands"))
        errands.open()
        if not self._settle(poller):
            raise TimeoutError("the first versions did not go live")
        vxlan = {row["name"]: row["vxlan"] for row in self.api.get("/v1/endpoints")}
        flows = traffic.flows_of(streams, vxlan)
        with (
            traffic.receiving(receiver, streams, folder),
            polling(self.api, self.recorder, [*names, METERED, STEERED, LEDGER]),
            self._jobs(self._watches(observer)),
        ):
            with traffic.sending(streams, flows, self.settings.pps, self.settings.seed, folder):
                with self._jobs([*self._clients(writers), ledger.work, *errands.jobs()]):
                    self._phases()
                self._settle(poller)
                time.sleep(3)
            time.sleep(QUIET_S)
            poller.statuses()
            drops, overflowed = self.api.get("/v1/drops"), traffic.overflowed(receiver)
        observer.events()
        with receiver:
            self._restore(receiver, streams, flows)
        self.recorder.note("end", at=time.time(), drops=drops, overflowed=overflowed)

    def _restore(self, receiver: socket.socket, streams: list[Stream], flows: list[traffic.Flow]) -> None:
        """It comes after every other reading, since it takes acknowledged changes back."""
        if self.processes and (restored := backups.restore(self.api, self.recorder, self.processes.state)):
            tried = [flow[:2] for flow in flows]
            arrivals = backups.try_flows(receiver, streams, flows)
            self.recorder.note("restore", tried=tried, arrivals=arrivals, **restored)

    def _note_setup(self, streams: list[Stream]) -> None:
        self.recorder.note(
            "setup",
            at=time.time(),
            settings=vars(self.settings) | {"workload": self.settings.workload.name},
            fabric=self._fabric,
            streams=[stream.describe() for stream in streams],
        )

    def _rng(self, purpose: str) -> random.Random:
        return random.Random(f"{self.settings.seed} {purpose}")

    def _writers(self, streams: list[Stream], deliver_to: str) -> list[Writer]:
        token = admit_tenant(self.api)
        kinds = {sharded.SHARDED: partial(sharded.ShardedWriter, fabric=self._fabric)}
        return [
            kinds.get(s.name, Writer)(
                self.api, self.recorder, s, deliver_to, self._rng(s.name), token * s.name.startswith(TENANT)
            )
            for s in streams
        ]

    def _clients(self, writers: list[Writer]) -> list[Job]:
        *others, pulse, scratch = writers
        backing_up = []
        if self.processes:
            backing_up = [partial(every, 25, partial(backups.back_up, self.recorder, self.processes.state))]
        return [
            *backing_up,
            *(partial(writer.work, self.settings.gap_s * len(others)) for writer in others),
            pulse.pulse,
            partial(scratch.work, 4),
            partial(trespass, scratch, others[0].stream),
            *self._entry_writers(),
            Controllers(self.api, self.recorder, depth_of(self._fabric)).work,
            partial(race_deletions, self.api, self.recorder, self._fabric, self._rng("races")),
        ]

    def _entry_writers(self) -> Iterator[Job]:
        write, depth = partial(write_entries, self.api, self.recorder), depth_of(self._fabric)
        yield partial(write, WRITTEN, partial(probe.steps, depth))
        if self.settings.is_large:
            rows_for, others = partial(sharded.written_rows, depth), sharded.unwritten_rows(self._fabric)
            yield partial(write, sharded.SHARDED, rows_for, gap_s=sharded.WRITE_EVERY_S, other_rows=others)

    def _watches(self, observer: Observer) -> list[Job]:
        periods_s = {observer.events: 2, observer.switches: 3, observer.capture: 2, observer.arrays: 1}
        if self.processes:
            periods_s[partial(observer.footprint, self.processes)] = 20
        return [partial(every, period_s, read) for read, period_s in periods_s.items()]

    def _phases(self) -> None:
        """The phases share the time, in as many rounds as it takes to keep each of them short."""
        phases, total_s = self.settings.phases, self.settings.minutes * 60
        rounds = max(1, round(total_s / len(phases) / LONGEST_PHASE_S))
        claimed, claiming = set(), threading.Lock()
        for turn, phase in enumerate(phases * rounds):
            if (self.recorder.folder / "stop").exists():
                return
            print(f"{time.strftime('%X')} {phase}, at a load of {os.getloadavg()[0]:.0f}", flush=True)
            self.recorder.note("phase", name=phase, at=time.time(), load=os.getloadavg()[0])
            lanes = []
            for lane in PHASES[phase] if self.processes else ():
                rng = self._rng(f"{turn} {lane}")
                saboteur = Saboteur(self.api, self.processes, self.recorder, rng, claimed, claiming)
                lanes.append(partial(saboteur.run, lane))
            with self._stage(phase) as more, self._jobs(lanes + more):
                deadline = time.time() + total_s / len(phases) / rounds
                while time.time() < deadline and not (self.recorder.folder / "stop").exists():
                    time.sleep(0.2)

    def _stage(self, phase: str) -> contextlib.AbstractContextManager[list[Job]]:
        """What a phase needs beside its faults."""
        if phase == "overload":
            return overload.staged(self.api, self.recorder, self.settings.listen)
        return contextlib.nullcontext([])

    def _settle(self, poller: Poller) -> bool:
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline:
            rows = poller.statuses()
            if rows and all(row["live_version"] == row["version"] for row in rows.values()):
                return True
            time.sleep(0.5)
        return False

    def _jobs(self, jobs: list[Job]) -> contextlib.AbstractContextManager[None]:
        return in_threads(jobs, self.recorder)


@contextlib.contextmanager
def in_threads(jobs: list[Job], recorder: Recorder) -> Iterator[None]:
    """A job that breaks is noted, and fails the run: the record would look calmer than it should."""
    stop = threading.Event()

    def guarded(job: Job) -> None:
        try:
            job(stop)
        except Exception:
            traceback.print_exc()
            recorder.note("mishap", at=time.time(), what=traceback.format_exc(limit=-1))

    threads = [threading.Thread(target=guarded, args=(job,), daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
    for thread in threads:
        thread.join()


def every(period_s: float, read: Callable[[], object], stop: threading.Event) -> None:
    while not stop.wait(period_s):
        read()
