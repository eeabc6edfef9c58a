"""With no crash, a register loses nothing, unless a standby has stood in for its owner."""

import pytest

from tasuki.forwarding import Export, Purpose
from tasuki.rollout import Totals, owner_of, reconciler, stopping
from tests.simulator.promises import NO_DROPS, expect
from tests.simulator.world import Weather, World


def _handing_over(generation):
    for node, entries in generation.routing.entries.items():
        if any(
            isinstance(entry.action, Export) and entry.action.purpose is Purpose.HAND_OVER
            for entry in entries
        ):
            yield node


class PausingWorld(World):
    """Switches are paused and cut off, often several at once, amid edits, held edits, drains and stops."""

    def __init__(self, seed, **options):
        weather = Weather(control_faults=0.03, node_faults=0.15, pauses=0.03, maintenance=0.05)
        super().__init__(seed, weather, **options)
        self.taken_over: set[str] = set()
        self._holders: dict[str, tuple[str, ...]] = {}

    def run(self):
        end_s, is_idle = self.now_s + self.weather.storm_s, False
        while self.now_s < end_s:
            is_idle ^= self.rng.random() < 0.05
            self.tick(self._fail_while_idle if is_idle else self.storm)
        if self.rng.random() < 0.5:
            self._stop_and_start()
        self.come_to_rest()
        self._return()
        self.settle()
        self.tick(self.send_packets)
        self.settle()
        for register, values in self.promises.seen.items():
            is_exact = values == list(range(1, len(values) + 1))
            name, state = owner_of(register), self.leader.state
            is_reported = name not in state.deployments or state.totals.get(name, Totals()).register_losses
            is_excused = register in self.taken_over and is_reported
            expect(is_exact or is_excused, NO_DROPS, f"{register} counted {values}")

    def check_stored(self, state):
        """Notes the registers that a standby has passed on in place of its owner."""
        super().check_stored(state)
        for current in filter(None, map(state.current, state.deployments)):
            for register, holders in current.routing.holders.items():
                owner, *standbys = self._holders.get(register, holders)
                passing_on = {holders[0], *_handing_over(current)}
                if owner not in passing_on and not passing_on.isdisjoint(standbys):
                    self.taken_over.add(register)
                self._holders[register] = holders

    def tick(self, happen):
        super().tick(happen)
        for process in self.wiring.processes.values():
            for progress in process.machine.progress().values() if process.machine.holds_registers else ():
                self.taken_over |= progress.took_over

    def _fail_while_idle(self):
        if self.rng.random() < self.weather.node_faults:
            self._fail_node()

    def _fail_node(self):
        kind, seconds = self.rng.choice(["pause", "cut", "isolate"]), self.rng.choice([0.3, 1.5, 3, 10])
        for name in self.rng.sample(sorted(self.wiring.processes), self.rng.randint(1, 2)):
            self.fail_node(name, kind, seconds)

    def _stop_and_start(self):
        while self.leader is None:
            self.tick(lambda: None)
        self.leader.crash_rate = 0
        ticket = (leader := self.leader).ask(reconciler.Stop("operator"))
        while leader is self.leader and ticket not in leader.answers:
            self.tick(lambda: None)
        while self.leader is None or self.leader.state.stop:
            if self.leader:
                self.change(stopping.resume, "operator")
            self.tick(lambda: None)


@pytest.mark.parametrize("first", [*range(0, 60, 10), 100, 110])
def test_no_pause_cut_or_stop_costs_a_write(first):
    for seed in range(first, first + 10):
        try:
            PausingWorld(seed).run()
        except Exception as error:
            error.add_note(f"The seed was {seed}.")
            raise
