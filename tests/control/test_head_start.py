"""An edit's compilation waits for the search that was begun ahead, unless that was for another program."""

from types import SimpleNamespace

import pytest

from tests.control.test_submitting import app  # noqa: F401
from tests.support.programs.lab import Shape


def with_counted_rules(shape: Shape) -> dict:
    keys = shape.keys()
    keys["program"]["counter_arrays"] = [{"name": "hits", "id": 0, "is_direct": True, "binding": "rules"}]
    return keys


@pytest.mark.parametrize(
    ("edit", "is_awaited"),
    [
        (with_counted_rules(Shape(rules_size=16)), True),
        (Shape(rules_size=0).keys(), True),
        (with_counted_rules(Shape(key_bits=16)), False),
    ],
    ids=["as it was sent", "less a counted table", "with other keys"],
)
async def test_a_head_start_outlasts_amendments_that_leave_the_program_alone(app, edit, is_awaited):  # noqa: F811
    handed_over = []

    async def hand_over():
        handed_over.append(True)

    app.leader.workers.head_start = lambda *_: SimpleNamespace(hand_over=hand_over)
    assert (await app.put(with_counted_rules(Shape()))).status_code == 201
    assert (await app.put(edit)).status_code == 200
    assert bool(handed_over) == is_awaited
