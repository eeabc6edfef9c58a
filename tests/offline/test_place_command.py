import json
import subprocess
import sys
from dataclasses import replace
from itertools import pairwise

import pytest

from tasuki import p4
from tasuki.fabric import dump_fabric
from tasuki.workload import RMT, clos
from tests.support.programs import samples

SHORT = replace(RMT, name="short", stages=4)
FABRIC = clos(pods=3, model=SHORT)
OUT = p4.Field("h", "out")


def program(tables, *, max_size=16):
    """Each table matches what the one before it wrote, so each needs a stage of its own."""
    names = [f"t{i}" for i in range(tables)]
    stages = []
    for number, name in enumerate(names):
        action = p4.Action(f"mark{number}", (), (p4.Assign(OUT, p4.Const(number + 1)),))
        keys, then = (p4.Key("out", OUT, "exact"),), next(iter(names[number + 1 :]), None)
        stages.append(
            p4.Table(name, keys, (action, p4.Action("skip", (), ())), p4.Call("skip"), then, max_size)
        )
    return json.loads(p4.dump_program(samples.program(stages)))


def deployment(vni, source, **more):
    ports = [
        {"port": 0, "endpoint": "pod0-rack0", "vni": vni},
        {"port": 1, "endpoint": "pod1-rack0", "vni": vni + 1},
    ]
    rows = [
        {
            "table": table["name"],
            "match": {"out": number},
            "action_name": f"mark{number}",
            "action_params": {},
        }
        for number, table in enumerate(source["pipelines"][0]["tables"])
    ]
    demand = [{"from": 1, "to": 0, "pps": 1000, "packet_bytes": 256}]
    return {"program": source, "entries": {"table_entries": rows}, "ports": ports, "demand": demand} | more


def place(folder, deployments, *options, fabric=FABRIC):
    (folder / "deployments").mkdir()
    (folder / "fabric.json").write_bytes(dump_fabric(fabric))
    for name, document in deployments.items():
        (folder / "deployments" / f"{name}.json").write_text(json.dumps(document))
    command = [
        sys.executable,
        "-c",
        "from tasuki.cli import main; main()",
        "place",
        folder,
        "--out",
        folder / "plan",
    ]
    done = subprocess.run([*command, "--cores", "1", *options], capture_output=True, text=True, check=False)
    assert "Traceback" not in done.stderr
    plan = folder / "plan" / "plan.json"
    return done, json.loads(plan.read_text()) if plan.exists() else None


def hosts(planned):
    return {host["switch"] for segment in planned["segments"] for host in segment["hosts"]}


@pytest.mark.parametrize("solver", ["default", "hermes", "plain"])
def test_the_plan_names_segments_that_together_do_what_the_program_does(tmp_path, solver):
    done, plan = place(tmp_path, {"long": deployment(10, program(10))}, "--solver", solver)
    (planned,) = plan["deployments"]
    assert (done.returncode, plan["refused"]) == (0, [])
    assert len(planned["segments"]) == 3 or solver == "hermes"  # which halves, and may leave one more
    assert planned["tag_bytes"] <= planned["metadata_bytes"]
    port, frame = 1, samples.frame()
    for segment in planned["segments"]:
        part = p4.load_segment((tmp_path / "plan" / segment["program"]).read_bytes())
        entries = p4.load_entries((tmp_path / "plan" / segment["entries"]).read_bytes(), part)
        outcome = p4.Interpreter(part, entries).process(port, frame)
        port, frame = outcome.port, outcome.frame
    assert samples.out_of(outcome) == 10
    assert sum(route["share"] for route in planned["routes"]) == pytest.approx(1)
    assert not set.intersection(*(set(route["path"]) for route in planned["routes"]))
    assert all(
        link in FABRIC.capacity_mbps for route in planned["routes"] for link in pairwise(route["path"])
    )


def test_a_refusal_is_written_beside_what_was_placed(tmp_path):
    deployments = {
        "big": deployment(10, program(2, max_size=1 << 24)),
        "far": deployment(20, program(1), max_hops=3),
        "good": deployment(30, program(1)),
    }
    done, plan = place(tmp_path, deployments)
    assert (done.returncode, [d["name"] for d in plan["deployments"]]) == (3, ["good"])
    refused = {r["name"]: {(why["code"], why["proven"]) for why in r["reasons"]} for r in plan["refused"]}
    assert refused == {"big": {("sram", True)}, "far": {("max_hops", True)}}
    assert "Raise max_hops to 5" in done.stdout


