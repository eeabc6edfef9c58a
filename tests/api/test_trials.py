"""Tests, replays and the guard on a cluster: beside writes, edits, undos, pauses, drains and a new leader."""

import json
import re
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from typer.testing import CliRunner

from tasuki import api, p4
from tasuki.cli.remote.guarding import GuardedEdit
from tasuki.cli.remote.session import Session
from tasuki.cli.root import app
from tasuki.client import Client
from tasuki.errors import ConflictError, InputError, NotFoundError, TasukiError
from tasuki.inputs import entries_from_commands
from tests.inputs.test_command_files import DEFAULT_GROUP, SPREAD_FRAMES
from tests.support import commands
from tests.support.cluster import DEPTH, RACKS, body, entries, running_rig
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.programs import samples
from tests.support.waiting import eventually
from tests.trial import firewall

MARKED, DROPPED = samples.frame(a=1), samples.frame(b=1)
FIREWALL = {key: firewall.example()[key] for key in ("program", "entries")}
BROKEN = firewall.inverted(FIREWALL)
REQUEST, REPLY = map(firewall.frame_of, (firewall.REQUEST, firewall.REPLY))
STRANGER = firewall.frame_of(firewall.REQUEST | {"src": "10.9.9.9:1"})


def expecting(mark: int) -> list[dict]:
    return [{"port": 1, "in": MARKED.hex(), "out_port": 2, "fields": {str(samples.OUT): mark}}]


def last_row(mark: int) -> list[dict]:
    return entries(mark)["table_entries"][-1:]


@contextmanager
def sending(rig, vni: int, *frames: bytes):
    """Send these frames in turn, a few hundred times a second, but not while the yielded event is set."""
    host, port = rig.client.endpoint(RACKS[0]).vxlan.split(":")
    ended, silent = threading.Event(), threading.Event()

    def send():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not ended.wait(0.005):
                for frame in () if silent.is_set() else frames:
                    sender.sendto(b"\x08\0\0\0" + vni.to_bytes(3) + b"\0" + frame, (host, int(port)))

    (thread := threading.Thread(target=send)).start()
    try:
        yield silent
    finally:
        ended.set()
        thread.join()


def tasuki(rig, *arguments):
    return CliRunner().invoke(app, [*map(str, arguments), "--state", str(rig.cluster.state.path)])


# Tests


def test_a_first_version_that_fails_its_tests_is_refused(rig):
    answer = rig.http().put("/v1/deployments/first", content=body(rig.vni(), tests=expecting(8)))
    assert (answer.status_code, answer.json()["reasons"][0]["code"]) == (409, "test_failed")
    assert rig.client.deployments() == []


@pytest.mark.parametrize("keys", [{"tests": "tests.yaml"}, {"tests": [{"port": 1}]}, {"defines": ["A"]}])
def test_unsound_tests_and_keys_for_p4c_are_bad_input(rig, keys):
    with pytest.raises(InputError):
        rig.client.apply("unsound", body(rig.vni(), **keys))


def test_tests_meet_the_written_rows_that_the_version_keeps_and_hold_up_no_undo(rig):
    client, vni = rig.client, rig.vni()
    rig.deploy("tested", vni, tests=expecting(7))
    [reason] = client.plan("tested", body(vni, mark=8, tests=expecting(7))).reasons
    assert f"It parts from version 1 here: step{DEPTH - 1} hits" in reason.message

    client.write("tested", modify=last_row(9))
    with pytest.raises(api.RefusedError, match=r"should be 7, but it is 9\. The same happens in version 1"):
        client.apply("tested", body(vni, size=65, tests=expecting(7)))
    assert not client.plan("tested", body(vni, keep_entries=False, tests=expecting(7))).reasons
    client.write("tested", modify=last_row(10))
    assert rig.deploy("tested", vni, size=65, tests=expecting(10)).version == 2

    assert client.restore("tested", 1).version == 3
    assert client.entries("tested").table_entries[-1]["action_params"] == {"to": 10}


