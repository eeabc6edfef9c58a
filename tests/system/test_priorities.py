import os

import pytest

from tasuki.system import priorities


@pytest.mark.parametrize(("limit", "control", "nodes"), [(-20, -19, 0), (-15, -15, 0), (0, 0, 5)])
def test_the_control_plane_goes_ahead_of_the_nodes_under_each_limit(monkeypatch, limit, control, nodes):
    """The kernel refuses a whole step that goes beyond the limit."""
    niceness = 0

    def nice(step):
        nonlocal niceness
        if niceness + step < limit:
            raise PermissionError
        niceness += step
        return niceness

    monkeypatch.setattr(os, "nice", nice)
    behind_by = priorities.go_before_nodes()
    assert (niceness, niceness + behind_by) == (control, nodes)
