"""The metrics, and the alerts and dashboard in examples/monitoring that read them."""

import json
import math
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from tasuki import api
from tests.support.cluster import body
from tests.support.programs import samples
from tests.support.waiting import eventually

MONITORING = Path(__file__).parents[2] / "examples" / "monitoring"

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")


def samples_of(text):
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def promtool(*arguments, text=""):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.fixture
def metrics(rig):
    """The metrics of a cluster in which a little of everything has happened."""
    rig.deploy("watched", vni := rig.vni())
    rig.http().put("/v1/deployments/watched", content=body(vni, size=1 << 26))
    rig.client.drain("m", api.MaintenanceRequest(switches=[]))
    rig.send(vni, samples.frame(b=1), count=2)
    eventually(lambda: rig.client.deployment("watched").drops == {"program": 2})
    return rig.client.metrics()


def test_drops_are_counted_by_deployment_and_reason(metrics):
    labels = {"deployment": "watched", "tenant": "", "reason": "program"}
    assert [sample.value for sample in samples_of(metrics) if sample.labels == labels] == [2]


def test_counts_have_their_age_and_their_gaps(metrics):
    values = {each.name: each.value for each in samples_of(metrics) if each.labels.get("deployment")}
    assert 0 < values["tasuki_deployment_counts_age_seconds"] < math.inf
    assert values["tasuki_deployment_count_gaps_total"] == 0


def test_alerts_and_dashboard_read_only_metrics_that_exist(metrics):
    names = {family.name for family in text_string_to_metric_families(metrics)}
    names |= {sample.name for sample in samples_of(metrics)}
    text = (MONITORING / "alerts.yml").read_text() + (MONITORING / "dashboard.json").read_text()
    assert set(re.findall(r"(?<![:\w])tasuki_\w+", text)) <= names


def test_an_orchestrator_that_does_not_lead_can_be_scraped_too(rig):
    (follower,) = set(rig.cluster.api) - {rig.leader}
    found = samples_of(rig.http().get(f"{follower}/metrics?local=true").text)
    assert [sample.value for sample in found if sample.name == "tasuki_leader"] == [0]
    assert rig.http("wrong").get(f"{follower}/metrics?local=true").status_code == 401


@needs_promtool
def test_promtool_passes_the_metrics(metrics):
    promtool("check", "metrics", text=metrics)


@needs_promtool
def test_promtool_passes_the_alerts_and_the_dashboards_queries(tmp_path):
    promtool("test", "rules", MONITORING / "alerts_test.yml")
    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "1m") for p in panels for target in p["targets"]]
    rules = [{"record": f"query:{number}", "expr": query} for number, query in enumerate(queries)]
    (tmp_path / "rules.json").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules.json")


def test_every_alert_says_what_to_do():
    groups = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"]
    alerts = [rule for group in groups for rule in group["rules"] if "alert" in rule]
    assert [alert["alert"] for alert in alerts if "action" not in alert["annotations"]] == []
