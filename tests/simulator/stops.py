"""A world in which the operator also stops, starts and restores the cluster, amid everything else.

A stop must lose no packet and no register write, and every deployment must come back. A restore of a running
cluster may lose packets and registers, as a failure may. It must count the lost packets, and report the lost
registers.
"""

from functools import partial

from tasuki.control.persistence import ledger
from tasuki.errors import UnavailableError
from tasuki.rollout import State, Totals, reconciler
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.operations import restoring, stopping
from tests.simulator.control import Leader
from tests.simulator.promises import ALL_OR_NOTHING, NO_DROPS, expect
from tests.simulator.world import World

STOPS, RESTORES = 0.03, 0.02
"""The chances of a stop and of a restore in each tick. One seed in three has restores."""


class StoppingWorld(World):
    def __init__(self, seed: int, *args, **options) -> None:
        self._has_restores = seed % 3 == 0
        self._is_stopping = self._has_missed_nodes = self._has_restarted = False
        self._starting: set[str] = set()
        self._stopped: set[str] = set()
        self._served: dict[str, int] = {}
        super().__init__(seed, *args, **options)

    def storm(self) -> None:
        super().storm()
        if not self._is_stopping and self.rng.random() < STOPS:
            self._is_stopping = True
            self.after(0.3, self._stop)  # Hosts have fallen silent, and their last packets are in flight.
        if self._has_restores and self.rng.random() < RESTORES:
            self._restore()

    def send_packets(self) -> None:
        """Hosts send nothing to a deployment that is not shown as serving."""
        live = self.promises.live
        self.promises.live = (
            {} if self._is_stopping else {n: v for n, v in live.items() if n not in self._starting}
        )
        super().send_packets()
        self.promises.live = live

    def check_stored(self, state: State) -> None:
        """Only a flip changes the version that serves, and no two deployments have a VNI."""
        super().check_stored(state)
        self._starting = {name for name, each in state.deployments.items() if each.is_interrupted}
        for name, deployment in state.deployments.items():
            serving = state.release(deployment.serving)
            version = serving.version if serving else 0
            is_kept = deployment.target is None or version >= self._served.get(name, 0)
            expect(is_kept, ALL_OR_NOTHING, f"{name} has forgotten what served")
            self._served[name] = version
            if deployment.run_state is RunState.STOPPED and name not in self._stopped:
                self._check_stopped(state, name)
            has_gaps = state.totals.get(name, Totals()).count_gaps
            expect(
                self.endpoints_died or self._has_restarted or not has_gaps, NO_DROPS, f"{name}: a false gap"
            )
        self._stopped = {
            name for name, each in state.deployments.items() if each.run_state is RunState.STOPPED
        }

    def _check_stopped(self, state: State, name: str) -> None:
        """Look into the nodes themselves. Only one that has failed may still have a packet."""
        numbers = {generation.number for generation in state.generations_of(name)}
        for node, process in self.wiring.processes.items():
            has_failed = node in self.promises.taken_for_dead or process.paused or node in self.out_of_reach
            progress = process.machine.progress()
            is_empty = not any(progress[number].buffered for number in numbers & progress.keys())
            expect(is_empty or has_failed, NO_DROPS, f"{name} is called stopped with packets on {node}")

    def _stop(self) -> None:
        """Ask each leader in turn, until one answers."""
        leader, answers = self.leader, []
        if leader:
            self.note("! the operator asks for a stop")
            leader.ask(reconciler.Stop("operator"), answers.append)
        self.after(0.1, partial(self._await_stop, leader, answers))

    def _await_stop(self, asked: Leader | None, answers: list[object]) -> None:
        if answers and not isinstance(answers[0], Exception):
            # To restart a node that the stop could not hear is to crash it.
            self._has_missed_nodes = bool(answers[0] or asked.situation(self.now_s).observed.down)
            self.after(self.rng.uniform(0, 2), self.rng.choice([self._start, self._restart_all]))
        elif answers and not isinstance(answers[0], UnavailableError):
            raise answers[0]
        elif answers or asked is None or asked is not self.leader:
            self._stop()
        else:
            self.after(0.1, partial(self._await_stop, asked, answers))

    def _restart_all(self) -> None:
        self.note("! every node restarts")
        self._has_restarted = True
        if self._has_missed_nodes:
            self.nodes_failed = self.endpoints_died = True
        if self._has_missed_nodes or not self.stored.stop:  # A restore may have started the cluster again.
            self.promises.crashed.update(self.wiring.processes)
            self.promises.killed.update(self.wiring.processes)
        for name in list(self.wiring.processes):
            if self._has_missed_nodes:
                self.give_up(name)
            self.wiring.kill(name)
            self.wiring.start(name)
        self.after(5, self._start)

    def _start(self) -> None:
        if self.leader and not self.leader.state.stop:
            self._is_stopping = False
            return
        self.after(0.2, self._start)
        if self.leader:
            self.change(stopping.resume, "operator")

    def _restore(self) -> None:
        """Replace the store with a backup of this very moment, so that nothing acknowledged is given up."""
        self.note("! the store is restored")
        self._depose()
        self.note_failure()
        self.promises.was_restored = True
        for name in self.wiring.processes:
            self.give_up(name)
        saved = ledger.load_state(self.store.values)
        state = restoring.restored(
            saved, self.fabric, after_serial=saved.serial, now_s=self.now_s, latest=saved
        )
        misfits = restoring.misfits(state, self.fabric)
        expect(not misfits, ALL_OR_NOTHING, f"a backup does not fit its own fabric: {misfits}")
        self.store.epoch += 1
        self.store.commit(self.store.epoch, ledger.changes(saved, state))
        self.check_stored(state)