def test_too_low_a_max_hops_is_not_blamed_on_the_program(tmp_path):
    long = program(40, max_size=100_000)
    deployments = {"far": deployment(10, long, max_hops=1), "long": deployment(20, long, max_hops=5)}
    _, plan = place(tmp_path, deployments)
    far, too_long = (each["reasons"] for each in plan["refused"])
    assert [(why["code"], why["needed"], why["proven"]) for why in far] == [("max_hops", 5, True)]
    assert (too_long[0]["code"], too_long[0]["available"]) == ("max_hops", 5)


def with_large_switches(*names):
    large = {name: replace(FABRIC.switches[name], model=RMT) for name in names}
    return replace(FABRIC, switches={**FABRIC.switches, **large})


def test_the_few_large_switches_are_left_to_a_later_program_that_needs_them(tmp_path):
    early, late = program(12, max_size=100_000), program(1, max_size=1_200_000)
    deployments = {"early": deployment(10, early), "late": deployment(20, late)}
    done, plan = place(tmp_path, deployments, fabric=with_large_switches("pod0-agg0", "pod1-agg1"))
    assert done.returncode == 0
    assert hosts(plan["deployments"][1]) == {"pod0-agg0", "pod1-agg1"}


def test_only_the_table_that_needs_a_large_switch_takes_one(tmp_path):
    """Split wholly for the large model, it would need six large switches."""
    source = program(24, max_size=100_000)
    source["pipelines"][0]["tables"][12]["max_size"] = 1_200_000
    done, plan = place(
        tmp_path, {"d": deployment(10, source)}, fabric=with_large_switches("pod0-agg0", "pod1-agg1")
    )
    assert done.returncode == 0
    copies = [host for segment in plan["deployments"][0]["segments"] for host in segment["hosts"]]
    assert {host["switch"] for host in copies if "t12" in host["tables"]} == {"pod0-agg0", "pod1-agg1"}


def test_an_earlier_program_is_split_again_if_it_holds_the_switches_that_a_later_one_needs(tmp_path):
    """The large model is the usual one here, and the early programs fill all but two of its ten switches."""
    large = [name for name in FABRIC.switches if "leaf" not in name]
    deployments = {f"a{i}": deployment(10 * i, program(12, max_size=140_000)) for i in range(4)}
    deployments |= {f"z{i}": deployment(100 + 10 * i, program(1, max_size=1_200_000)) for i in range(2)}
    done, plan = place(tmp_path, deployments, fabric=with_large_switches(*large))
    assert done.returncode == 0
    assert sorted(len(planned["segments"]) for planned in plan["deployments"]) == [1, 1, 1, 1, 1, 3]


def test_switches_that_are_down_are_not_used(tmp_path):
    down = ["pod0-leaf0", "pod0-agg0", "plane1-spine0"]
    (tmp_path / "down.json").write_text(json.dumps({"switches": down}))
    _, plan = place(tmp_path, {"d": deployment(10, program(6))}, "--down", tmp_path / "down.json")
    (planned,) = plan["deployments"]
    assert hosts(planned).union(*(route["path"] for route in planned["routes"])).isdisjoint(down)


def test_nothing_is_refused_for_lack_of_time(tmp_path):
    done, plan = place(tmp_path, {"d": deployment(10, program(6))}, "--time-limit", "0")
    assert (done.returncode, plan["refused"], len(plan["deployments"])) == (0, [], 1)


@pytest.mark.parametrize(
    ("spoiled", "message"),
    [
        ({"program": "missing.json"}, "b.json: deployment.program"),
        ({"program": {"header_types": 7}}, "b.json: program"),
        ({"entries": {"table_entries": [{"table": "t9", "action_name": "x"}]}}, "b.json: entries"),
        (
            {"ports": [{"port": 1, "endpoint": "pod0-rack0", "vni": 10}], "demand": []},
            "VNI 10 is in use by a.json",
        ),
    ],
)
def test_bad_input_is_an_error_that_names_the_file(tmp_path, spoiled, message):
    done, plan = place(
        tmp_path, {"a": deployment(10, program(1)), "b": deployment(20, program(1), **spoiled)}
    )
    assert (done.returncode, plan) == (1, None)
    assert message in done.stderr


def test_one_file_that_is_too_large_is_refused_and_the_others_are_placed(tmp_path):
    with (tmp_path / "huge.json").open("wb") as file:
        file.truncate((1 << 30) + 1)
    given = {"a": deployment(10, program(1)), "b": deployment(20, program(1), entries="../huge.json")}
    _, plan = place(tmp_path, given)
    assert len(plan["deployments"]) == 1
    assert "a deployment may have 1,073,741,824" in json.dumps(plan["refused"])
