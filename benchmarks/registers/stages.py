"""Follows the leader's store, to aim faults and to say where they fell. No verdict rests on it."""

import asyncio
import contextlib
import threading
import time
from pathlib import Path

import msgspec

from benchmarks.promises.record import Note, Recorder
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import StateFolder
from tasuki.control.persistence.ledger import load_state
from tasuki.errors import UnavailableError
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.store import ledger, open_store, records
from tasuki.store.backends.interface import KeyRange

POLL_S = 0.02


class Stages:
    def __init__(self, state: Path, recorder: Recorder) -> None:
        self._state, self._recorder = StateFolder(state), recorder
        self._stored = ledger.ReplayedLedger()
        self.generations: list[Note] = []
        """The generations that are not closed, the oldest first."""
        self.changed = threading.Condition()
        self.has_caught_up = threading.Event()

    def follow(self, stop: threading.Event) -> None:
        asyncio.run(self._follow(stop))

    async def _follow(self, stop: threading.Event) -> None:
        unread = KeyRange.under(ledger.PREFIX)
        async with open_store(Blueprint.read(self._state.blueprint_file).store_url(self._state)) as store:
            while not stop.is_set():
                await asyncio.sleep(POLL_S)
                with contextlib.suppress(UnavailableError):
                    for name, packed in records.assemble(await store.scan(unread)).items():
                        self._apply(
                            msgspec.msgpack.decode(records.decompress(packed)), name.endswith(".whole")
                        )
                        unread = KeyRange(records.keys_of(name).end, unread.end)
                    if not self.has_caught_up.is_set():
                        self._note_generations()
                        self.has_caught_up.set()

    def of(self, deployment: str) -> list[Note]:
        return [each for each in self.generations if each["deployment"] == deployment]

    def _apply(self, changes: ledger.Changes, is_whole: bool) -> None:
        changes = {key: value for key, value in changes.items() if key.startswith("generations/")}
        if is_whole:
            self._stored = ledger.ReplayedLedger()
        if not changes:
            return
        self._stored.apply(changes)
        if self.has_caught_up.is_set():
            self._note_generations()

    def _note_generations(self) -> None:
        stored = load_state(self._stored.values).generations.values()
        generations = [_describe(each) for each in stored if each.stage is not Stage.CLOSED]
        if generations != self.generations:
            with self.changed:
                self.generations = generations
                self.changed.notify_all()
            self._recorder.note("generations", at=time.time(), open=generations)


def _describe(generation: Generation) -> Note:
    routing = generation.routing
    return {
        "number": generation.number,
        "deployment": generation.deployment.partition("@")[0],
        "stage": generation.stage.value,
        "has_keepers": any(generation.keepers.values()),
        "registers": {
            register: {
                "owner": holders[0],
                "standby": holders[1] if len(holders) > 1 else None,
                "arbiter": routing.arbiters.get(register),
                "keeps_only_cells": register in routing.cells_only,
            }
            for register, holders in routing.holders.items()
        },
        "carrying": sorted(routing.carrying),
        "missing": sorted(generation.missing),
    }


def is_changing(generations: list[Note]) -> bool:
    """Say whether one deployment's generations are in a flip or a hand-over."""
    return len(generations) > 1 or any(each["has_keepers"] for each in generations)
