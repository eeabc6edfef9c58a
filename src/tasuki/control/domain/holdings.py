"""What a controller must write to a node to make it match its config, and when. No I/O."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from tasuki.control.domain.messages import Configure, PackedRoutes
from tasuki.forwarding import Pipeline
from tasuki.forwarding.patches import patch_between, patched
from tasuki.wire.p4runtime.externs import BankKey, Change, Inventory, RestoreOrder

Routes = Mapping[int, PackedRoutes]

_ROUTINE_WITHIN_S = 0.5
"""Long enough for superseded routes to close, so that one write brings both the commit and the removal."""


@dataclass(slots=True)
class Wanted:
    """A node's latest config, with all its routes and commits. It is to be written at `due_s`."""

    config: Configure
    routes: Routes
    commits: Mapping[str, tuple[int, ...]]
    due_s: float

    @classmethod
    def after(cls, earlier: "Wanted | None", config: Configure, now_s: float) -> "Wanted":
        last = earlier or cls(config, {}, {}, now_s)
        due_s = min(last.due_s, now_s + _ROUTINE_WITHIN_S * config.can_wait)
        return cls(config, patched(last.routes, config.routes), patched(last.commits, config.commits), due_s)

    def begin_write(self) -> None:
        """A later config need not hurry for this one's sake any more."""
        self.due_s = math.inf


class Holdings:
    """What a node holds, as one session knows it. Nobody else can write while the session lasts."""

    def __init__(self, inventory: Inventory) -> None:
        self.prepared_banks: frozenset[BankKey] = frozenset()
        """The banks that the node has already prepared. The next write need not include their contents."""
        self._held = inventory
        self._commits_written: Mapping[str, tuple[int, ...]] = {}

    def accepts(self, config: Configure) -> bool:
        return config.boot == self._held.boot and config.revision >= self._held.revision

    def pipeline_to_load(self, config: Configure) -> Pipeline | None:
        pipeline = config.reprogram
        return pipeline if pipeline is not None and pipeline.number != self._held.pipeline else None

    def note_loaded(self, config: Configure, pipeline: Pipeline, unloaded: frozenset[int]) -> None:
        nothing: frozenset[Any] = frozenset()
        self._held = Inventory(config.boot, config.revision, pipeline.number, nothing, nothing, unloaded)
        self._commits_written = {}

    def banks_to_add(self, wanted: Wanted) -> frozenset[BankKey]:
        """Return the banks whose contents the next write must bring."""
        return self._banks_wanted(wanted) - self._held.banks - self.prepared_banks

    def cells_to_restore(self, wanted: Wanted) -> list[RestoreOrder]:
        """Return what must reach the node ahead of the `change`."""
        return [order for each in self._to_install(wanted).values() for order in each.saved_cells]

    def change(self, wanted: Wanted, contents: Mapping[str, bytes]) -> Change:
        """Return the one write that is needed. `contents` has each of `banks_to_add`, by its digest."""
        held, config, new = self._held, wanted.config, self._to_install(wanted)
        banks = self._banks_wanted(wanted)
        commits = patch_between(self._commits_written, wanted.commits)
        return Change(
            config.boot,
            config.revision,
            remove_generations=held.generations.difference(wanted.routes),
            remove_banks=held.banks - banks,
            add_banks={
                key: b"" if key in self.prepared_banks else contents[key.digest] for key in banks - held.banks
            },
            add_routes=tuple(each.encoded for each in new.values()),
            commits={name: numbers for name, numbers in commits.items() if numbers is not None},
            forget=config.forget,
            senders=config.senders,
            invited=config.invited,
            sweeps=config.sweeps,
            probes=config.probes,
            kept_registers=config.kept_registers,
            ports=config.ports,
            transfers=config.transfers,
            closed=config.closed,
            leaving=config.leaving,
            is_urgent=config.is_urgent,
        )

    def note_written(self, wanted: Wanted, change: Change) -> None:
        held = self._held
        generations = (held.generations - change.remove_generations).union(self._to_install(wanted))
        banks = (held.banks - change.remove_banks).union(change.add_banks)
        self._held = Inventory(change.boot, change.revision, held.pipeline, generations, banks)
        self._commits_written, self.prepared_banks = wanted.commits, frozenset()

    def _banks_wanted(self, wanted: Wanted) -> frozenset[BankKey]:
        staying = self._held.generations & wanted.routes.keys() if self._held.banks else ()
        return banks_of_all({**self._to_install(wanted), **{n: wanted.routes[n] for n in staying}})

    def _to_install(self, wanted: Wanted) -> Routes:
        """Leave out the committed generations whose start the node has missed."""
        lacking = (wanted.routes[number] for number in sorted(wanted.routes.keys() - self._held.generations))
        return {
            each.generation: each
            for each in lacking
            if each.generation not in wanted.commits.get(each.deployment, ())
            or each.generation in self._held.unloaded
        }


def banks_of_all(routes: Routes) -> frozenset[BankKey]:
    return frozenset(key for each in routes.values() for key in each.banks)
