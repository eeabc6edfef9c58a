"""In bare JSON, a written number is in doubt if a `const` changes that gives it its meaning."""

import json

import pytest

from tasuki.p4.types.description import key_holder, parameter_holder, register_holder
from tasuki.p4.types.recoding import Recoding, recoding_between
from tasuki.p4runtime.declared_types import types_of
from tests.support.programs import consts

HOLDERS = parameter_holder("In.set_mode", "mode"), key_holder("In.routes", "k")
OTHERS = parameter_holder("In.forward", "port"), key_holder("In.classes", "k")


def recodings(use: str, holders=HOLDERS, *, are_bare=(True, True), is_written=True) -> list[Recoding | None]:
    programs = (consts.program(use, is_edited=bool(at), is_bare=bare) for at, bare in enumerate(are_bare))
    old, new = (types_of(json.dumps(each).encode(), None) for each in programs)
    found = [recoding_between(old, new, (each, each), (8, 8), is_written=is_written) for each in holders]
    assert not any(found) or old.outline() != new.outline()
    return found


@pytest.mark.parametrize("are_bare", [(True, True), (True, False), (False, True)])
@pytest.mark.parametrize("use", consts.OF_AN_ENUM)
def test_both_values_of_a_changed_const_are_in_doubt(use, are_bare):
    for recoding in recodings(use, are_bare=are_bare):
        assert [bool(recoding.why_lost(number)) for number in range(4)] == [False, True, True, False]
    assert recodings(use, OTHERS, are_bare=are_bare) == [None, None]


def test_a_register_that_is_given_a_changed_const_is_in_doubt():
    (recoding,) = recodings("in_a_cell", [register_holder("In.modes")])
    assert recoding.changed_members.keys() == {1, 2}


@pytest.mark.parametrize("use", consts.OF_AN_ENUM)
def test_the_source_shows_where_the_members_go(use):
    moved = {each.moved for each in recodings(use, are_bare=(False, False))}
    assert moved == {((1, 2, "ALLOW"), (2, 1, "DENY"))}


@pytest.mark.parametrize("use", consts.OF_A_NUMBER)
def test_literals_quantities_ports_and_what_packets_bring_are_in_no_doubt(use):
    assert not any(recodings(use, (*HOLDERS, *OTHERS)))


@pytest.mark.parametrize("are_bare", [(False, False), (True, False)])
def test_the_source_shows_that_a_const_is_a_plain_number(are_bare):
    assert all(recodings("plain_const"))
    assert not any(recodings("plain_const", are_bare=are_bare))


def test_the_numbers_in_an_edits_own_file_are_in_no_doubt():
    assert not any(recodings("compared", is_written=False))


@pytest.mark.xfail(raises=AssertionError, reason="It looks like a comparison with another const.")
def test_a_const_that_is_renamed_as_it_changes_is_in_doubt():
    assert all(recodings("renamed"))
