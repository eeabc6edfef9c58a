"""The timeline's filters and folding: on a made-up night, and through the API and the command."""

import json
import re
import shlex
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from typer.testing import CliRunner

from tasuki.cli.root import app
from tasuki.control import views
from tasuki.control.views.timeline import REPEATS_WITHIN_S
from tasuki.rollout import State, TimelineEvent

NIGHT = (
    TimelineEvent(10, "live", "Version 1 is live.", "app@1", 1),
    TimelineEvent(20, "failed", "Down: switch a.", switches=("a",)),
    TimelineEvent(21, "stranded", "No path.", "app@1", 1),
    TimelineEvent(22, "stranded", "No path.", "other@2", 1),
    TimelineEvent(23, "failed", "Down: switch b.", switches=("b",)),
    TimelineEvent(24, "stranded", "No path.", "app@1", 1),
    TimelineEvent(30, "recovered", "No longer down: switch a, b.", switches=("a", "b")),
)


def shown(recorded, *, folded=False, **wanted):
    state = State()
    for event in recorded:
        state.record(event)
    return list(views.events(state, None, views.EventFilter(**wanted), folded=folded))[::-1]


@pytest.mark.parametrize(
    ("wanted", "times_s"),
    [
        ({"since_s": 23}, [23, 24, 30]),
        ({"until_s": 21}, [10, 20]),
        ({"kinds": {"live", "recovered"}}, [10, 30]),
        ({"severity": "warning"}, [20, 21, 22, 23, 24, 30]),
        ({"severity": "error"}, [20, 21, 22, 23, 24]),
        ({"severity": "error", "name": "app", "since_s": 22}, [24]),
    ],
)
def test_an_event_must_pass_every_filter(wanted, times_s):
    assert [each.at_s for each in shown(NIGHT, **wanted)] == times_s


def test_only_events_that_say_the_same_of_the_same_deployment_are_folded():
    found = [(each.first_at_s, each.at_s, each.count) for each in shown(NIGHT, folded=True)]
    assert found == [(None, 10, 1), (None, 20, 1), (None, 22, 1), (None, 23, 1), (21, 24, 2), (None, 30, 1)]


def test_a_maintenance_folds_into_a_line_for_each_kind_of_step():
    names = [f"s{number}" for number in range(600)]
    steps = [
        TimelineEvent(at_s * 10, kind, f"{name} is {kind}.", switches=(name,))
        for at_s, name in enumerate(names)
        for kind in ("drained", "reprogrammed")
    ]
    found = [(each.kind, each.count, list(each.switches)) for each in shown(steps, folded=True)]
    assert found == [("drained", 600, names), ("reprogrammed", 600, names)]
    assert shown(steps[:6], folded=True)[0].message == "s2 is drained. Likewise s0, s1."


def test_repeats_after_a_quiet_time_and_the_audit_trail_stay_apart():
    outages = [TimelineEvent(at_s, "failed", "Down: switch a.") for at_s in (0, 1, 2 + REPEATS_WITHIN_S)]
    assert [each.count for each in shown(outages, folded=True)] == [2, 1]
    assert len(shown([TimelineEvent(0, "paused", "It is paused.", author="acme")] * 2, folded=True)) == 2


def test_the_manual_gives_each_kind_its_severity():
    page = (Path(__file__).parents[2] / "docs/reference/api.md").read_text()
    for severity in ("error", "warning"):
        [row] = re.findall(rf"^\| `{severity}` \|(.*)", page, re.MULTILINE)
        listed = shown(TimelineEvent(0, kind, "") for kind in re.findall(r"`(\w+)`", row))
        assert {each.severity for each in listed} == {severity}


@pytest.fixture
def tasuki(rig):
    def run(line):
        arguments = [*shlex.split(line), "--state", str(rig.cluster.state.path)]
        return CliRunner().invoke(app, arguments, catch_exceptions=False)

    return run


def test_the_command_filters_and_folds_a_real_timeline(rig, tasuki):
    def listed(options):
        return json.loads(tasuki(f"events {options} -o json").stdout)

    began = datetime.now(UTC).isoformat()
    rig.deploy("told", rig.vni())
    kinds = "told --kind acknowledged --kind live"
    assert [each["kind"] for each in listed(f"{kinds} --since {began}")] == ["acknowledged", "live"]
    assert listed(f"told --until {began}") == listed("told --until 1h") == []
    assert "No event matches" in tasuki("events told --severity warning").stdout

    steps = f"--since {began} --kind reprogrammed"
    unfolded, [folded] = listed(f"{steps} --unfolded"), listed(f"{steps} --limit 1")
    assert folded["count"] == len(unfolded) > 1
    assert f"the last of {len(unfolded)} since" in tasuki(f"events {steps}").stdout
    assert "Raise --limit" in tasuki(f"events {steps} --unfolded --limit 1").stderr


def test_no_filter_shows_a_tenant_the_events_of_others(rig):
    rig.add_tenant("acme", rig.vni())
    began_s = time.time()
    rig.deploy("private", rig.vni())
    query = {"since_s": began_s, "kind": ["live", "reprogrammed"], "folded": True}
    assert rig.http().get("/v1/events", params=query).json()
    assert rig.http(rig.client.rotate_token("acme").token).get("/v1/events", params=query).json() == []


@pytest.mark.parametrize("options", ["--since yesterday", "--severity dire", "--since 1h --until 2h"])
def test_a_filter_that_makes_no_sense_is_wrong_usage(tasuki, options):
    assert tasuki(f"events {options}").exit_code == 2


@pytest.mark.parametrize("query", ["since_s=nan", "until_s=-1", "severity=dire", "kind=live&kind=dire"])
def test_the_api_refuses_a_filter_that_makes_no_sense(rig, query):
    assert rig.http().get(f"/v1/events?{query}").status_code == 422


def test_a_mistyped_kind_is_an_error_that_names_the_nearest(command):
    assert "Did you mean packets_lost?" in command("events --kind packet_lost", exits=1)
    assert "No event matches" in command("events --kind machine_removed")
