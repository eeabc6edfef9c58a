"""A row's buckets and count stay its own, whatever edits do to its table's keys."""

import json
import random
import signal
from collections import Counter
from contextlib import ExitStack

import pytest

from tasuki import api
from tests.p4runtime.test_externs import row_colours
from tests.p4runtime.test_keeping import submit, undo, write
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_rekeyed_counters import counts, keyed_by
from tests.support import externs
from tests.support.cluster import running_rig
from tests.support.externs import GREEN, RED, YELLOW, bursts
from tests.support.p4runtime import document
from tests.support.programs.lab import Shape

HIGH, LOW, WIDE = ("high", "exact", 8), ("low", "ternary", 8), ("low", "ternary", 16)
SHORT, LONG = 0xFF, 0xFFFF
GREEN_PACKETS, PASSED_PACKETS = 1, 4


def file(keys, *rows: dict, has_counter: bool = True, table: str = "ingress.hosts") -> dict:
    found = keyed_by(*keys, rows=tuple(each | {"table": table} for each in rows), source=externs.PROGRAM)
    found["entries"]["meter_entries"] = [{"meter": "ingress.host_rates"}]
    if has_counter:
        counter = {"name": "ingress.hits", "id": 0, "is_direct": True, "binding": "ingress.hosts"}
        found["program"]["counter_arrays"].append(counter)
    program = json.loads(json.dumps(found["program"]).replace("ingress.hosts", table))
    return externs.KEYS | found | {"program": program}


def row(address: int, low_mask: int = SHORT) -> dict:
    match = {"high": address >> 8, "low": [address & 0xFF, low_mask]}
    return externs.host(0, match=match, priority=1, meter_config=bursts(GREEN_PACKETS, PASSED_PACKETS))


def losses(answer) -> list[tuple]:
    return [(*w.subjects, w.needed, w.available) for w in answer.warnings if w.code == "cells_lost"]


class Traffic:
    """Sends packets, and checks each one's colour and each row's count against what was sent before."""

    def __init__(self, switch) -> None:
        self.switch, self.sent = switch, Counter()

    def send(self, *addresses: int) -> None:
        for address in addresses:
            before = self.sent[address]
            colour = GREEN if before < GREEN_PACKETS else YELLOW if before < PASSED_PACKETS else RED
            assert row_colours(self.switch, address, 1) == [colour], f"packet {before} of {address:#x}"
            self.sent[address] += 1

    def check(self) -> None:
        self.send(*self.sent)
        found = counts(self.switch.controller())
        assert {address: found[address] for address in self.sent} == self.sent


@pytest.mark.parametrize("keep_entries", [None, True, False])
def test_rows_that_mirror_each_other_keep_their_own_buckets_when_keys_change_places(new_switch, keep_entries):
    rows = row(0x102), row(0x201)
    traffic = Traffic(switch := new_switch(**file([HIGH, LOW], *rows, has_counter=False)))
    traffic.send(0x102, 0x102, 0x102)
    switch.deploy(**file([LOW, HIGH], *rows, has_counter=False), keep_entries=keep_entries)
    traffic.send(0x102, 0x201)
    assert not losses(undo(switch, 1))
    traffic.send(0x102, 0x201)


