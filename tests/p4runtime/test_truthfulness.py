"""A repeat takes effect once, a failed atomic batch not at all, and a row means what it says."""

import os
import time

from finsy.proto import p4r

from tasuki.values.digests import digest
from tests.p4runtime import test_externs
from tests.p4runtime.test_keeping import PLAIN, met, rates, submit, write
from tests.support import externs
from tests.support.p4runtime import IDS, INSERT, MODIFY, Set, action, exact, frame, number
from tests.support.programs.lab import Shape, rule
from tests.support.waiting import eventually

HOST = exact("hosts", 1, action("forward", 2))


def own_key(key: str) -> str:
    """Each test has keys of its own, since they outlast a deployment and the next has the same name."""
    return key + digest(os.environ.get("PYTEST_CURRENT_TEST", "").encode())


def with_key(controller, key: str):
    """Return a second connection of the same controller, all of whose calls have an idempotency key."""
    keyed = type(controller).__new__(type(controller))
    vars(keyed).update(vars(controller))
    keyed.options = {**controller.options}
    keyed.options["metadata"] += (("idempotency-key", own_key(key)),)
    return keyed


def cell(value: int) -> p4r.RegisterEntry:
    return p4r.RegisterEntry(register_id=IDS["added"], index={"index": 1}, data={"bitstring": number(value)})


def hits(controller) -> int:
    return controller.read(p4r.DirectCounterEntry(table_entry=exact("hosts", 1)))[0].data.packet_count


def test_a_repeated_register_write_does_not_undo_a_later_one(switch):
    controller = switch.primary()
    batch = (MODIFY, cell(1)), (MODIFY, HOST)
    assert with_key(controller, "k").write(*batch) == ["OK", "NOT_FOUND"]
    controller.write((MODIFY, cell(2)), (INSERT, HOST))
    assert with_key(controller, "k").write(*batch) == ["OK", "NOT_FOUND"]
    assert controller.read(cell(0)) == [cell(2)]
    assert with_key(controller, "k").write((MODIFY, cell(3))) == ["INVALID_ARGUMENT"]


def test_a_repeated_insert_leaves_its_rows_count(switch):
    controller = switch.primary()
    assert with_key(controller, "k").write((INSERT, HOST)) == ["OK"]
    switch.mark_of(frame(1))
    assert with_key(controller, "k").write((INSERT, HOST)) == ["OK"]
    assert hits(controller) == 1


def test_a_repeated_commit_succeeds_and_clears_nothing(switch):
    controller = switch.primary()
    with_key(controller, "whole").set_pipeline(Set.VERIFY_AND_COMMIT)
    controller.write((MODIFY, cell(9)))
    with_key(controller, "whole").set_pipeline(Set.VERIFY_AND_COMMIT)
    assert controller.read(cell(0)) == [cell(9)]

    with_key(controller, "save").set_pipeline(Set.VERIFY_AND_SAVE)
    for _ in range(2):
        with_key(controller, "commit").set_pipeline(Set.COMMIT)
    with_key(controller, "save").set_pipeline(Set.VERIFY_AND_SAVE)
    assert switch.rig.client.deployment(switch.name).state == "live"


def test_an_atomic_batch_that_fails_makes_no_version(new_switch):
    switch = new_switch(entries={"table_entries": [externs.host(1)]}, **externs.KEYS)
    controller, atomic = switch.primary(), {"atomicity": p4r.WriteRequest.ROLLBACK_ON_ERROR}
    taken, digest = test_externs.row(1), test_externs.turning_on("stranger_t")
    assert controller.write((MODIFY, rates(0)), (INSERT, taken), **atomic) == ["ABORTED", "ALREADY_EXISTS"]
    assert controller.write((INSERT, digest), (INSERT, digest), **atomic) == ["ABORTED", "ALREADY_EXISTS"]
    rated = test_externs.row(1, meter_config=externs.bursts(1, 1))
    assert controller.write((INSERT, rated), **atomic) == ["ALREADY_EXISTS"]
    assert test_externs.version_of(switch) == 1
    assert controller.write((MODIFY, rated), (INSERT, test_externs.row(2)), **atomic) == ["OK"] * 2


def test_the_bits_that_a_keys_mask_hides_do_not_count(new_switch):
    switch = new_switch(**Shape(route_mask=0x0F).keys())
    controller = switch.primary()
    p4info = controller.get_pipeline().p4info
    (table,) = (each for each in p4info.tables if each.preamble.name == "routes")
    call = {"action_id": table.action_refs[0].id, "params": [{"param_id": 1, "value": b"\7"}]}
    match = [{"field_id": 1, "exact": {"value": b"\x34"}}]
    entry = p4r.TableEntry(table_id=table.preamble.id, match=match, action={"action": call})
    assert controller.write((INSERT, entry)) == ["OK"]
    assert met(switch, 0x34).route == met(switch, 0x04).route == 7


def test_a_row_that_is_written_again_unchanged_starts_its_time_again(new_switch):
    switch = new_switch(**externs.KEYS)
    controller, row = switch.primary(), test_externs.row(1, idle_timeout_ns=1000 * test_externs.SECOND_NS)

    def idle_s() -> float:
        (found,) = controller.read(test_externs.key_of(1, time_since_last_hit={}))
        return found.time_since_last_hit.elapsed_ns / test_externs.SECOND_NS

    controller.write((INSERT, row))
    eventually(lambda: idle_s() > 0.5)
    written_s = time.monotonic()
    controller.write((MODIFY, row))
    eventually(lambda: idle_s() <= time.monotonic() - written_s)


def test_a_write_is_refused_where_two_banks_leave_it_no_room(new_switch):
    def rules(first: int, count: int = 3) -> list[dict]:
        return [rule(key, key) for key in range(first, first + count)]

    switch = new_switch(**PLAIN.keys(*rules(10)))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(*rules(20)))
    write(switch, insert=rules(30, 2))
    with switch.rig.http() as http:
        answer = http.post(f"/v1/deployments/{switch.name}/entries", json={"insert": rules(40, 1)})
    assert (answer.status_code, answer.json()["reasons"][0]["code"]) == (409, "table_full")
    write(switch, modify=[rule(20, 5)], insert=rules(10, 1))
    write(switch, delete=rules(21, 1), insert=rules(40, 1))
