"""What an operator does to a running cluster: change its fabric, upgrade it, stop it, replace its secrets.

None of them is a fault, so they excuse no loss, but for what is sent to a cluster that is stopped.
"""

import copy
import subprocess
import time
from pathlib import Path

from .cluster import PATIENCE_S, Api, Processes, command
from .record import Note, Recorder
from .workload import read_json

UPGRADE_WITHIN_S = 600
_POLL_S = 0.05


def refit(api: Api, recorder: Recorder, retired: list[str], remodelled: list[str]) -> None:
    """Retires some switches and gives others a new model. Then applies the fabric from before."""
    before, at = api.get("/v1/fabric"), time.time()
    changed = _changed(before, retired, remodelled)
    strands = any(rack["switches"] in ([], *([name] for name in remodelled)) for rack in changed["endpoints"])
    flaws = list(filter(None, [_apply(api, changed, strands=strands), _apply(api, before, strands=False)]))
    recorder.note(
        "operation", what="fabric", names=retired + remodelled, flaws=flaws, at=at, until=time.time()
    )


def change_links(api: Api, recorder: Recorder, fabric: Note) -> None:
    at, flaws = time.time(), list(filter(None, [_apply(api, fabric, strands=False)]))
    recorder.note("operation", what="links", names=[], flaws=flaws, at=at, until=time.time())


def _changed(fabric: Note, retired: list[str], remodelled: list[str]) -> Note:
    fabric = copy.deepcopy(fabric)
    fabric["switches"] = [switch for switch in fabric["switches"] if switch["name"] not in retired]
    fabric["links"] = [link for link in fabric["links"] if {link["a"], link["b"]}.isdisjoint(retired)]
    for endpoint in fabric["endpoints"]:
        endpoint["switches"] = [switch for switch in endpoint["switches"] if switch not in retired]
    for switch in fabric["switches"]:
        if switch["name"] in remodelled:
            model = fabric["models"][switch["model"]]
            switch["model"] += "-larger"
            fabric["models"][switch["model"]] = model | {"stages": model["stages"] + 1}
    fabric["mtu_bytes"] += 100
    return fabric


def _apply(api: Api, fabric: Note, *, strands: bool) -> str:
    """Returns what went wrong, if anything did. A change that takes a rack's last switch may be refused."""
    put = api.call("PUT", "/v1/fabric", fabric)
    if strands and put.status == 409 and {r["code"] for r in put.document["reasons"]} == {"no_path"}:
        return ""
    if put.status >= 300 and not put.doubts:
        return f"it got {put.status} {put.document}"
    while (change := api.get("/v1/fabric/change"))["state"] != "done":
        if time.time() > put.ended + PATIENCE_S:
            return f"after {PATIENCE_S} s it was {change}"
        time.sleep(0.5)
    if _models_of(api.get("/v1/fabric")) != _models_of(fabric):
        return f"it got {put.status} and was done, but the fabric is another"
    return ""


def _models_of(fabric: Note) -> dict[str, Note]:
    return {switch["name"]: fabric["models"][switch["model"]] for switch in fabric["switches"]}


def upgrade(processes: Processes, recorder: Recorder) -> None:
    """Upgrades this machine to the version that it has, and notes the restarts of racks and leaders."""
    at, old = time.time(), {p["name"]: p for p in processes.listed() if p.get("running", True)}
    last_seen = dict.fromkeys(old, at)
    arguments = ["upgrade", "--state", processes.state, "--timeout", str(UPGRADE_WITHIN_S)]
    with subprocess.Popen([command(), *arguments]) as upgrading:
        is_running = True
        while is_running:
            time.sleep(_POLL_S)
            is_running, asked = upgrading.poll() is None, time.time()
            for process in processes.listed():
                name = process["name"]
                if name not in last_seen or not process["running"]:
                    continue
                if process["pid"] == old[name]["pid"]:
                    last_seen[name] = asked
                else:
                    _note_restart(recorder, process, last_seen.pop(name))
    flaws = [f"it exited with {upgrading.returncode}"] * bool(upgrading.returncode)
    survivors = [p["name"] for p in processes.listed() if p["name"] in last_seen and p["running"]]
    flaws += [f"these were not replaced: {survivors}"] * bool(survivors)
    recorder.note("operation", what="upgrade", names=[], flaws=flaws, at=at, until=time.time())


def _note_restart(recorder: Recorder, process: Note, at: float) -> None:
    span = {"names": [process["name"]], "at": at, "until": time.time()}
    if process["role"] == "endpoint":
        recorder.note("rack_restart", **span)
    elif process["role"] in ("orchestrator", "store"):
        recorder.note("fault", role="control", how="upgrade", struck=at, **span)


def stop_and_start(api: Api, processes: Processes, recorder: Recorder) -> None:
    """Stops `tasuki up` as a service manager would, and runs it again on the same folder."""

    def identity() -> list[object]:
        cluster = read_json(api.cluster_file)
        return [cluster["api"], cluster["token"], [rack["vxlan"] for rack in api.get("/v1/endpoints")]]

    before, listed, at = identity(), processes.listed(), time.time()
    code = processes.down()
    left = [each["name"] for each in listed if each["running"] and Path(f"/proc/{each['pid']}").exists()]
    processes.up()
    until = time.time()
    flaws = [f"it exited with {code}"] * bool(code) + [f"it left {left} running"] * bool(left)
    flaws += ["its addresses or its token changed"] * (identity() != before)
    _note_stop(recorder, flaws, at, until)


def halt_and_resume(api: Api, recorder: Recorder, halted_s: float) -> None:
    """`tasuki cluster stop`, and `start`. No process ends, and clients go on with their requests."""
    state, at = api.cluster_file.parent, time.time()
    codes = [subprocess.call([command(), "cluster", "stop", "--state", state], stdout=subprocess.DEVNULL)]
    time.sleep(halted_s)
    codes += [subprocess.call([command(), "cluster", "start", "--state", state], stdout=subprocess.DEVNULL)]
    _note_stop(recorder, [f"they exited with {codes}"] * any(codes), at, time.time())


def _note_stop(recorder: Recorder, flaws: list[str], at: float, until: float) -> None:
    recorder.note("fault", role="control", how="stop", names=[], at=at, struck=at, until=until)
    recorder.note("operation", what="stop", names=[], flaws=flaws, at=at, until=until)


def call_a_running_machine_off(api: Api, recorder: Recorder, machine: str) -> None:
    """The operator's word must be refused while the machine answers."""
    word = api.call("PUT", f"/v1/machines/{machine}/off")
    flaws = [f"it got {word.status} {word.document}"] * (word.status != 412)
    recorder.note("operation", what="a false word", names=[], flaws=flaws, at=word.began, until=word.ended)


def rotate(api: Api, recorder: Recorder, state: Path) -> None:
    at, old_token = time.time(), read_json(api.cluster_file)["token"]
    code = subprocess.call([command(), "cluster", "rotate", "--state", state])
    status = api.call("GET", "/v1/deployments", token=old_token).status
    flaws = [f"it exited with {code}"] * bool(code) + [f"the old token got {status}"] * (status != 401)
    recorder.note("operation", what="rotation", names=[], flaws=flaws, at=at, until=time.time())
