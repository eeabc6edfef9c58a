"""What a controller must write to a node to make it match its config, and when. No I/O.

A node takes one write at a time, and a large bank takes seconds. So such a bank is *prepared* beside the
writes, and the new routes that need it are left out of them until then. To the leader the node is only slow
to install those routes. That holds unless they have cells: the leader takes a node that is past a
generation's revision, and lacks its cells, to have lost them.
"""

import math
from collections.abc import Mapping, Set
from dataclasses import dataclass
from typing import Any

from tasuki.control.domain.messages import Configure, PackedRoutes
from tasuki.forwarding import Pipeline
from tasuki.forwarding.patches import patch_between, patched
from tasuki.wire.p4runtime.externs import BankKey, Inventory, NodeChange, RestoreOrder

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


@dataclass(slots=True)
class Preparation:
    """The banks that a node has been asked to prepare for one pipeline, by what has come of that.

    A write need not bring the contents of a bank that is `ready`. A bank that has `failed` goes into a write
    as it is, so that the node says what is wrong with it.
    """

    pipeline: int
    under_way: frozenset[BankKey] = frozenset()
    ready: frozenset[BankKey] = frozenset()
    failed: frozenset[BankKey] = frozenset()

    def end(self, keys: frozenset[BankKey], *, are_ready: bool) -> None:
        """Call this only between two writes. A bank that a write has brought meanwhile is passed over."""
        keys &= self.under_way
        self.under_way -= keys
        if are_ready:
            self.ready |= keys
        else:
            self.failed |= keys


class NodeHoldings:
    """What a node holds, as one session knows it. Nobody else can write while the session lasts."""

    def __init__(self, inventory: Inventory) -> None:
        self.preparation = Preparation(inventory.pipeline)
        self._held = inventory
        self._commits_written: Mapping[str, tuple[int, ...]] = {}

    def accepts(self, config: Configure) -> bool:
        return config.boot == self._held.boot and config.revision >= self._held.revision

    def pipeline_to_load(self, config: Configure) -> Pipeline | None:
        pipeline = config.reprogram
        return pipeline if pipeline is not None and pipeline.number != self._held.pipeline else None

    def note_loading(self, pipeline: Pipeline) -> None:
        self.preparation = Preparation(pipeline.number)

    def note_loaded(self, config: Configure, pipeline: Pipeline, unloaded: frozenset[int]) -> None:
        nothing: frozenset[Any] = frozenset()
        self._held = Inventory(config.boot, config.revision, pipeline.number, nothing, nothing, unloaded)
        self._commits_written = {}

    def banks_to_add(self, wanted: Wanted) -> frozenset[BankKey]:
        """Return the banks whose contents the next write must bring."""
        return self._banks_wanted(wanted) - self._held.banks - self.preparation.ready

    def begin_preparing(self, wanted: Wanted, large: Set[BankKey]) -> frozenset[BankKey]:
        """Choose those of some large banks for which no write is to wait, and take them as asked for."""
        urgent = banks_of_all({n: each for n, each in wanted.routes.items() if not _may_wait(wanted, each)})
        chosen = frozenset(large - urgent - self.preparation.failed)
        self.preparation.under_way |= chosen
        return chosen

    def cells_to_restore(self, wanted: Wanted) -> list[RestoreOrder]:
        """Return what must reach the node ahead of the `change`."""
        return [order for each in self._to_install(wanted).values() for order in each.saved_cells]

    def change(self, wanted: Wanted, contents: Mapping[str, bytes]) -> NodeChange:
        """Return the one write that is needed. `contents` has each of `banks_to_add`, by its digest."""
        held, config, new = self._held, wanted.config, self._to_install(wanted)
        banks = self._banks_wanted(wanted)
        ready = self.preparation.ready
        commits = patch_between(self._commits_written, wanted.commits)
        return NodeChange(
            config.boot,
            config.revision,
            remove_generations=held.generations.difference(wanted.routes),
            remove_banks=(held.banks - banks) | (ready - banks_of_all(wanted.routes)),
            add_banks={key: b"" if key in ready else contents[key.digest] for key in banks - held.banks},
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

    def note_written(self, wanted: Wanted, change: NodeChange) -> None:
        held = self._held
        generations = (held.generations - change.remove_generations).union(self._to_install(wanted))
        banks = (held.banks - change.remove_banks).union(change.add_banks)
        self._held = Inventory(change.boot, change.revision, held.pipeline, generations, banks)
        self._commits_written = wanted.commits
        self.preparation.under_way -= frozenset(change.add_banks)
        self.preparation.ready -= change.remove_banks.union(change.add_banks)

    def _banks_wanted(self, wanted: Wanted) -> frozenset[BankKey]:
        staying = self._held.generations & wanted.routes.keys() if self._held.banks else ()
        return banks_of_all({**self._to_install(wanted), **{n: wanted.routes[n] for n in staying}})

    def _to_install(self, wanted: Wanted) -> Routes:
        """Leave out the committed generations whose start the node has missed, and those awaiting a bank."""
        lacking = (wanted.routes[number] for number in sorted(wanted.routes.keys() - self._held.generations))
        return {
            each.generation: each
            for each in lacking
            if (not _is_committed(wanted, each) or each.generation in self._held.unloaded)
            and (each.banks.isdisjoint(self.preparation.under_way) or not _may_wait(wanted, each))
        }


def _is_committed(wanted: Wanted, routes: PackedRoutes) -> bool:
    return routes.generation in wanted.commits.get(routes.deployment, ())


def _may_wait(wanted: Wanted, routes: PackedRoutes) -> bool:
    return not (
        routes.has_cells or _is_committed(wanted, routes) or routes.generation in wanted.config.invited
    )


def banks_of_all(routes: Routes) -> frozenset[BankKey]:
    return frozenset(key for each in routes.values() for key in each.banks)
