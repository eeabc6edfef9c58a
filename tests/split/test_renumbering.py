"""p4c numbers its temporaries, conditionals and tables anew at every edit. No segment may change for that."""

import re
from dataclasses import replace
from itertools import count

import pytest

from tasuki import p4
from tasuki.p4c import has_p4c
from tasuki.split import Limits, split
from tasuki.workload import RMT
from tests.split.test_rewording import first_version
from tests.support.chains import differences

pytestmark = pytest.mark.skipif(not has_p4c(), reason="needs p4c-bm2-ss on PATH")
NUMBERED = [rb"\b(node_)(\d+)", rb"(tmp_|key_)(\d+)", rb"(tenant)(\d+)"]


def split_for_edits(document: bytes, previous=None, stages: int = 6):
    program, limits = p4.load_program(document), Limits(replace(RMT, stages=stages), 1000)
    return split(
        program, limits, time_limit_s=0, clock=count().__next__, previous=previous, renames_statements=True
    )


def test_other_numbers_change_no_segment_and_the_chain_does_what_the_program_does():
    version = first_version("chains")
    document = version.files[".json"]
    first = split_for_edits(document)
    assert len(first.segments) > 1
    for pattern in NUMBERED:
        renumbered = re.sub(pattern, lambda found: b"%b%d" % (found[1], int(found[2]) + 93), document)
        assert renumbered != document
        edited = split_for_edits(renumbered, first)
        changed = {each.program for each in edited.segments} ^ {each.program for each in first.segments}
        assert len(changed) == 0, pattern
    assert not differences(version.program, first, version.entries, version.packets)


def test_other_lines_do_not_change_a_program_that_fits_one_switch():
    version = first_version("chains")
    document = version.files[".json"]
    moved = re.sub(NUMBERED[-1], lambda found: b"%b%d" % (found[1], int(found[2]) + 93), document)
    first = split_for_edits(document, stages=60)
    assert len(first.segments) == 1
    is_the_same = split_for_edits(moved, first, stages=60).segments == first.segments
    assert is_the_same
    assert not differences(version.program, first, version.entries, version.packets)
