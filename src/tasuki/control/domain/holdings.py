"""What a controller must write to a node to make it match its config. No I/O."""

from collections.abc import Mapping

from tasuki.control.domain.messages import Configure, PackedRoutes
from tasuki.forwarding import Pipeline
from tasuki.wire.p4runtime.externs import BankKey, Change, Inventory, RestoreOrder

Routes = Mapping[int, PackedRoutes]


def routes_of(config: Configure, earlier: Routes) -> Routes:
    """Return all of a config's routes. Those that were in the last one are given by generation alone."""
    routes = (earlier[each] if isinstance(each, int) else each for each in config.routes)
    return {each.generation: each for each in routes}


class Holdings:
    """What a node holds, as one session knows it. Nobody else can write while the session lasts."""

    def __init__(self, inventory: Inventory) -> None:
        self._held = inventory
        self._commits_written: Mapping[str, tuple[int, ...]] = {}

    def accepts(self, config: Configure) -> bool:
        return config.boot == self._held.boot and config.revision >= self._held.revision

    def pipeline_to_load(self, config: Configure) -> Pipeline | None:
        pipeline = config.reprogram
        return pipeline if pipeline is not None and pipeline.number != self._held.pipeline else None

    def note_loaded(self, config: Configure, pipeline: Pipeline) -> None:
        self._held = Inventory(config.boot, config.revision, pipeline.number, frozenset(), frozenset())
        self._commits_written = {}

    def banks_to_add(self, config: Configure, routes: Routes) -> frozenset[BankKey]:
        return _banks(self._installable(config, routes)) - self._held.banks

    def cells_to_restore(self, config: Configure, routes: Routes) -> list[RestoreOrder]:
        """Return what must reach the node ahead of the `change`."""
        wanted = self._installable(config, routes)
        return [
            order
            for new in sorted(wanted.keys() - self._held.generations)
            for order in wanted[new].saved_cells
        ]

    def change(self, config: Configure, routes: Routes, contents: Mapping[str, bytes]) -> Change:
        """Return the one write that is needed. `contents` has each of `banks_to_add`, by its digest."""
        held, wanted = self._held, self._installable(config, routes)
        banks = _banks(wanted)
        commits = {
            name: new for name, new in config.commits.items() if new != self._commits_written.get(name)
        }
        return Change(
            config.boot,
            config.revision,
            remove_generations=held.generations.difference(wanted),
            remove_banks=held.banks - banks,
            add_banks={key: contents[key.digest] for key in banks - held.banks},
            add_routes=tuple(wanted[new].encoded for new in sorted(wanted.keys() - held.generations)),
            commits=commits,
            forget=config.forget,
            senders=config.senders,
            invited=config.invited,
            sweeps=config.sweeps,
            probes=config.probes,
            kept_registers=config.kept_registers,
            ports=config.ports,
        )

    def note_written(self, config: Configure, routes: Routes) -> None:
        wanted = self._installable(config, routes)
        self._held = Inventory(
            config.boot, config.revision, self._held.pipeline, frozenset(wanted), _banks(wanted)
        )
        self._commits_written = config.commits

    def _installable(self, config: Configure, routes: Routes) -> Routes:
        """Leave out the committed generations that the node lacks: it has missed their start."""
        installable = {}
        for number, each in routes.items():
            if number in self._held.generations or number not in config.commits.get(each.deployment, ()):
                installable[number] = each
        return installable


def _banks(routes: Routes) -> frozenset[BankKey]:
    return frozenset(key for each in routes.values() for key in each.banks)
