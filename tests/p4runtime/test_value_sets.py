"""A value set is filled from the entries file, on a running cluster too, and is kept as entries are."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

import pytest
from finsy.proto import p4r

from tasuki import p4
from tasuki.api import Drift
from tasuki.errors import InputError
from tasuki.p4 import Assign, Const, op, valid
from tasuki.split import ALL_PASSES
from tests.p4runtime.test_keeping import submit
from tests.support.chains import differences, split_at_random
from tests.support.p4runtime import MODIFY, Set, document
from tests.support.programs import samples
from tests.support.programs.samples import OUT, A, B, frame


def program(mask: str | None = None) -> dict:
    """A label is parsed where (a, b) is in the set, and `out` says whether one was."""
    label = samples.running().stacks["label"][0]
    first = samples.step("first", Assign(OUT, op("+", valid(label), 1)), then="second")
    source = samples.program([first, samples.step("second", Assign(p4.EGRESS_SPEC, Const(2)))])
    start = p4.ParserState("start", (p4.Extract("h"),), (A, B))
    states = {"start": start, "label": p4.ParserState("label", (p4.ExtractNext("label"),))}
    written = json.loads(p4.dump_program(replace(source, arrays={}, parser=p4.Parser("start", states))))
    written["parse_vsets"] = [{"name": "pairs", "id": 0, "compressed_bitwidth": 16, "max_size": 2}]
    (state,) = (each for each in written["parsers"][0]["parse_states"] if each["name"] == "start")
    state["transitions"].insert(
        0, {"type": "parse_vset", "value": "pairs", "mask": mask, "next_state": "label"}
    )
    return written


def filled(*members, name: str = "pairs") -> dict:
    return {"value_set_entries": [{"value_set": name, "members": members}]}


def matches(switch, a: int, b: int) -> bool:
    switch.send(frame(a=a, b=b))
    return int.from_bytes(switch.delivered()[5:13]) == 2


def test_members_match_and_an_edit_of_them_alone_takes_effect(new_switch):
    keys = {"program": program(), "p4info": None, "cpu_port": None}
    switch = new_switch(entries={}, **keys)
    assert not matches(switch, 1, 2)

    switch.deploy(entries=filled([1, 2], [3, "0x04"]), **keys)
    assert matches(switch, 1, 2) and matches(switch, 3, 4) and not matches(switch, 2, 1)

    switch.deploy(entries=filled([2, 1]), **keys)
    assert matches(switch, 2, 1) and not matches(switch, 1, 2)

    controller, config = (
        switch.primary(),
        {"p4info": None, "p4_device_config": json.dumps(program()).encode()},
    )
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT, **config)
    assert matches(switch, 2, 1)
    (member,) = controller.read(p4r.ValueSetEntry())[0].members
    assert [field.exact.value for field in member.match] == [b"\2", b"\1"]
    controller.set_pipeline(Set.VERIFY_AND_COMMIT, **config)
    assert not matches(switch, 2, 1)


KEYS = {"program": program(), "p4info": None, "cpu_port": None}


def set_members(controller, b: int) -> None:
    match = [{"field_id": n, "exact": {"value": bytes([value])}} for n, value in ((1, 1), (2, b))]
    set_id = controller.get_pipeline().p4info.value_sets[0].preamble.id
    assert controller.write((MODIFY, p4r.ValueSetEntry(value_set_id=set_id, members=[{"match": match}]))) == [
        "OK"
    ]


def members(switch) -> list[int]:
    client = switch.rig.client
    client.resume(switch.name)
    client.wait_until_live(switch.name, client.deployment(switch.name).version)
    return [b for b in range(5, 9) if matches(switch, 1, b)]


def test_a_written_set_is_kept_discarded_and_brought_back_as_a_row_is(new_switch):
    switch = new_switch(entries=filled([1, 7]), **KEYS)
    client, drift = switch.rig.client, {"pairs": Drift(changed=1)}
    set_members(switch.primary(), 5)
    assert client.plan(switch.name, document(switch.vni, entries=filled([1, 7]), **KEYS)).drift == drift
    switch.deploy(entries=filled([1, 7]), keep_entries=True, **KEYS)
    assert (members(switch), client.drift(switch.name)) == ([5], drift)
    assert (client.restore(switch.name, 1).discarded_rows, members(switch)) == (0, [5])
    assert (submit(switch, entries=filled([1, 8]), **KEYS).discarded_rows, members(switch)) == (1, [8])
    assert client.drift(switch.name) == {}
    assert (client.restore(switch.name, 1).restored_rows, members(switch)) == (1, [5])


def test_a_held_undo_does_not_revert_a_written_set(new_switch):
    switch = new_switch(entries={}, **KEYS)
    controller = switch.primary()
    for b in (5, 6):
        set_members(controller, b)
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 2)
    submit(switch, entries={}, **KEYS)
    assert members(switch) == [6]


@pytest.mark.parametrize("member", [[1, 8], ["0x1", "0x8"]], ids=["in decimal", "as a controller spells it"])
def test_a_set_that_is_written_as_the_file_has_it_is_no_drift_and_outlasts_an_undo(new_switch, member):
    switch = new_switch(entries=filled([1, 7]), **KEYS)
    switch.deploy(entries=filled(member), **KEYS)
    set_members(switch.primary(), 8)
    assert switch.rig.client.drift(switch.name) == {}
    switch.rig.client.restore(switch.name, 1)
    assert members(switch) == [8]


@pytest.mark.parametrize("seed", range(4))
def test_a_masked_set_matches_the_same_wherever_the_program_is_cut(seed):
    loaded = p4.load_program(program(mask="0xff0f"), filled([1, 0x12]))
    packets = [(1, frame(a=1, b=0x32)), (1, frame(a=1, b=0x13))]
    assert [samples.out_of(p4.Interpreter(loaded).process(*packet)) for packet in packets] == [2, 1]
    assert not differences(loaded, split_at_random(loaded, Random(seed), ALL_PASSES), p4.Entries(), packets)


@pytest.mark.parametrize(
    ("entries", "complaint"),
    [
        (filled(name="pair"), "did you mean 'pairs'"),
        (filled(1), "needs 2 values"),
        (filled([1, 256]), "does not fit in 8 bits"),
        (filled([1, 1], [2, 2], [3, 3]), "its size is 2"),
    ],
)
def test_wrong_members_are_an_error(entries, complaint):
    with pytest.raises(InputError, match=complaint):
        p4.load_program(program(), entries)


def test_a_write_to_a_value_set_and_a_new_pipeline_take_their_turns_beside_other_edits(new_switch):
    keys = {"program": program(), "p4info": None, "cpu_port": None, "entries": filled([1, 2])}
    switch = new_switch(**keys)
    controller = switch.primary()
    (value_set,) = controller.read(p4r.ValueSetEntry())
    with ThreadPoolExecutor() as pool:
        for turn in range(1, 9):
            edit = pool.submit(switch.deploy, cookie=turn, **keys)
            time.sleep(turn // 2 * 0.005)
            if turn % 2:
                value_set.members[0].match[0].exact.value = bytes([turn + 1])
                assert controller.write((MODIFY, value_set)) == ["OK"]
            else:
                config = {"p4info": None, "p4_device_config": json.dumps(program()).encode()}
                controller.set_pipeline(Set.RECONCILE_AND_COMMIT, **config)
            edit.result()
            assert controller.read(p4r.ValueSetEntry()) == [value_set]
