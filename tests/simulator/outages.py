"""A world of `registers.py` in which nodes keep their disks.

A killed process is no death to the judge, so no number of them, all at one instant included, may cost a shown
write, even of a register with one copy. Nor may a loss of power, unless the disk had stalled and that is
reported. Restores of the present version come amid the failures, and may cost none either.
"""

from collections.abc import Callable
from functools import partial

from tasuki.control.persistence import ledger
from tasuki.rollout.operations import restoring
from tests.simulator.failures import Failure
from tests.simulator.promises import NO_DROPS, expect
from tests.simulator.registers import RegisterWorld
from tests.simulator.world import World

SYNCS, CHECKPOINTS = 0.3, 0.02
"""Each disk's chances in a tick."""


class OutageWorld(RegisterWorld):
    """One seed in three has losses of power, and another has restores."""

    def __init__(self, seed: int, log: Callable[[str], None] | None = None) -> None:
        self._loses_power, self._has_restores = seed % 3 == 1, seed % 3 == 2
        self._may_report_losses = self._loses_power
        super().__init__(seed, log)
        draw = self.failures.draw
        self.failures.draw = lambda: self._draw_outage() if self.rng.random() < 0.6 else draw()

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        return cls(seed, log)

    def run(self) -> None:
        super().run()
        for name, totals in self.stored.totals.items():
            is_true = self._may_report_losses or not totals.register_losses
            expect(is_true, NO_DROPS, f"{name} reports a loss that was none")

    def _draw_outage(self) -> Failure:
        nodes, running = sorted(self.fabric.neighbours), self.wiring.processes
        members = [name for name in nodes if name in running and running[name].machine.holdings()]
        chosen = self.rng.choice([nodes, members, self.rng.sample(members, min(2, len(members)))])
        return Failure("kill", "any side", frozenset(chosen or nodes))

    def tick(self, act: Callable[[], None]) -> None:
        for process in self.wiring.processes.values():
            process.disk.is_slow = True
            if not process.paused and self.rng.random() < SYNCS:
                process.stirred |= bool(process.disk.callbacks)
                process.disk.sync()
            if not process.paused and self.rng.random() < CHECKPOINTS and process.machine.holdings():
                process.disk.compact(process.machine.freeze()())
                process.stirred = True
        super().tick(act)

    def kill(self, name: str) -> None:
        process, histories = self.wiring.processes[name], self.promises.histories
        disk, loses_power = process.disk, self._loses_power and self.rng.random() < 0.8
        super().kill(name)
        if loses_power and disk.is_passed_over:
            histories.deaths[-1].has_lost_power = True
        else:
            histories.deaths[-1].held.clear()
        if loses_power:
            disk = disk.cut_at(self.rng.randint(disk.synced, len(disk.records)))
        self.wiring.disks[name] = disk

    def _give_up_holders(self) -> None:
        self._may_report_losses = True
        super()._give_up_holders()

    def _strike(self) -> None:
        super()._strike()
        if self._has_restores and self.rng.random() < 0.5:
            self.after(self.rng.uniform(0, 4), partial(self._restore, self.store.values))

    def _restore(self, backup: dict[str, bytes]) -> None:
        """Restores a backup from a while ago, unless that would give up something that was acknowledged."""
        saved, latest = ledger.load_state(backup), ledger.load_state(self.store.values)
        intents = [
            {n: (d.version, d.paused) for n, d in each.deployments.items()} for each in (saved, latest)
        ]
        if intents[0] != intents[1] or any(each.paused for each in saved.deployments.values()):
            return
        self.note("! the store is restored")
        self._depose()
        self.note_failure()
        self.promises.was_restored = True
        state = restoring.restored(
            saved, self.fabric, after_serial=latest.serial, now_s=self.now_s, latest=latest
        )
        self.store.epoch += 1
        self.store.commit(self.store.epoch, ledger.changes(latest, state))
        for name in state.deployments:  # Each version has to be found live again.
            self.promises.reachable.pop(name, None)
        self.check_stored(state)