def test_an_unchanged_file_is_refused_while_a_written_row_breaks_its_tests(rig, tmp_path):
    (file := tmp_path / "same.json").write_bytes(body(rig.vni(), tests=expecting(7)))
    assert tasuki(rig, "apply", file).exit_code == 0
    for mark, code in ((9, 3), (7, 0)):
        rig.client.write("same", modify=last_row(mark))
        assert [tasuki(rig, command, file).exit_code for command in ("plan", "apply")] == [code, code]
    assert rig.client.deployment("same").version == 1


def test_apply_warns_of_what_it_leaves_out_and_a_traced_test_expects_no_timestamp(rig, tmp_path):
    now = p4.Field(p4.EGRESS_SPEC.header, "ingress_global_timestamp")
    stamping = samples.step("stamp", p4.Assign(samples.OUT, now), p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))
    program = json.loads(p4.dump_program(samples.program([stamping])))
    program["deparsers"][0]["primitives"] = [{"op": "log_msg", "parameters": []}]
    acknowledged = rig.client.apply("stamps", body(vni := rig.vni(), program=program, entries={}))
    assert [each.code for each in acknowledged.warnings] == ["log_messages"]
    rig.client.wait_until_live("stamps", 1)
    traced = tasuki(rig, "trace", "stamps", "--port", 1, "--frame", MARKED.hex(), "--as-test", "-o", "json")
    tests = [json.loads(traced.stdout)]
    assert not rig.client.plan("stamps", body(vni, program=program, entries={}, tests=tests)).reasons


@known_issue("A test starts from the presets, and a trace from the present cells.")
def test_a_traced_test_passes_although_the_port_comes_from_a_register(rig):
    """The first packet leaves by port 1, and all later ones by port 2."""
    turning = samples.running(
        p4.ReadRegister(samples.OUT, "cells", p4.Const(0)),
        p4.Assign(p4.EGRESS_SPEC, p4.op("+", samples.OUT, p4.Const(1))),
        p4.WriteRegister("cells", p4.Const(0), p4.Const(1)),
    )
    keys, vni = {"program": json.loads(p4.dump_program(turning)), "entries": {}}, rig.vni()
    rig.client.wait_until_live("turns", rig.client.apply("turns", body(vni, **keys)).version)
    packet = api.TraceRequest(port=1, frame=MARKED.hex())
    rig.client.send_packet("turns", packet)
    eventually(lambda: rig.client.trace("turns", packet).out_port == 2)
    traced = tasuki(rig, "trace", "turns", "--port", 1, "--frame", MARKED.hex(), "--as-test", "-o", "json")
    reasons = rig.client.plan("turns", body(vni, **keys, tests=[json.loads(traced.stdout)])).reasons
    assert {reason.code for reason in reasons} <= {"test_failed"}
    expect_once_mended(not reasons)


def test_a_default_group_is_listed_and_lasts_through_an_edit(rig):
    def document(**keys) -> bytes:
        return body(vni, program=json.loads(commands.PROGRAM), **{"entries": {}} | keys)

    def shown() -> set[int]:
        traces = (rig.client.trace("app", api.TraceRequest(port=1, frame=f.hex())) for f in SPREAD_FRAMES[:8])
        return {commands.shown_in(bytes.fromhex(each.frame)) for each in traces}

    vni, given = rig.vni(), entries_from_commands(DEFAULT_GROUP.encode(), commands.PROGRAM, "s1.txt")
    rig.client.wait_until_live("app", rig.client.apply("app", document(entries=given)).version)
    [default] = (each for each in rig.client.entries("app").table_entries if "actions" in each)
    assert shown() == {51, 52}
    default["actions"][0]["action_params"] = {"value": 53}
    rig.client.write("app", modify=[default])
    rig.client.wait_until_live("app", rig.client.apply("app", document(entries=given, max_hops=20)).version)
    assert shown() == {53, 52}


# Files and versions that wait


