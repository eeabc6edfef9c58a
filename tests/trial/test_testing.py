"""A deployment's tests say what must become of packets, and a failure says where the source is at fault."""

import json
from random import Random

import pytest
from typer.testing import CliRunner

from tasuki import p4, trial
from tasuki.cli.root import app
from tasuki.client.testing import run_tests_of
from tasuki.entries import items
from tasuki.entries.packed import PackedRows
from tasuki.errors import InputError
from tasuki.inputs import read_tests
from tests.trial.firewall import (
    EXAMPLES,
    REPLY,
    REQUEST,
    SSH,
    WEB,
    example,
    frame_of,
    inverted,
    line_of,
    unsplit,
    with_web_marked,
)

FIREWALL = example()
OPEN = WEB | {"out_port": 3}


def messages(tests, keys=FIREWALL, live=None) -> list[str]:
    version = unsplit(keys)
    refusal = trial.refusal_for(
        trial.failed_tests(version, read_tests(tests)), version, live and unsplit(live)
    )
    assert {reason.code for reason in refusal.reasons} <= {"test_failed"}
    return [reason.message for reason in refusal.reasons]


@pytest.mark.parametrize("name", ["balancer", "firewall", "telemetry"])
def test_a_vectors_file_is_a_list_of_tests(name):
    vectors = EXAMPLES / f"vectors/{name}.json"
    report = run_tests_of(EXAMPLES / f"deployments/{name}.json", vectors)
    assert (report.passed, report.failed) == (len(json.loads(vectors.read_text())["packets"]), 0)


def test_a_count_that_flows_share_may_hold_anything():
    vectors, telemetry = (
        json.loads((EXAMPLES / "vectors/telemetry.json").read_text()),
        example("deployments/telemetry.json"),
    )
    first, at = vectors["packets"][0], 2 * vectors["counter_at"]
    first["out"] = first["out"][:at] + "ffffffff" + first["out"][at + 8 :]
    assert len(messages(vectors, telemetry)) == 1
    assert messages(vectors | {"counter_is_shared": True}, telemetry) == []


def test_ports_drops_and_fields_pass_where_they_hold():
    fields = {"hdr.ipv4.dscp": 18, "ipv4.dst": "10.1.3.10", "ttl": "0x40", "tcp": True, "arp": False}
    assert messages([OPEN | {"fields": fields}, WEB | {"out_port": [3]}, SSH | {"drop": True}]) == []


@pytest.mark.parametrize(
    ("test", "words"),
    [
        (WEB | {"drop": True}, "should be dropped, but it leaves by port 3"),
        (WEB | {"out_port": 1}, "should leave by port 1, but it leaves by port 3"),
        (WEB | {"out_port": [1, 3]}, "should leave by ports 1, 3, but"),
        (SSH | {"out_port": 3}, f"verdict misses and runs Firewall.refuse at {line_of('table verdict')}"),
        (OPEN | {"fields": {"ipv4.dscp": 1}}, "ipv4.dscp should be 1, but it is 18"),
        (OPEN | {"fields": {"icmp.id": 0}}, "leaves without that field"),
        (OPEN | {"fields": {"tcp": False}}, "should leave without the header tcp"),
        (OPEN | {"out": frame_of(WEB).hex()}, "byte 15 of the packet, in ipv4.dscp, should be 0x00"),
        (OPEN | {"out": "00"}, "should leave with 1 bytes, but it has 86"),
    ],
)
def test_a_failure_says_what_happened_instead(test, words):
    [message] = messages([OPEN, test | {"name": "mine"}])
    assert message.startswith("Test 2, 'mine': ")
    assert words in message


@pytest.mark.parametrize(
    ("test", "words"),
    [
        (WEB, "say what must become of the packet"),
        (WEB | {"drop": False}, "say what must become of the packet"),
        (OPEN | {"drop": True}, "expects a drop"),
        (WEB | {"outport": 3}, "did you mean 'out_port'"),
        (OPEN | {"in": "00"}, "either as `in`"),
        ({"port": 2, "in": "0", "drop": True}, "pairs of hex digits"),
        (OPEN | {"port": 9}, "port 9, which the deployment does not have"),
        (OPEN | {"fields": {"ipv4.dcsp": 1}}, "did you mean 'ipv4.dscp'"),
        (OPEN | {"fields": {"src": 1}}, "could be"),
        (OPEN | {"fields": {"ipv4.dscp": 64}}, "does not fit in 6 bits"),
        (OPEN | {"fields": {"ipv4": 1}}, "this is a header"),
        (OPEN | {"fields": {"ttl": 1, "ipv4.ttl": 64}}, "given twice"),
        ("words", "Expected `object`"),
    ],
)
def test_an_unsound_test_is_an_error_that_names_it(test, words):
    with pytest.raises(InputError, match=f"tests: test 2: .*{words}"):
        messages([OPEN, test])


