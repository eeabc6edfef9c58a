"""A compiler's draft comes before its rows and trial loads, foretells its build, and does not change it."""

from dataclasses import replace
from itertools import islice

import pytest

from tasuki.control.compiling import builds
from tasuki.emulator.engine import Segment
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import dump_service
from tasuki.p4 import EGRESS_SESSIONS
from tasuki.workload import RMT, clos
from tests.control.test_memos import compiled, documents, slight_edits
from tests.split.test_rewording import SERVICE
from tests.support.cluster import body, entries, running_rig
from tests.support.programs.lab import EGRESS_CLONE, Shape


@pytest.mark.parametrize(("family", "forks"), [("modular", False), ("tangled", False), ("tangled", True)])
def test_every_edit_with_a_new_segment_has_a_correct_draft_that_does_not_change_the_build(
    family, forks, monkeypatch
):
    monkeypatch.setattr(builds, "_WORTH_A_FORK_BYTES", 0 if forks else 1 << 40)
    monkeypatch.setattr(builds, "_WORTH_FORKS_SEGMENTS", 0)
    first, *edits = documents(family, 8)
    last, count = compiled(first, None), 0
    for document in edits:
        drafts = []
        built = compiled(document, last, on_draft=drafts.append)
        is_equal = built == compiled(document, last)
        assert is_equal
        assert len(drafts) == (not set(last.build.programs).issuperset(built.build.programs))
        for draft in drafts:
            assert draft.build.chain == built.build.chain
            assert draft.blobs == {name: built.blobs[name] for name in built.build.programs}
        last, count = built, count + len(drafts)
    assert count


def test_a_drafted_segment_that_fails_its_trial_gives_way_to_the_plain_split():
    (document,), drafts = documents("modular", 1), []

    def target(program):
        assert drafts
        if "tasuki_values" in program.headers:
            raise UnsupportedError("It is too clever.")
        return Segment(program)

    built = compiled(document, None, target, drafts.append)
    [draft] = drafts
    assert set(draft.build.programs).isdisjoint(built.build.programs)


def test_a_program_that_is_split_again_without_its_clones_sends_no_second_draft():
    program, drafts = Shape(clones=(EGRESS_CLONE,), idle_tables=8).program(), []

    def target(segment):
        if EGRESS_SESSIONS in segment.tables():
            raise UnsupportedError("It cannot clone.")
        return Segment(segment)

    built = compiled({"program": program, **dump_service(SERVICE)}, None, target, drafts.append)
    assert [each.code for each in built.build.chain.warnings] == ["clones_left_out"]
    assert len(drafts) == 1


def test_a_draft_matches_the_build_after_each_slight_edit():
    last = None
    for document in islice(slight_edits(documents("modular", 1)[0]), 8):
        drafts = []
        earlier, last = last and last.build.programs, compiled(document, last, on_draft=drafts.append)
        assert (drafts[0].build.programs if drafts else earlier) == last.build.programs


def test_a_wrong_row_is_reported_after_the_draft_as_it_is_without():
    (document,), drafts = documents("modular", 1), []
    document["entries"]["table_entries"][0]["table"] = "absent"
    assert compiled(document, None, on_draft=drafts.append) == compiled(document, None)
    assert "there is no table 'absent'" in compiled(document, None)
    assert drafts


def test_a_cluster_refuses_a_wrong_row_in_an_edit_of_tables_and_then_takes_the_mended_edit(tmp_path):
    fabric = clos(pods=1, racks=6, planes=2, spines=3, model=replace(RMT, stages=5, reprogram_ms=20))
    rows = [entries(7)["table_entries"][1] | {"match": {"key": key}} for key in range(10_000)]
    with running_rig(tmp_path, fabric=fabric) as rig:
        rig.deploy("a", 100)
        with pytest.raises(InputError, match="an earlier entry has the same match"):
            rig.client.apply("a", body(100, size=20_000, entries={"table_entries": [*rows, rows[0]]}))
        assert [each.number for each in rig.client.versions("a")] == [1]
        assert rig.deploy("a", 100, size=20_000, entries={"table_entries": rows}).live_version == 2
