"""The leader's counters of generations, reprogrammings and detours, on a simulated cluster."""

from tasuki.control.leading.churn import Churn
from tasuki.rollout import State, intent
from tests.rollout.scenario import Scenario


class CountedScenario(Scenario):
    def __init__(self) -> None:
        self.churn = Churn()
        super().__init__()

    def check_stored(self, state: State) -> None:
        self.churn.note_change(self.stored, state)
        super().check_stored(state)

    def counted(self) -> dict[tuple[str, ...], float]:
        samples = (sample for metric in self.churn.collect() for sample in metric.samples)
        return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def test_a_first_version_counts_one_generation_and_its_switches():
    scenario = CountedScenario()
    scenario.deploy("a", "xy")
    loaded = sum(map(bool, scenario.pipelines().values()))
    assert scenario.counted()["tasuki_generations_total", "version"] == 1
    assert scenario.counted()[("tasuki_reprogrammings_total",)] == loaded


def test_a_drain_of_a_transit_switch_counts_a_bystanders_detour():
    scenario = CountedScenario()
    scenario.deploy("a", "x")
    release = scenario.leader.state.target(scenario.deployment("a"))
    transit = min((release.carrying - release.switches) & scenario.fabric.switches.keys())
    before = scenario.counted()
    scenario.change(intent.request_maintenance, "m", (transit,), "operator", allow_drops=False)
    scenario.wait(3)
    for key in (("tasuki_generations_total", "routes"), ("tasuki_detoured_packets_total", "bystander")):
        assert scenario.counted()[key] > before.get(key, 0)
