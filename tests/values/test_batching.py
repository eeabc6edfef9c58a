from tasuki.values.batching import in_batches


def test_small_items_share_a_batch_and_a_large_one_is_alone():
    costs = dict.fromkeys("abcde", 33) | {"large": 900, "full": 100}
    batches = in_batches([*"abcd", "large", "full", "e"], costs.__getitem__, 100)
    assert list(batches) == [["a", "b", "c"], ["d"], ["large"], ["full"], ["e"]]