def test_a_file_and_a_paused_version_are_traced_and_explained(rig, tmp_path):
    client, vni = rig.client, rig.vni()
    rig.deploy("waits", vni, **FIREWALL)
    rig.send(vni, REQUEST)
    eventually(lambda: all(register.cells for register in client.registers("waits")))
    client.pause("waits")
    client.apply("waits", body(vni, **BROKEN))
    reply = api.TraceRequest(port=2, frame=REPLY.hex())
    assert client.trace("waits", reply, version=1).out_port == 1
    waiting = client.trace("waits", reply, version=2)
    assert (waiting.version, waiting.drop, waiting.serves) == (2, "program", False)
    assert [client.explain("waits", version=each).version for each in (1, None)] == [1, 2]
    with pytest.raises(NotFoundError, match="neither serves nor waits"):
        client.trace("waits", reply, version=3)

    (file := tmp_path / "waits.json").write_bytes(body(vni, **FIREWALL, tests="not-written-yet.yaml"))
    assert (
        "Version 3 would send it out of port 1"
        in tasuki(rig, "trace", file, "--port", 2, "--frame", REPLY.hex()).stdout
    )
    assert "Version 3 of waits would add" in tasuki(rig, "explain", file).stdout
    assert client.deployment("waits").version == 2


def test_a_plan_names_the_values_that_add_bytes(rig, tmp_path):
    vni, whole = rig.vni(), samples.program([samples.step("only", p4.Assign(p4.EGRESS_SPEC, p4.Const(2)))])
    rig.deploy("grows", vni, program=json.loads(p4.dump_program(whole)), entries=None)
    (file := tmp_path / "grows.json").write_bytes(body(vni))
    assert re.search(r"newly carried +m\.step\d \(16 bits\), from step\d", tasuki(rig, "plan", file).stdout)


# Replays


def test_a_replay_sees_the_present_registers_and_does_not_change_them(rig):
    client, vni = rig.client, rig.vni()
    ports = [{"port": 1, "endpoint": RACKS[1], "vni": vni + 1}, {"port": 2, "endpoint": RACKS[0], "vni": vni}]
    rig.deploy("replayed", vni, **FIREWALL, ports=ports)
    rig.send(vni + 1, REQUEST, endpoint=RACKS[1])
    eventually(lambda: all(register.cells for register in client.registers("replayed")))
    registers = client.registers("replayed")
    with sending(rig, vni, REPLY):
        same, broken = (
            client.plan("replayed", body(vni, **each, ports=ports), replay_s=1).replay
            for each in (FIREWALL, BROKEN)
        )
    assert same.packets > same.changed == 0
    [cause] = broken.causes
    assert broken.packets == broken.changed == cause.packets
    assert (cause.source, cause.example.frame) == (firewall.line_of("if (hdr.arp.isValid())"), REPLY.hex())
    assert (client.registers("replayed"), client.deployment("replayed").version) == (registers, 1)


def test_a_tenant_replays_only_its_own_packets_with_its_written_rows(rig):
    ours, theirs = rig.vni(), rig.vni()
    token = rig.add_tenant("replayer", ours)
    rig.deploy("replayer.app", ours)
    rig.deploy("app", theirs)
    with Client.from_state(rig.cluster.state.path, token=token) as tenant, sending(rig, theirs, MARKED):
        assert tenant.plan("app", body(ours, mark=8), replay_s=0.5).replay.packets == 0
        tenant.write("app", modify=last_row(9))
        with sending(rig, ours, MARKED, DROPPED):
            kept, replaced = (
                tenant.plan("app", body(ours, keep_entries=each), replay_s=1).replay for each in (None, False)
            )
    assert kept.packets > kept.changed == 0
    assert 0 < replaced.changed < replaced.packets


# The guard


def guarded_edit(rig, name: str, document: bytes, watch_s: float = 5) -> int:
    return rig.client.apply(name, document, undo_if_drops=20, watch_s=watch_s).version


def expect_failure(rig, name: str, version: int, words: str) -> None:
    """Follow a guard as the command does."""
    guarded = GuardedEdit(Session(rig.client, as_json=False), name, 5, timeout_s=120)
    guarded.watch(version)
    with pytest.raises(TasukiError, match=words):
        guarded.raise_if_failed()


