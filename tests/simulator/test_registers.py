"""With no crash, a register loses no write that has been shown."""

import pytest

from tasuki.forwarding.machine import outbox
from tasuki.rollout import reconciler
from tasuki.rollout.operations import stopping
from tests.simulator.world import Weather, World


class PausingWorld(World):
    """Switches are paused and cut off, often several at once, amid edits, held edits, drains and stops."""

    def __init__(self, seed, **options):
        weather = Weather(control_faults=0.03, node_faults=0.15, pauses=0.03, maintenance=0.05)
        super().__init__(seed, weather, **options)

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
        self.promises.check_histories(self.stored)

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


@pytest.mark.parametrize("seed", range(200, 206))
def test_no_write_is_lost_though_messages_pass_every_packet_that_waits(seed, monkeypatch):
    """The simulator's queues are otherwise too short to be passed."""
    monkeypatch.setattr(outbox, "PASSED_FROM_BYTES", 0)
    PausingWorld(seed).run()