def test_each_test_meets_empty_registers_unless_it_keeps_them():
    opening, answer = REQUEST | {"out_port": 2}, REPLY | {"out_port": 1, "keep_registers": True}
    assert messages([opening, answer, REPLY | {"drop": True}]) == []
    [message] = messages([opening, answer], inverted(FIREWALL, "hdr.tcp.isValid()"), FIREWALL)[1:]
    assert f"parts from version 1 at {line_of('if (hdr.tcp.isValid())')}" in message


def test_a_packet_for_a_port_that_is_gone_counts_as_dropped():
    fewer = FIREWALL | {"ports": FIREWALL["ports"][:2], "demand": []}
    [message] = messages([WEB | {"drop": True}, OPEN], fewer)
    assert "goes to port 3, which the deployment does not have" in message


def test_only_the_first_failures_are_explained():
    *explained, rest = messages([SSH | {"out_port": 3}] * 100)
    assert len(explained) == 5
    assert rest.endswith("test 25 and 75 more.")


def test_the_line_at_fault_is_named_though_a_harmless_table_comes_just_before_it():
    edited = inverted(example("edits/0002-firewall.json"), "hdr.tcp.isValid()")
    [message] = messages([REQUEST | {"out_port": 2}], edited, FIREWALL)
    assert f"parts from version 1 at {line_of('if (hdr.tcp.isValid())')}: `hdr.tcp.isValid()`" in message


def test_an_inverted_condition_is_found_where_p4c_quoted_no_source():
    def bare(keys):
        return json.loads(json.dumps(keys).replace('"source_info"', '"_"'))

    [message] = messages([OPEN], bare(inverted(FIREWALL)), bare(FIREWALL))
    assert "that leads to the other branch" in message


def test_a_changed_argument_is_traced_to_its_table():
    [message] = messages([OPEN | {"fields": {"dscp": 18}}], with_web_marked(FIREWALL, 10), FIREWALL)
    assert f"at {line_of('table marking')}" in message
    assert message.endswith("the action has other arguments.")


def test_a_test_that_the_live_version_fails_too_says_so():
    [message] = messages([SSH | {"out_port": 3}], with_web_marked(FIREWALL, 10), FIREWALL)
    assert "The same happens in version 1." in message


def test_large_tables_are_looked_up_as_the_reference_interpreter_does():
    random, rows = Random(1), []
    for priority in range(100, 400):
        low = random.randrange(300)
        match = {"hdr.ipv4.protocol": 17, "meta.dst_port": [low, low + random.randrange(3)]}
        rows.append(("applications", match, "name_application", {"application": priority % 256}, priority))
        mask = random.randrange(256) | random.randrange(256)
        match = {"meta.application": [random.randrange(256) & mask, mask]}
        rows.append(("marking", match, "mark", {"dscp": priority % 64}, priority))
    names = "table", "match", "action_name", "action_params", "priority"
    entries = FIREWALL["entries"]["table_entries"] + [dict(zip(names, row, strict=True)) for row in rows]
    version, marks = unsplit(FIREWALL | {"entries": {"table_entries": entries}}), set()
    for port in range(300):
        frame = frame_of(REQUEST | {"dst": f"10.1.2.10:{port}"})
        [[outcome]] = version.run(1, frame, p4.ArrayState())
        assert outcome == p4.Interpreter(version.program, version.entries).process(1, frame)
        marks.add(outcome.frame[15])
    assert len(marks) > 20


def test_packed_rows_are_looked_up_without_decoding_them_all(monkeypatch):
    """That took half a minute for two million rows, in each version of a replay."""
    monkeypatch.setattr(PackedRows, "_decoded", property(lambda _: pytest.fail("Every row is decoded.")))
    name, frame = "Firewall.destinations", frame_of(REQUEST)
    row = {"table": name, "action_name": "go_to", "action_params": {"zone": 3, "port": 3}}
    rows = [row | {"match": {"hdr.ipv4.dst": [f"11.0.{n}.0", 24]}} for n in range(100)]
    plain = unsplit(FIREWALL | {"entries": {"table_entries": FIREWALL["entries"]["table_entries"] + rows}})
    held = dict(items.item_of(each, n) for n, each in enumerate(plain.entries.of(name).rows))
    table = p4.signature_of(plain.program.tables()[name], plain.program)
    packed = unsplit(FIREWALL)
    packed.entries = p4.Entries({**plain.entries.tables, name: p4.TableEntries(PackedRows(held, table))})
    assert packed.run(1, frame, p4.ArrayState()) == plain.run(1, frame, p4.ArrayState())


def test_placing_offline_refuses_a_deployment_that_fails_its_tests(tmp_path):
    (tmp_path / "deployments").mkdir()
    (tmp_path / "fabric.json").symlink_to(EXAMPLES / "fabric.json")
    (tmp_path / "deployments/one.json").write_text(json.dumps(inverted(FIREWALL) | {"tests": [OPEN]}))
    result = CliRunner().invoke(app, ["place", str(tmp_path), "--out", str(tmp_path / "out")])
    [refused] = json.loads((tmp_path / "out/plan.json").read_text())["refused"]
    assert (result.exit_code, refused["reasons"][0]["code"]) == (3, "test_failed")
