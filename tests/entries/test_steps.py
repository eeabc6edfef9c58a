"""Long work on rows pauses often, whatever makes a row costly."""

import time

from tasuki.entries.items import WorkSlice


def test_a_few_small_rows_fill_a_step_if_each_takes_long():
    step = WorkSlice(500)
    assert not step.is_full_after(b"row")
    time.sleep(0.05)
    assert step.is_full_after(b"row")
    time.sleep(0.05)
    assert not step.is_full_after(b"row"), "the pause between two steps belongs to neither"