def test_the_guard_undoes_an_edit_that_drops_more_and_keeps_one_that_drops_as_many(rig, tmp_path):
    vni, file = rig.vni(), tmp_path / "guarded.json"
    rig.deploy("guarded", vni, **FIREWALL)
    with sending(rig, vni, REQUEST, STRANGER):
        file.write_bytes(body(vni, **BROKEN))
        bad = tasuki(rig, "apply", file, "--undo-if-drops", "20%", "-o", "json")
        unnamed = tasuki(rig, "rollout", "undo", "guarded")
        file.write_bytes(body(vni, **firewall.with_web_marked(FIREWALL, 10)))
        good = tasuki(rig, "apply", file, "--undo-if-drops", 20, "--watch", 2)
    assert str(bad.exception).endswith("Version 3 undoes the edit, and is live.")
    assert json.loads(bad.stdout)["guard"]["undone_by_version"] == 3
    assert rig.client.document("guarded", 3) == rig.client.document("guarded", 1)
    assert (good.exit_code, rig.client.deployment("guarded").version) == (0, 4)

    assert "A guard undid version 2" in str(unnamed.exception)
    named = tasuki(rig, "rollout", "undo", "guarded", "--to", 2)
    assert (named.exit_code, "warning: A guard undid version 2" in named.stderr) == (0, True)


def test_the_guard_never_undoes_a_later_edit_and_watches_no_paused_rollout(rig):
    client, vni = rig.client, rig.vni()
    rig.deploy("shared", vni, **FIREWALL)
    with sending(rig, vni, REQUEST) as silent:
        version = guarded_edit(rig, "shared", body(vni, **BROKEN), watch_s=20)
        silent.set()  # No verdict comes before the later edit.
        client.wait_until_live("shared", version)
        client.pause("shared")
        client.apply("shared", body(vni, **firewall.with_web_marked(BROKEN, 10)))
        silent.clear()
        expect_failure(rig, "shared", version, "not undone, since someone has submitted a later one")
        with pytest.raises(ConflictError, match="Nothing was sent"):
            guarded_edit(rig, "shared", body(vni, **FIREWALL))
    assert client.deployment("shared").version == 3


def test_the_guard_blames_no_version_for_the_drops_of_the_next(rig):
    vni = rig.vni()
    rig.deploy("overtaken", vni, **FIREWALL)
    with sending(rig, vni, REQUEST):
        guarded_edit(rig, "overtaken", body(vni, **firewall.with_web_marked(FIREWALL, 10)), watch_s=60)
        rig.client.wait_until_live("overtaken", 2)
        rig.deploy("overtaken", vni, **BROKEN)
        expect_failure(rig, "overtaken", 2, "A later version replaced version 2")
    assert rig.client.deployment("overtaken").version == 3


@pytest.mark.parametrize(("most_fall", "state"), [(None, "undone"), (100, "passed")])
def test_the_guard_undoes_an_edit_after_which_the_traffic_stops_though_nobody_waits(rig, most_fall, state):
    token = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    with sending(rig, vni, MARKED, MARKED, MARKED), Client(rig.cluster.api, token) as acme:
        edit = body(vni, mark=8)
        acme.apply("app", edit, undo_if_drops=20, undo_if_traffic_falls=most_fall, watch_s=3)
    [event] = eventually(
        lambda: rig.client.events(
            kinds=["guard_failed", "guard_passed"], since_s=rig.client.versions("acme.app")[1].acknowledged_s
        )
    )
    assert ("fell by more than 90%" in event.message) == (state == "undone")
    rig.client.wait_for_guard("acme.app", 2)
    _, edited, *undos = rig.client.versions("acme.app")
    assert (edited.guard.state, edited.is_rejected) == (state, state == "undone")
    assert [each.author for each in undos] == ["acme"] * (state == "undone")


def test_the_guard_blames_no_edit_that_hosts_cannot_see_for_traffic_that_ends(rig):
    rig.deploy("unseen", vni := rig.vni(), **FIREWALL)
    with sending(rig, vni, REQUEST, REQUEST, REQUEST):
        guarded_edit(rig, "unseen", body(vni, **firewall.with_web_marked(FIREWALL, 10)), watch_s=2)
    assert rig.client.wait_for_guard("unseen", 2).state == "passed"


def test_the_guard_says_undone_only_once_its_undo_serves(rig):
    client, vni = rig.client, rig.vni()
    rig.deploy("held", vni, **FIREWALL)
    with sending(rig, vni, REQUEST) as silent:
        version = guarded_edit(rig, "held", body(vni, **BROKEN), watch_s=20)
        silent.set()  # No verdict comes before the pause.
        client.wait_until_live("held", version)
        client.pause("held")
        silent.clear()
        expect_failure(rig, "held", version, "Version 3 would undo the edit, but someone has paused")
    assert client.versions("held")[1].guard.state == "not_undone"
    client.resume("held")
    assert client.wait_for_guard("held", version).state == "undone"
    assert client.deployment("held").reachable_version == 3


