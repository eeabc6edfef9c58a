"""Counters are stored many deployments at a time."""

from tasuki.control.tenants.saving import CELLS_IN_A_BATCH, in_batches


def test_small_deployments_are_read_together_and_a_large_or_unknown_one_alone():
    costs = dict.fromkeys("abcde", CELLS_IN_A_BATCH // 3) | {"large": 9 * CELLS_IN_A_BATCH}
    batches = in_batches([*"abcd", "large", "new", "e"], costs)
    assert list(batches) == [["a", "b", "c"], ["d"], ["large"], ["new"], ["e"]]
