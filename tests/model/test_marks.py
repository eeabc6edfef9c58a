"""Marks keep a flow's order in every state, and the search finds each planted fault."""

import pytest

from tests.model.marks import REORDER, Marks, MarksFault
from tests.model.search import search


@pytest.mark.parametrize("is_patient", [False, True])
def test_no_flow_is_reordered_and_a_patient_owner_drops_nothing(is_patient):
    outcome = search(Marks(packets=3, is_patient=is_patient))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("planted", MarksFault)
def test_each_broken_rule_reorders_a_flow(planted):
    assert search(Marks(planted=planted)).violation == REORDER