def test_written_short_masks_keep_their_state_through_narrowing_a_new_leader_and_undos(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        traffic = Traffic(switch := deployed(rig, stack, **file([HIGH, WIDE])))
        write(switch, insert=[row(0x102, SHORT), row(0x201, LONG)])
        traffic.send(0x102, 0x201, 0x201)
        switch.deploy(**file([HIGH, LOW]))
        assert counts(switch.controller()) == traffic.sent
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        for version in (1, 2):
            assert not losses(undo(switch, version))
            traffic.check()


def test_an_insert_during_a_pause_counts_in_both_versions_or_is_refused(new_switch):
    traffic = Traffic(switch := new_switch(**file([HIGH, LOW])))
    switch.rig.client.pause(switch.name)
    version = submit(switch, **file([WIDE, HIGH])).version
    with pytest.raises(api.RefusedError, match="would be another row's"):
        write(switch, insert=[row(0x102, SHORT)])
    write(switch, insert=[row(0x102, LONG)])
    traffic.send(0x102)
    switch.rig.client.resume(switch.name)
    switch.rig.client.wait_until_live(switch.name, version)
    traffic.check()


@pytest.mark.parametrize("stays", ["the file's row", "the written row"])
def test_plan_and_the_answer_say_that_one_of_two_rows_with_one_new_key_ends(new_switch, stays):
    switch = new_switch(**file([HIGH, WIDE], row(0x102, LONG)))
    write(switch, insert=[row(0x102, SHORT)])
    assert row_colours(switch, 0x102, 2) == [GREEN, YELLOW]  # The file's row ranks first.
    is_the_files = stays == "the file's row"
    narrower = file([HIGH, LOW], *[row(0x102)] * is_the_files)
    planned = switch.rig.client.plan(switch.name, document(switch.vni, **narrower))
    answer = submit(switch, **narrower)
    assert losses(planned) == losses(answer) == [("ingress.hosts", 2, 1)]
    switch.rig.client.wait_until_live(switch.name, answer.version)
    assert counts(switch.controller()) == {0x102: 2 * is_the_files}
    assert row_colours(switch, 0x102, 1) == [YELLOW if is_the_files else GREEN]


def test_a_rated_row_that_a_file_adds_shares_no_cell_with_a_written_row(new_switch):
    traffic = Traffic(switch := new_switch(**file([HIGH, LOW])))
    write(switch, insert=[row(0x102)])
    switch.deploy(**file([HIGH, LOW], *map(row, range(1, 8))))
    for address in range(1, 8):
        traffic.send(0x102, address, 0x102)


def test_a_counter_that_comes_back_after_keys_changed_places_gives_no_row_anothers_count(new_switch):
    rows = row(0x102), row(0x201)
    traffic = Traffic(switch := new_switch(**file([HIGH, LOW], *rows)))
    traffic.send(0x102, 0x201, 0x201)
    switch.deploy(**Shape().keys(), accept_loss=True)
    switch.deploy(**file([LOW, HIGH], *rows))
    assert counts(switch.controller()) == traffic.sent


def test_buckets_follow_a_table_that_is_renamed_as_its_keys_change_places(new_switch):
    rows = row(0x102), row(0x201)
    traffic = Traffic(switch := new_switch(**file([HIGH, LOW], *rows, table="ingress.earlier")))
    traffic.send(0x102)
    switch.deploy(**file([LOW, HIGH], *rows))
    traffic.send(0x201)
    traffic.check()
    assert losses(switch.rig.client.deployment(switch.name)) == [("ingress.hosts", None, None)]


@pytest.mark.parametrize("seed", range(2))
def test_state_follows_rows_through_random_changes_of_keys_undos_and_pauses(new_switch, seed):
    draw = random.Random(seed)

    def drawn() -> tuple[dict, int]:
        """Return a file, and the longest mask of its `low` key."""
        low, longest = draw.choice([(LOW, SHORT), (WIDE, LONG)])
        keys = [("high", "exact", draw.choice([8, 16])), low]
        keys += [("address", "ternary", 48)] * draw.randrange(2)
        return file(draw.sample(keys, len(keys)), row(0x102, SHORT), row(0x201, longest)), longest

    first, longest = drawn()
    traffic, longest_masks = Traffic(switch := new_switch(**first)), [longest]
    client = switch.rig.client
    traffic.send(0x102, 0x201, 0x201)
    for step in range(3, 15):
        written = [each for each in client.entries(switch.name).table_entries if is_written(each)]
        if len(written) > 3:
            write(switch, delete=[gone := draw.choice(written)])
            del traffic.sent[address_of(gone)]
        address = 0x100 | step // 2 + 2 if step % 2 else step // 2 + 2 << 8 | 1
        write(switch, insert=[row(address, draw.choice([SHORT, longest_masks[-1]]))])
        traffic.send(*[address] * draw.randint(1, 3))
        if is_paused := draw.random() < 0.3:
            client.pause(switch.name)
        if step > 3 and draw.random() < 0.4:
            oldest_kept = len(longest_masks) - 9
            restored = max(oldest_kept, draw.randrange(1, len(longest_masks)))
            answer, longest = client.restore(switch.name, restored), longest_masks[restored - 1]
        else:
            edited, longest = drawn()
            answer = submit(switch, **edited, keep_entries=draw.choice([None, True]), cookie=step)
        assert not (losses(answer) or answer.discarded_rows)
        longest_masks[answer.version - 1 :] = [longest]
        if is_paused:
            traffic.check()
            client.resume(switch.name)
        client.wait_until_live(switch.name, answer.version)
        traffic.check()


def address_of(entry: dict) -> int:
    return entry["match"]["high"] << 8 | entry["match"]["low"][0]


def is_written(entry: dict) -> bool:
    return entry["table"] == "ingress.hosts" and "match" in entry and address_of(entry) not in (0x102, 0x201)


def test_a_trace_finds_a_rows_buckets_under_other_keys(new_switch):
    Traffic(switch := new_switch(**file([HIGH, LOW], row(0x102)))).send(*[0x102] * PASSED_PACKETS)
    client, edited = switch.rig.client, document(switch.vni, **file([LOW, HIGH], row(0x102)))
    packet = api.TraceRequest(port=1, frame=externs.frame(0x102).hex())
    of_the_file = client.trace_document(switch.name, edited, packet)
    assert externs.findings_in(bytes.fromhex(of_the_file.frame)).row_colour == RED
    switch.deploy(**file([LOW, HIGH], row(0x102)))
    assert client.trace(switch.name, packet).changed_fields == of_the_file.changed_fields


def test_a_trace_of_a_file_finds_the_buckets_of_a_short_mask_under_a_narrower_key(new_switch):
    switch = new_switch(**file([HIGH, WIDE]))
    write(switch, insert=[row(0x102, SHORT)])
    Traffic(switch).send(*[0x102] * PASSED_PACKETS)
    packet = api.TraceRequest(port=1, frame=externs.frame(0x102).hex())
    traced = switch.rig.client.trace_document(switch.name, document(switch.vni, **file([HIGH, LOW])), packet)
    assert externs.findings_in(bytes.fromhex(traced.frame)).row_colour == RED