def test_the_guard_does_not_count_the_time_for_which_a_rack_is_down(tmp_path):
    with running_rig(tmp_path / "state") as rig:
        client, vni = rig.client, rig.vni()
        rig.deploy("app", vni)
        with sending(rig, vni, MARKED, MARKED, MARKED):
            client.apply("app", body(vni, mark=8), undo_if_drops=20, undo_if_traffic_falls=60, watch_s=4)
            client.wait_until_live("app", 2)
            rig.cluster.signal(signal.SIGSTOP, RACKS[1])
            eventually(lambda: client.deployment("app").drops.get("no_path", 0) > 2500)
            assert client.versions("app")[1].guard.state == "watching"
            rig.cluster.signal(signal.SIGCONT, RACKS[1])
            assert client.wait_for_guard("app", 2).state == "passed"


def test_the_guard_judges_an_edit_while_a_rack_stays_down(tmp_path):
    with running_rig(tmp_path / "state") as rig:
        client, vni = rig.client, rig.vni()
        rig.deploy("app", vni, **FIREWALL)
        rig.cluster.signal(signal.SIGSTOP, RACKS[1])
        with sending(rig, vni, REQUEST):
            eventually(lambda: client.verdicts("app").lost > 100)
            version = guarded_edit(rig, "app", body(vni, **BROKEN))
            assert client.wait_for_guard("app", version).state == "undone"
        rig.cluster.signal(signal.SIGCONT, RACKS[1])


def test_an_edit_that_breaks_checksums_is_found_before_any_packet_meets_it(rig, tmp_path):
    vni, file = rig.vni(), tmp_path / "summed.json"
    rig.deploy("summed", vni, **FIREWALL)
    file.write_bytes(body(vni, **FIREWALL | {"program": FIREWALL["program"] | {"checksums": []}}))
    with sending(rig, vni, REQUEST):
        planned = tasuki(rig, "plan", file, "--replay", "--sample", 0.5)
        refused = tasuki(rig, "apply", file, "--undo-if-drops", 5)
    assert "would leave with a wrong checksum" in planned.stdout
    assert (refused.exit_code, "broken_checksums" in refused.stdout) == (3, True)
    assert rig.client.deployment("summed").version == 1


@pytest.mark.parametrize("query", ["undo_if_drops=100", "undo_if_drops=nan", "undo_if_drops=5&watch_s=0"])
def test_a_guard_that_makes_no_sense_is_bad_input(rig, query):
    assert rig.http().put(f"/v1/deployments/odd?{query}", content=body(rig.vni())).status_code == 422


def test_a_replay_outlasts_a_drain_and_the_guard_a_change_of_leader(tmp_path):
    with running_rig(tmp_path / "state") as rig, ThreadPoolExecutor() as pool:
        client, vni = rig.client, rig.vni()
        rig.deploy("app", vni, **FIREWALL)
        hops = client.trace("app", api.TraceRequest(port=1, frame=REQUEST.hex())).hops
        with sending(rig, vni, REQUEST) as silent:
            planning = pool.submit(client.plan, "app", body(vni, **BROKEN), replay_s=2)
            client.drain(
                "host", api.MaintenanceRequest(switches=[hop.node for hop in hops if hop.segment == 0])
            )
            version, replay = guarded_edit(rig, "app", body(vni, **BROKEN)), planning.result().replay
            silent.set()  # This leader is to reach no verdict.
            assert replay.packets == replay.changed > 0

            client.wait_until_live("app", version)
            rig.cluster.signal(signal.SIGKILL, client.cluster().leader)
            silent.clear()
            expect_failure(rig, "app", version, "rose by more.*Version 3 undoes the edit, and is live")
        with pytest.raises(api.RefusedError, match="It parts from version 3"):
            client.apply("app", body(vni, **BROKEN, tests=[firewall.REQUEST | {"out_port": 2}]))
